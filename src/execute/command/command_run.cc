#include "execute/command/command_run.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/wait.h>

#include "execute/command/command_processes.h"
#include "execute/command/kernel_file.h"
#include "execute/command/kernel_messages.h"
#include "execute/command/starter.h"

namespace tine {
namespace {

using namespace abi::command;
using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

constexpr std::chrono::milliseconds kLongestSleep = 10ms;
constexpr std::chrono::nanoseconds kBetweenCensuses = 100ms;
// Processes that have given up their turn for good may not yet have ended.
constexpr std::size_t kMostHostProcesses = 4 * kMostProcesses;
// How much processor time a kernel may take to end a test whose time is up.
constexpr std::chrono::seconds kTimeToEnd = 20s;

Result<> WriteLaunch(const CommandSpec& spec, const Launch& launch, const Fd& shared_file) {
  if (spec.arguments.empty() || !spec.folder.starts_with('/') || spec.images.size() > kMostImages || spec.cpus == 0 ||
      spec.cpus > kMostCpus) {
    return Fail(ErrorKind::kBadInput, "a command needs a name, an absolute folder, at most {} images and 1 to {} cpus",
                kMostImages, kMostCpus);
  }
  std::vector<std::string> strings = {spec.folder};
  strings.insert(strings.end(), spec.arguments.begin(), spec.arguments.end());
  strings.insert(strings.end(), spec.environment.begin(), spec.environment.end());
  std::string text;
  for (const std::string& string : strings) {
    if (string.contains('\0')) return Fail(ErrorKind::kBadInput, "a command's arguments and `env` cannot hold a NUL");
    text += string + '\0';
  }
  if (text.size() > kLaunchBytes - Launch::kStringsOffset) {
    return Fail(ErrorKind::kBadInput, "a command's arguments and `env` are too long, at {} bytes", text.size());
  }
  TRY(shared_file.WriteAt(kKernelBytes, BytesOf(launch)));
  return shared_file.WriteAt(kKernelBytes + Launch::kStringsOffset, AsBytes(text));
}

Result<Fd> MakeSharedFile(const CommandSpec& spec, CommandHost& host) {
  const KernelFile kernel = TRY(KernelFile::Parse(spec.kernel));
  Fd shared_file = TRY(Fd::InMemory("tine-command", kSharedFileBytes));
  TRY(kernel.CopyTo(shared_file));
  const Launch launch = {.entry = kernel.entry(),
                         .image_count = spec.images.size(),
                         .argument_count = spec.arguments.size(),
                         .environment_count = spec.environment.size(),
                         .seed = spec.seed,
                         .cpus = spec.cpus,
                         .max_ticks = spec.max_ticks.value_or(kNoLimit),
                         .stop_at_call = spec.stop_at_call.value_or(kNoLimit),
                         .entropy = host.DrawEntropy(),
                         .options = spec.options};
  TRY(WriteLaunch(spec, launch, shared_file));
  return shared_file;
}

// Serves and measures a command's processes, from their start to their end.
class Supervisor {
 public:
  Supervisor(const CommandSpec& spec, CommandHost& host, const Fd& shared_file, CommandProcesses& processes)
      : spec_(spec), host_(host), shared_file_(shared_file), processes_(processes) {}

  Result<CommandOutcome> Run(const std::atomic<bool>& is_stopped) {
    PlanCensus();
    Bytes received;
    while (!messages_.has_ended()) {
      if (is_stopped) return Fail(ErrorKind::kCancelled, "the command was stopped");
      // All that a dead process sent is in the pipe by now, so what is taken does not depend on timing.
      processes_.Reap();
      const bool is_broken = processes_.bad_status() || processes_.have_all_ended();
      const bool has_more = processes_.Receive(received, is_broken ? 0ms : kLongestSleep);
      TRY(messages_.Take(received));
      if (messages_.has_ended()) break;
      if (is_broken && !has_more) TRY(ExplainDeath());
      if (Clock::now() >= next_census_) TRY(Watch());
    }
    Measure();
    processes_.KillAll();
    usage_.processor_time = processes_.TakeCensus().processor_time;
    for (const auto& [name, output] : messages_.outputs()) TRY(Deliver(name, output, is_stopped));
    CommandOutcome outcome = messages_.outcome();
    outcome.usage = usage_;
    return outcome;
  }

 private:
  // Returns how many processes there are.
  std::size_t Measure() {
    const CommandProcesses::Census census = processes_.TakeCensus();
    struct stat file{};
    fstat(shared_file_.get(), &file);
    usage_.processor_time = std::max(usage_.processor_time, census.processor_time);
    usage_.memory_bytes = census.own_memory_bytes + file.st_blocks * S_BLKSIZE;
    usage_.peak_memory_bytes = std::max(usage_.peak_memory_bytes, usage_.memory_bytes);
    return census.processes;
  }

  // Its processes run one at a time, so its time cannot be up sooner.
  void PlanCensus() {
    const std::chrono::nanoseconds left = spec_.timeout ? *spec_.timeout - usage_.processor_time : kBetweenCensuses;
    next_census_ = Clock::now() + std::clamp<std::chrono::nanoseconds>(left, kLongestSleep, kBetweenCensuses);
  }

  Result<> Watch() {
    if (Measure() > kMostHostProcesses) messages_.FailKernel("started too many processes");
    PlanCensus();
    TRY(host_.Observe(usage_));
    if (!spec_.timeout || usage_.processor_time < *spec_.timeout) return {};
    if (!time_was_up_at_) time_was_up_at_ = usage_.processor_time;
    if (usage_.processor_time > *time_was_up_at_ + kTimeToEnd) {
      return Fail(ErrorKind::kAbort, "a test's kernel did not stop at its `timeout`");
    }
    TRY(shared_file_.WriteAt(kKernelBytes + offsetof(Launch, time_is_up), BytesOf(std::uint64_t{1})));
    processes_.Signal(kInterruptSignal);
    return {};
  }

  // Only what would happen on any host is an answer.
  Result<> ExplainDeath() {
    const int status = processes_.bad_status().value_or(0);
    const int signal = WIFSIGNALED(status) ? WTERMSIG(status) : 0;
    const auto exit = static_cast<StarterExit>(WIFEXITED(status) ? WEXITSTATUS(status) : 0);
    if (exit == StarterExit::kCannotStart) {
      return Fail(ErrorKind::kUnavailable, "a command could not start; Tine needs Linux 6.1 or later");
    }
    if (exit == StarterExit::kCannotFilter) {
      return Fail(ErrorKind::kUnavailable, "a command could not be sealed; this host must allow seccomp filters");
    }
    if (signal == SIGSYS) {
      messages_.FailKernel("tried to reach the host");
    } else if (signal == 0 || signal == SIGSEGV || signal == SIGILL || signal == SIGFPE || signal == SIGTRAP) {
      messages_.FailKernel("crashed");
    } else {
      return Fail(ErrorKind::kUnavailable,
                  "a command's process was killed by signal {}; if nobody meant that, the host may be out of memory",
                  signal);
    }
    return {};
  }

  Result<> Deliver(const std::string& name, const Output& output, const std::atomic<bool>& is_stopped) {
    constexpr std::uint64_t kPieceBytes = 1 << 20;
    TRY(host_.StartOutput(name, output.size));
    Bytes piece;
    for (std::uint64_t done = 0; done < output.size; done += piece.size()) {
      if (is_stopped) return Fail(ErrorKind::kCancelled, "the command was stopped");
      piece.resize(std::min(kPieceBytes, output.size - done));
      TRY(shared_file_.ReadAt(output.offset + done, piece));
      TRY(host_.AddToOutput(piece));
    }
    return {};
  }

  const CommandSpec& spec_;
  CommandHost& host_;
  const Fd& shared_file_;
  CommandProcesses& processes_;
  KernelMessages messages_{spec_, host_, [this] { processes_.Reply(); }};
  CommandUsage usage_;
  Clock::time_point next_census_;
  std::optional<std::chrono::nanoseconds> time_was_up_at_;
};

}  // namespace

Result<CommandOutcome> CommandRun::Run() {
  const Fd shared_file = TRY(MakeSharedFile(spec_, host_));
  for (std::size_t image = 0; image < spec_.images.size(); ++image) {
    TRY(spec_.images[image]->LoadIndex(
        [&](std::uint64_t offset, MutableByteView bytes) { return host_.ReadImage(image, offset, bytes); }));
  }
  const std::unique_ptr<CommandProcesses> processes = TRY(CommandProcesses::Start(shared_file, spec_.images));
  return Supervisor(spec_, host_, shared_file, *processes).Run(is_stopped_);
}

}  // namespace tine
