// What an attempt at a test shows of itself while it runs.
#include "base/error_code.h"
#include "base/wakeup.h"
#include "execute/task/attempt.h"
#include "execute/task/test_window.h"
#include "execute/task/unfinished_files.h"

namespace tine {
namespace {

// A stripped program shows none.
Result<std::optional<OutboxContents::Text>> ReadUnsentText(const Program& program, const GuestMemory& guest) {
  const auto& symbols = program.elf().symbols;
  const auto symbol = std::ranges::find(symbols, abi::kUnsentTextSymbol, &ElfFile::Symbol::name);
  if (symbol == symbols.end()) return std::nullopt;
  const auto unsent = TRY(guest.Read<abi::UnsentText>(symbol->address));
  if (unsent.size > sizeof unsent.bytes || unsent.stream > abi::Stream::kLast) return std::nullopt;
  return OutboxContents::Text{unsent.stream, ToBytes(AsBytes({unsent.bytes, unsent.size}))};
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
  OutboxContents outbox;
  if (is_outbox_open_) TRY(outbox.Read(guest_));
  const auto unsent = TRY(ReadUnsentText(*stage_.context.program, guest_));
  UnfinishedFiles files(test_, files_, stage_.blobs, TextOfBefore(TRY(LoadBefore(files_, stage_.blobs))));
  TRY(files.AddOutbox(outbox));
  if (unsent) TRY(files.AddText(*unsent));
  ViewOfTest view = TRY(files.View(look));
  if (!NeedsCommit(look, view)) return view;
  TRY(timeout_.BeforeCheckpoint());
  TRY(host_.log().Commit());
  return view;
}

// The node has all that it wrote, and the log has how it ended.
Result<ViewOfTest> Attempt::ViewEnded(const TestLook& look) {
  UnfinishedFiles files(test_, files_, stage_.blobs, TextOfBefore(TRY(LoadBefore(files_, stage_.blobs))));
  ViewOfTest view = TRY(files.View(look));
  if (NeedsCommit(look, view)) TRY(host_.log().Commit());
  return view;
}

void Attempt::LeaveLastWords(const Error& why) {
  using namespace std::chrono_literals;
  // After any other error its memory may be in no state to be read.
  const bool has_lost_tool = why.kind == ErrorKind::kUnavailable && tools_.WasAnyKilled();
  if (window_ == nullptr || rollback_.is_active() || (why.code != ErrorCode::kToolUnfit && !has_lost_tool)) return;
  window_->LeaveLastWords(std::bind_front(&Attempt::View, this));
  // The signal that killed the tool may have gone to every process of the job, and then a parting look is on its way.
  constexpr auto kPatience = 2s;
  const auto give_up = std::chrono::steady_clock::now() + kPatience;
  while (has_lost_tool && std::chrono::steady_clock::now() < give_up && Sleep(20ms, stage_.stop)) {
    AnswerLooks();
  }
}

}  // namespace tine
