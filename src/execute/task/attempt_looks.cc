// What an attempt at a test shows of itself while it runs.
#include "execute/task/attempt.h"
#include "execute/task/test_window.h"
#include "execute/task/unfinished_files.h"

namespace tine {
namespace {

// A stripped program shows none.
template <class T>
Result<std::optional<T>> ReadVariable(const Program& program, const GuestMemory& guest, std::string_view name) {
  const auto& symbols = program.elf().symbols;
  const auto symbol = std::ranges::find(symbols, name, &ElfFile::Symbol::name);
  if (symbol == symbols.end()) return std::nullopt;
  return TRY(guest.Read<T>(symbol->address));
}

Result<> ReadUnsentText(const Program& program, const GuestMemory& guest, OutboxContents::Text& text) {
  const auto unsent = TRY(ReadVariable<abi::UnsentText>(program, guest, abi::kUnsentTextSymbol));
  if (!unsent || unsent->size > sizeof unsent->bytes || unsent->stream > abi::Stream::kLast) return {};
  text = {unsent->stream, ToBytes(AsBytes({unsent->bytes, unsent->size}))};
  return {};
}

Result<> AddMappings(const Program& program, const GuestMemory& guest, UnfinishedFiles& files) try {
  const auto table = TRY(ReadVariable<abi::Array<abi::MappedOutput>>(program, guest, abi::kMappedOutputsSymbol));
  if (!table) return {};
  for (const abi::MappedOutput& mapped : TRY(guest.Read(*table))) {
    const auto read = [&guest, start = mapped.pages.address](std::uint64_t offset,
                                                             std::uint64_t size) -> Result<Bytes> {
      try {
        Bytes bytes(size);
        TRY(guest.ReadInto(start + offset, bytes));
        return bytes;
      } catch (const TaskFault& fault) {
        return Fail(ErrorKind::kBadInput, "{}", fault.reason);
      }
    };
    files.AddMapping(TRY(guest.ReadName(mapped.name)), mapped.offset, mapped.pages.size, read);
  }
  return {};
} catch (const TaskFault&) {
  return {};  // The test has written over that table.
}

}  // namespace

void Attempt::OpenWindow() {
  window_ = test_.is_test() ? host_.test_window() : nullptr;
  if (window_ != nullptr) window_->set_viewer_at_join(std::bind_front(&Attempt::View, this));
  test_.WatchWhileJudged(window_, std::bind_front(&Attempt::ViewEnded, this), stage_.stop);
}

bool Attempt::IsLookedAt() const { return window_ != nullptr && window_->is_asked() && !rollback_.is_active(); }

void Attempt::AnswerLooks() {
  if (IsLookedAt()) window_->Answer(std::bind_front(&Attempt::View, this));
}

Result<Stop> Attempt::AnswerLooks(Stop stop) {
  if (!IsLookedAt() || !stage_.sandbox->CanSaveProcessor(stop)) return stop;
  AnswerLooks();
  // It has read the task's memory, and so may have mapped the very block that was missed.
  return std::holds_alternative<PageFault>(stop) ? stage_.sandbox->Continue() : std::move(stop);
}

// Once the log has all that the text rests on, and that no timeout comes before it, every attempt prints just that.
Result<ViewOfTest> Attempt::View(const TestLook& look) {
  const Program& program = *stage_.context.program;
  UnfinishedFiles files(test_, files_, stage_.blobs, stage_.context.cache,
                        TextOfBefore(TRY(LoadBefore(files_, stage_.blobs))));
  OutboxContents outbox;
  if (is_outbox_open_ && latest_ == Latest::kInMemory) TRY(outbox.Read(guest_));
  TRY(latest_ == Latest::kBeingTaken ? files.AddOutbox(outbox_, text_ends_) : files.AddOutbox(outbox));
  OutboxContents::Text unsent{};
  if (latest_ == Latest::kInMemory || !is_outbox_open_) TRY(ReadUnsentText(program, guest_, unsent));
  TRY(files.AddText(unsent));
  if (look.kind == TestLook::Kind::kWhole) TRY(AddMappings(program, guest_, files));
  ViewOfTest view = TRY(files.View(look));
  if (!NeedsCommit(view)) return view;
  TRY(timeout_.BeforeCheckpoint());
  TRY(host_.log().Commit());
  return view;
}

// The node has all that it wrote, and the log has how it ended.
Result<ViewOfTest> Attempt::ViewEnded(const TestLook& look) {
  UnfinishedFiles files(test_, files_, stage_.blobs, stage_.context.cache,
                        TextOfBefore(TRY(LoadBefore(files_, stage_.blobs))));
  ViewOfTest view = TRY(files.View(look));
  if (NeedsCommit(view)) TRY(host_.log().Commit());
  return view;
}

// Its process may have been killed, and then some of its memory is gone.
void Attempt::LeaveFiles(bool is_resumed) {
  TestWindow* const window = host_.test_window();
  if (window == nullptr || !test_.is_test() || (is_resumed && latest_ == Latest::kNotStarted)) return;
  test_.StopJudging();
  stage_.pager.Abandon();
  const bool has_memory = latest_ != Latest::kNotStarted && latest_ != Latest::kAllTaken && !rollback_.is_active();
  window->Leave([&](const TestLook& look) -> Result<ViewOfTest> {
    try {
      if (Result<ViewOfTest> view = has_memory ? View(look) : ViewEnded(look)) return view;
    } catch (const TaskFault&) {  // NOLINT(bugprone-empty-catch): it has protected its outbox.
    }
    return ViewEnded(look);
  });
}

}  // namespace tine
