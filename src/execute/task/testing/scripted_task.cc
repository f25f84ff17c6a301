#include "execute/task/testing/scripted_task.h"

#include <thread>

#include "base/scratch_folder.h"
#include "base/small_file.h"
#include "base/wakeup.h"
#include "execute/program/stamp.h"

namespace tine {
namespace {

// Where calls have their arguments, and what those point to.
constexpr Address kArguments = Script::kKept.end;
constexpr Address kName = kArguments + sizeof(fuzz::Move::words);

std::shared_ptr<const Program> LoadPuppet() {
  const ScratchFolder folder = ScratchFolder::In(std::filesystem::temp_directory_path()).value();
  const std::filesystem::path path = folder.path() / "puppet";
  std::filesystem::copy_file(PUPPET_PATH, path);
  CHECK(StampProgram(path));
  return Program::Load(ToBytes(AsBytes(ReadSmallFile(path).value()))).value();
}

}  // namespace

void Script::Call(abi::Call call, std::initializer_list<std::uint64_t> arguments) {
  moves_.push_back({.address = kArguments, .calls = 1, .call = call});
  std::ranges::copy(arguments, moves_.back().words);
}

void Script::CallWithOne(abi::Call call, Range range, std::uint64_t third_word) {
  Call(call, {kArguments + sizeof(abi::Buffer), 1, range.begin, range.end, third_word});
}

void Script::AccessFile(abi::Call call, std::string_view name, std::uint64_t offset, abi::Buffer data) {
  std::array<char, sizeof(std::uint64_t)> word{};
  std::ranges::copy(name, word.begin());
  Store(kName, std::bit_cast<std::uint64_t>(word));
  Call(call, {kName, name.size(), offset, data.address, data.size});
}

TaskSpec ScriptedAttempt::Child(std::uint32_t index) {
  return {std::make_shared<const ForkSpec>(ForkSpec{.parent = TaskId::Root(), .count = 2, .keep = {{Script::kKept}}}),
          index};
}

Result<Bytes> ScriptedAttempt::Run(WholeCheckpoint* from) {
  static const std::shared_ptr<const Program> kPuppet = LoadPuppet();
  static Cache& cache = *new Cache(1 << 30, std::filesystem::temp_directory_path());
  const std::unique_ptr<RunCache> blobs = TRY(cache.OpenRun(run));
  const RunContext context{.job = job, .program = kPuppet, .cache = *blobs, .window_bytes = window_bytes};
  if (from != nullptr) last = *from;
  const Resumption resumption{last.head, last};
  std::stop_source stop;
  const std::jthread deadline([&](const std::stop_token& ended) {
    if (Sleep(patience, ended)) stop.request_stop();
  });
  const std::unique_ptr<Runner> runner = TRY(Runner::Create(context));
  const TaskResult result = TRY(runner->Run(task_, *this, stop.get_token(), from != nullptr ? &resumption : nullptr));
  const Bytes encoded = Encode(result);
  CHECK(Decode<TaskResult>(encoded, "result"));  // What a node has made, its peers must accept.
  return Encode(encoded, events_, published_);
}

Result<> ScriptedAttempt::Witness(TaskEvent event) {
  if (!task_.fork || std::holds_alternative<event::Forked>(event)) events_.push_back(std::move(event));
  return {};
}

Result<Blob> ScriptedAttempt::Get(const Ref& ref) {
  if (Result<Blob> blob = job_files.Get(ref)) return blob;
  return Fail(ErrorKind::kAbort, "no node has that blob");
}

Result<std::optional<TimeoutMark>> ScriptedAttempt::NextTimeout(const DecideTimeout& decide) {
  const std::optional<TimeoutMark> mark = TRY(decide());
  if (mark) logged_slices_ = mark->slices;
  return mark;
}

Result<> ScriptedAttempt::Commit() {
  committed_slices_ = logged_slices_;
  return {};
}

void ScriptedAttempt::Publish(Transcript addition) {
  if (!addition.text.empty()) slices_at_text.push_back(committed_slices_);
  std::ranges::move(addition.text, std::back_inserter(published_.text));
  std::ranges::move(addition.warnings, std::back_inserter(published_.warnings));
}

Result<std::optional<Bytes>> ScriptedAttempt::ReadLive(const std::string& /*name*/, std::uint64_t /*offset*/,
                                                       std::uint64_t /*size*/) {
  constexpr fuzz::Move kExit{.address = kArguments + kBlockBytes, .calls = 1, .call = abi::Call::kExit};
  return ToBytes(BytesOf(next_move_ < script_.moves().size() ? script_.moves()[next_move_++] : kExit));
}

Result<> ScriptedAttempt::Seek(const LogCursor& cursor) {
  next_move_ = cursor.entries;
  next_checkpoint_ = std::ranges::lower_bound(script_.checkpoints(), next_move_) - script_.checkpoints().begin();
  return {};
}

bool ScriptedAttempt::IsDue(const Occasion& occasion) {
  ++stops;
  const std::vector<std::size_t>& moments = script_.checkpoints();
  return takes_checkpoints &&
         (occasion.is_last || (next_checkpoint_ < moments.size() && next_move_ > moments[next_checkpoint_]));
}

Result<> ScriptedAttempt::Finish(const Result<Checkpoint>& checkpoint, const CheckpointCost& cost) {
  TRY(checkpoint);
  TRY(MemoryKeeper::Finish(checkpoint, cost));
  taken.push_back({last, cost});
  ++next_checkpoint_;
  return {};
}

}  // namespace tine
