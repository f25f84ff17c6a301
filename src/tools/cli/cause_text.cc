#include "tools/cli/cause_text.h"

#include "base/threads.h"

#include <future>
#include <thread>

#include "base/wakeup.h"
#include "runs/run/run_id.h"
#include "tools/cli/open_service.h"
#include "tools/debug/post_mortem.h"

namespace tine {
namespace {

// Nobody asked for this work, so it must not take the host's memory.
constexpr std::uint64_t kMostMemoryBytes = 256 << 20;

constexpr std::chrono::seconds kTimeLimit(5);
constexpr std::size_t kMostFramesShown = 16;

// Its token is stopped once the time is up.
class TimeLimit {
 public:
  std::stop_token token() const { return up_.get_token(); }

 private:
  std::stop_source up_;
  std::jthread timer_{[this](const std::stop_token& leaving) {
    Sleep(kTimeLimit, leaving);
    up_.request_stop();
  }};
};

std::string WhyNot(const Error& error) {
  if (error.kind != ErrorKind::kCancelled) return error.message;
  return fmt::format("running it again takes more than {} s", kTimeLimit.count());
}

std::string WithoutParameters(const std::string& function) {
  int depth = 0;
  for (std::size_t i = function.rfind(')'); i < function.size(); --i) {
    depth += (function[i] == ')') - (function[i] == '(');
    if (depth == 0) return i == 0 ? function : function.substr(0, i);
  }
  return function;
}

std::string Describe(const StackFrame& frame) {
  const std::string function = frame.function.empty() ? "" : "in " + WithoutParameters(frame.function) + " ";
  if (frame.path.empty()) return fmt::format("{}at {:#x}", function, frame.instruction);
  const std::string file = std::filesystem::path(frame.path).filename();
  return frame.line == 0 ? fmt::format("{}at {}", function, file)
                         : fmt::format("{}at {}:{}", function, file, frame.line);
}

std::string BacktraceLines(const Result<UsersStack>& stack) {
  if (!stack) return fmt::format("  no backtrace: {}\n", WhyNot(stack.error()));
  std::string text;
  for (std::size_t i = 0; i < stack->size(); ++i) {
    if (i == kMostFramesShown) return text + "    ...\n";
    text += fmt::format("    #{} {}\n", i, Describe((*stack)[i]));
  }
  return text;
}

std::string StoreLine(const TaskId& writer, const Result<Store>& store) {
  const std::string who = "  task " + writer.ToString();
  if (!store) return fmt::format("{}: its store was not found: {}\n", who, WhyNot(store.error()));
  if (store->stack.empty()) return "";
  const auto own = std::ranges::find_if_not(store->stack, IsLibrary);
  return fmt::format(
      "{}{} {} it {}\n", who, store->task == writer ? "" : " merged it from " + store->task.ToString() + ", which",
      store->is_free ? "freed" : "wrote", Describe(own == store->stack.end() ? store->stack.front() : *own));
}

Result<std::string> StoreLines(SavedRun& saved, const Conflict& conflict, std::uint64_t memory_bytes) {
  const TimeLimit limit;
  const std::unique_ptr<PastRun> past = TRY(PastRun::Open(saved, limit.token(), memory_bytes));
  const auto line = [&](const TaskId& writer) {
    return StoreLine(writer, FindStore(*past, conflict, writer, limit.token()));
  };
  std::future<std::string> second = StartAsync([&] { return line(conflict.task); });
  const std::string first = line(conflict.other);
  return first + second.get();
}

std::string FailureLines(SavedRun& saved, std::uint64_t memory_bytes) {
  const std::string& reason = saved.manifest().record.reason;
  const TaskId& cause = saved.manifest().record.cause.task;
  const std::string& its_reason = saved.manifest().record.cause.reason;
  std::string text;
  if (cause.is_root()) {
    if (reason.starts_with("exit with status")) return text;
  } else if (reason.ends_with(its_reason)) {
    text = fmt::format("  in task {}:\n", cause.ToString());
  }
  const TimeLimit limit;
  return text + BacktraceLines([&]() -> Result<UsersStack> {
           return FindFailure(*TRY(PastRun::Open(saved, limit.token(), memory_bytes)), cause, limit.token());
         }());
}

}  // namespace

std::string LocateCause(RunService& service, const Manifest& manifest, const std::string& cluster,
                        std::optional<std::uint64_t> memory_bytes) {
  const std::uint64_t most_bytes = std::min(memory_bytes.value_or(kMostMemoryBytes), kMostMemoryBytes);
  const std::optional<Conflict>& conflict = manifest.record.conflict;
  const TaskId& task = conflict ? conflict->task : manifest.record.cause.task;
  const auto look = [&]() -> Result<std::string> {
    if (conflict && !conflict->file.empty()) return "";
    const std::unique_ptr<SavedRun> saved = TRY(SavedRun::OpenWithoutSteps(service, manifest.id));
    TRY(saved->LoadSteps(most_bytes));
    return conflict ? StoreLines(*saved, *conflict, most_bytes) : FailureLines(*saved, most_bytes);
  };
  const Result<std::string> lines = look();
  return (lines ? *lines : fmt::format("  no source lines: {}\n", WhyNot(lines.error()))) +
         fmt::format("  to look: tine debug {} --task {}{}", ToString(manifest.id), task.ToString(),
                     ClusterFlag(cluster));
}

}  // namespace tine
