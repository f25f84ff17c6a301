#include "tools/debug/post_mortem.h"

#include <algorithm>

#include "tools/debug/debuggee.h"

namespace tine {
namespace {

constexpr std::size_t kMostFrames = 64;

bool IsRuntime(const StackFrame& frame) {
  return frame.path.contains("include/tine/") || frame.function.starts_with("tine::") ||
         frame.function.starts_with("__tine_") || frame.function.starts_with("__wrap_");
}

UsersStack StackOf(const Debuggee& debuggee, bool after_instruction) {
  const monitor::Registers& r = debuggee.tracer().registers();
  const StackTop top = {
      {r[REG_RAX], r[REG_RDX], r[REG_RCX], r[REG_RBX], r[REG_RSI], r[REG_RDI], r[REG_RBP], r[REG_RSP], r[REG_R8],
       r[REG_R9], r[REG_R10], r[REG_R11], r[REG_R12], r[REG_R13], r[REG_R14], r[REG_R15], r[REG_RIP]},
      after_instruction};
  UsersStack stack = Backtrace(debuggee.program(), top, debuggee.reader(), kMostFrames);
  const bool aborting = !stack.empty() && IsRuntime(stack.front());
  std::erase_if(stack, IsRuntime);
  const auto has_source = [](const StackFrame& frame) { return !frame.path.empty(); };
  if (std::ranges::none_of(stack, has_source)) return stack;
  while (!has_source(stack.back())) stack.pop_back();
  if (aborting) stack.erase(stack.begin(), std::ranges::find_if(stack, has_source));
  return stack;
}

// A driver that has what it came for has no use for the rest of the task.
std::unexpected<Error> Enough() { return Fail(ErrorKind::kCancelled, "found"); }

struct FailureFinder final : Debuggee::Driver {
  Result<Resume> OnPause(Debuggee& debuggee, const Pause& pause) override {
    if (pause.why != Pause::Why::kFailure) return Resume();
    stack = StackOf(debuggee, /*after_instruction=*/false);
    return Enough();
  }

  std::optional<UsersStack> stack;
};

// Watches one task for a store to a byte. A child is watched from its start, and may get the byte from a child of its
// own. The parent is watched from the fork, and only its own stores count.
struct StoreFinder final : Debuggee::Driver {
  StoreFinder(BlobSource& source, abi::Address byte, std::optional<std::uint32_t> forked)
      : blobs(source), address(byte), from_fork_of(forked) {}

  Result<Resume> OnPause(Debuggee& debuggee, const Pause& pause) override {
    if (pause.why == Pause::Why::kStart && !from_fork_of) debuggee.watchpoints().Add(watch());
    if (pause.why != Pause::Why::kWatch) return Resume();
    stack = StackOf(debuggee, /*after_instruction=*/true);
    return Enough();
  }

  Result<> OnEvent(Debuggee& debuggee, const TaskEvent& event) override {
    if (const auto* forked = std::get_if<event::Forked>(&event); forked && from_fork_of) {
      if (*from_fork_of - forked->fork->first_child < forked->fork->count) debuggee.WatchFromReturn(watch());
    }
    const auto* joined = std::get_if<event::Joined>(&event);
    if (from_fork_of || joined == nullptr || !joined->merged()) return {};
    const Range byte(address, address + 1);
    if (!TRY(joined->result->Writes(byte, blobs)) && !TRY(joined->result->contributions.Touch(byte, blobs))) return {};
    merged_from = joined->child;
    return Enough();
  }

  Tracer::Watch watch() const { return {{address, address + 1}}; }

  BlobSource& blobs;
  const abi::Address address;
  const std::optional<std::uint32_t> from_fork_of;
  std::optional<UsersStack> stack;
  std::optional<std::uint32_t> merged_from;
};

}  // namespace

Result<UsersStack> FindFailure(PastRun& past, const TaskId& task, const std::stop_token& stop) {
  FailureFinder finder;
  const Result<TaskResult> end = Debuggee::Run(past, {task}, finder, stop);
  if (finder.stack) return *std::move(finder.stack);
  TRY(end);
  return Fail(ErrorKind::kNotFound, "task {} came to its end", task.ToString());
}

Result<Store> FindStore(PastRun& past, const Conflict& conflict, const TaskId& writer, const std::stop_token& stop) {
  const bool is_parent = writer == conflict.task.Parent();
  StoreFinder finder(past.blobs(), conflict.address,
                     is_parent ? std::optional(TaskId::FirstTryOf(conflict.task.number())) : std::nullopt);
  const Result<TaskResult> end = Debuggee::Run(past, {writer}, finder, stop);
  if (finder.stack) return Store{writer, *std::move(finder.stack)};
  if (finder.merged_from) return FindStore(past, conflict, writer.Child(*finder.merged_from), stop);
  TRY(end);
  return Fail(ErrorKind::kNotFound, "no store of task {} was seen", writer.ToString());
}

bool IsLibrary(const StackFrame& frame) {
  return frame.path.empty() || frame.path.contains("/include/c++/") || frame.path.contains("/usr/include/");
}

}  // namespace tine
