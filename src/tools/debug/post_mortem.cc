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

// Watches one task for a store to a byte, or for a free of it. A child is watched from its start, and may get the write
// from a child of its own. The parent is watched from the fork, and only its own writes count.
struct StoreFinder final : Debuggee::Driver {
  StoreFinder(BlobSource& source, abi::Address address, bool is_free, std::optional<std::uint32_t> forked)
      : blobs(source), byte(address, address + 1), wants_free(is_free), from_fork_of(forked) {}

  Result<Resume> OnPause(Debuggee& debuggee, const Pause& pause) override {
    const bool is_start = pause.why == Pause::Why::kStart && !from_fork_of;
    if (is_start && !wants_free) debuggee.watchpoints().Add({byte});
    if ((is_start && wants_free) || pause.why == Pause::Why::kStep) StopAtFrees(debuggee);
    if (pause.why == Pause::Why::kBreakpoint) {
      const monitor::Registers& registers = debuggee.tracer().registers();
      if (!Range(registers[REG_RDI], registers[REG_RSI]).Contains(byte.begin)) {
        debuggee.ClearBreakpoint(registers[REG_RIP]);  // For one step.
        return Resume{.step = true};
      }
    } else if (pause.why != Pause::Why::kWatch) {
      return Resume();
    }
    stack = StackOf(debuggee, /*after_instruction=*/!wants_free);
    return Enough();
  }

  Result<> OnEvent(Debuggee& debuggee, const TaskEvent& event) override {
    if (const auto* forked = std::get_if<event::Forked>(&event); forked && from_fork_of) {
      if (*from_fork_of - forked->fork->first_child < forked->fork->count) {
        wants_free ? StopAtFrees(debuggee) : debuggee.WatchFromReturn({byte});
      }
    }
    const auto* joined = std::get_if<event::Joined>(&event);
    if (from_fork_of || joined == nullptr || !joined->merged() || !TRY(HasWrite(*joined->result))) return {};
    merged_from = joined->child;
    return Enough();
  }

  Result<bool> HasWrite(const TaskResult& result) const {
    if (wants_free) return !FreesIn(result.frees, byte).empty();
    return TRY(result.Writes(byte, blobs)) || TRY(result.contributions.Touch(byte, blobs));
  }

  static void StopAtFrees(Debuggee& debuggee) {
    const auto& symbols = debuggee.program().elf().symbols;
    const auto freed = std::ranges::find(symbols, abi::kFreedSymbol, &ElfFile::Symbol::name);
    if (freed != symbols.end()) debuggee.SetBreakpoint(freed->address);
  }

  BlobSource& blobs;
  const Range byte;
  const bool wants_free;
  const std::optional<std::uint32_t> from_fork_of;
  std::optional<UsersStack> stack;
  std::optional<std::uint32_t> merged_from;
};

}  // namespace

Result<UsersStack> FindFailure(PastRun& past, const TaskId& task, const std::stop_token& stop) {
  FailureFinder finder;
  const std::unique_ptr<PastTask> failed = TRY(PastTask::Open(past, task));
  PastTask::Replayer replayer(*failed, /*is_paced=*/false);
  const Result<TaskResult> end = Debuggee::RunFromBefore(replayer, failed->starts().back(), {task}, finder, stop);
  if (finder.stack) return *std::move(finder.stack);
  TRY(end);
  return Fail(ErrorKind::kNotFound, "task {} came to its end", task.ToString());
}

Result<Store> FindStore(PastRun& past, const Conflict& conflict, const TaskId& writer, const std::stop_token& stop) {
  const bool is_parent = writer == conflict.task.Parent();
  const bool is_free = std::ranges::any_of(conflict.freed_by, [&](const TaskId& freer) {
    return is_parent || freer == conflict.task.Parent() ? freer == writer : freer.Contains(writer);
  });
  StoreFinder finder(past.blobs(), conflict.address, is_free,
                     is_parent ? std::optional(TaskId::FirstTryOf(conflict.task.number())) : std::nullopt);
  const std::unique_ptr<PastTask> task = TRY(PastTask::Open(past, writer));
  PastTask::Replayer replayer(*task, /*is_paced=*/false);
  const Result<TaskResult> end = Debuggee::Run(replayer, {}, {writer}, finder, stop);
  if (finder.stack) return Store{writer, *std::move(finder.stack), is_free};
  if (finder.merged_from) return FindStore(past, conflict, writer.Child(*finder.merged_from), stop);
  TRY(end);
  return Fail(ErrorKind::kNotFound, "no store of task {} was seen", writer.ToString());
}

bool IsLibrary(const StackFrame& frame) {
  return frame.path.empty() || frame.path.contains("/include/c++/") || frame.path.contains("/usr/include/");
}

}  // namespace tine
