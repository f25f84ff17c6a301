#include "execute/tool/tool_process.h"

#include <fcntl.h>
#include <poll.h>
#include <spawn.h>
#include <sys/ioctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>

#include "base/error_code.h"
#include "execute/tool/confinement.h"
#include "execute/tool/process_group.h"

namespace tine {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;
using Files = std::array<Fd, supervisor::kFileEnd>;

constexpr int kMostBytesRead = 64 << 10;
// Between its last words and its exit, a wrapper may clean up for this long. Waiting for a processor does not count.
constexpr std::chrono::milliseconds kMostWorkAfterLastWords = 200ms, kLongestPauseAfterLastWords = 3s;

// Returns our end, which never blocks.
Result<Fd> MakePipe(Fd& theirs, bool they_read) {
  std::array<int, 2> ends{};
  if (pipe2(ends.data(), O_CLOEXEC) != 0) return FailWithErrno("cannot make a pipe for a tool");
  theirs = Fd(ends[they_read ? 0 : 1]);
  Fd ours(ends[they_read ? 1 : 0]);
  fcntl(ours.get(), F_SETFL, O_NONBLOCK);
  return ours;
}

Result<pid_t> SpawnSupervisor(std::vector<std::string> arguments, Files files) {
  for (Fd& file : files) {
    file = Fd(fcntl(file.get(), F_DUPFD_CLOEXEC, supervisor::kFileEnd));
    if (!file) return FailWithErrno("cannot start a tool");
  }
  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  for (int number = 0; const Fd& file : files) posix_spawn_file_actions_adddup2(&actions, file.get(), number++);
  posix_spawn_file_actions_addclosefrom_np(&actions, supervisor::kFileEnd);
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  sigset_t signals;
  sigfillset(&signals);
  posix_spawnattr_setsigdefault(&attributes, &signals);
  // A solver takes SIGINT as a reason to give up and reply "unknown".
  sigemptyset(&signals);
  sigaddset(&signals, SIGINT);
  posix_spawnattr_setsigmask(&attributes, &signals);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSID | POSIX_SPAWN_SETSIGDEF | POSIX_SPAWN_SETSIGMASK);

  std::vector<char*> argv(arguments.size() + 1);
  std::ranges::transform(arguments, argv.begin(), [](std::string& argument) { return argument.data(); });
  std::string path = "PATH=/usr/local/bin:/usr/bin:/bin";
  const std::array<char*, 2> environment = {path.data()};
  pid_t pid = 0;
  const int error = posix_spawn(&pid, "/proc/self/exe", &actions, &attributes, argv.data(), environment.data());
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&actions);
  errno = error;
  if (error != 0) return FailWithErrno("cannot start a tool");
  return pid;
}

int ReadyBytes(const Fd& pipe) {
  int ready_bytes = 0;
  ioctl(pipe.get(), FIONREAD, &ready_bytes);
  return ready_bytes;
}

// From a pipe that is ready. Closes it at its end.
Bytes ReadSome(Fd& pipe) {
  Bytes bytes(std::clamp(ReadyBytes(pipe), 1, kMostBytesRead));
  const ssize_t count = read(pipe.get(), bytes.data(), bytes.size());
  if (count == 0) pipe = {};
  bytes.resize(std::max<ssize_t>(count, 0));
  return bytes;
}

}  // namespace

Result<std::unique_ptr<ToolProcess>> ToolProcess::Start(const std::string& program, std::vector<std::string> arguments,
                                                        std::uint64_t most_bytes, bool joins_streams) {
  std::unique_ptr<ToolProcess> tool(new ToolProcess(program));
  const std::string path = program.starts_with('/') ? program : FindProgram(program, program).value_or("");
  if (access(path.c_str(), X_OK) != 0) {
    return tool->FailAsUnfit("is not installed on its node, or is not on that node's PATH; install it on every node");
  }
  if (const Result<> kept = CheckKeptFromTools(); !kept) {
    return tool->FailAsUnfit("is not started, since " + kept.error().message);
  }
  Files files;
  tool->input_ = TRY(MakePipe(files[STDIN_FILENO], /*they_read=*/true));
  tool->output_ = TRY(MakePipe(files[STDOUT_FILENO], /*they_read=*/false));
  if (joins_streams) {
    files[STDERR_FILENO] = Fd(fcntl(files[STDOUT_FILENO].get(), F_DUPFD_CLOEXEC, 0));
  } else {
    tool->errors_ = TRY(MakePipe(files[STDERR_FILENO], /*they_read=*/false));
  }
  tool->lifeline_ = TRY(MakePipe(files[supervisor::kLifeline], /*they_read=*/true));
  files[supervisor::kStatusFile] = TRY(Fd::InMemory("tine-tool", sizeof(supervisor::Status)));
  tool->status_ = TRY(Mapping::Of(files[supervisor::kStatusFile], sizeof(supervisor::Status)));
  tool->status().most_bytes = most_bytes;
  std::error_code ignored;
  arguments.insert(arguments.begin(), {std::string(supervisor::kName), std::filesystem::absolute(path, ignored)});
  const pid_t pid = TRY(SpawnSupervisor(std::move(arguments), std::move(files)));
  tool->supervisor_ = Process::Find(pid);
  if (tool->supervisor_) return tool;
  const auto failure = FailWithErrno("cannot start a tool");
  kill(-pid, SIGKILL);
  TEMP_FAILURE_RETRY(waitpid(pid, nullptr, 0));
  return failure;
}

void ToolProcess::AddInput(ByteView input, bool is_last) {
  if (input_) Append(unsent_, input);
  has_all_input_ |= is_last;
}

Result<ToolReply> ToolProcess::Wait(std::chrono::nanoseconds patience, bool until_fed) {
  const Clock::time_point deadline = Clock::now() + patience;
  ToolReply reply;
  for (bool is_last_look = false; !is_last_look && reply.output.empty() && reply.errors.empty();) {
    if (!output_ && !errors_) {
      Stop();
      holds_ = {};
      return Ending();
    }
    Feed();
    const Clock::duration left = until_fed && !is_behind() ? 0ns : std::max(deadline - Clock::now(), 0ns);
    is_last_look = left == 0ns;
    std::array<pollfd, 3> events = {
        {{output_.get(), POLLIN}, {errors_.get(), POLLIN}, {is_behind() ? input_.get() : -1, POLLOUT}}};
    const timespec timeout{left / 1s, left % 1s / 1ns};
    ppoll(events.data(), events.size(), &timeout, nullptr);
    if (events[0].revents != 0) reply.output = ReadSome(output_);
    if (events[1].revents != 0) reply.errors = ReadSome(errors_);
  }
  is_confirmed_ &= reply.output.empty() && reply.errors.empty();
  holds_.NoteRead(reply.output.size() + reply.errors.size());
  charge_.Resize(status().private_bytes);
  reply.state = is_behind() ? abi::ToolState::kBehind : abi::ToolState::kRunning;
  return reply;
}

Result<> ToolProcess::Confirm() {
  if (is_confirmed_) return {};
  std::optional<std::chrono::nanoseconds> time_at_first;
  std::chrono::nanoseconds work{};
  Clock::time_point last_look = Clock::now();
  for (std::chrono::milliseconds gap{}, paused{}; !AwaitEnd(gap); gap = std::min(2 * gap + 1ms, 20ms)) {
    const auto [state, time] = ActivityOfGroup(supervisor_->pid());
    time_at_first = time_at_first.value_or(time);
    const Clock::time_point now = Clock::now();
    const std::chrono::nanoseconds more_work = std::max(time - *time_at_first - work, 0ns);
    work += more_work;
    holds_.Add({now - std::exchange(last_look, now), more_work}, ReadyBytes(output_) + ReadyBytes(errors_));
    if (state == GroupActivity::State::kPaused) paused += gap;
    is_confirmed_ = (state <= GroupActivity::State::kWaiting || work > kMostWorkAfterLastWords ||
                     paused > kLongestPauseAfterLastWords) &&
                    !AwaitEnd(0ms);
    if (is_confirmed_) return {};
  }
  TRY(Ending());
  return {};
}

bool ToolProcess::IsBlocked() const {
  return supervisor_ && ActivityOfGroup(supervisor_->pid()).state == GroupActivity::State::kBlocked;
}

void ToolProcess::Feed() {
  if (is_behind()) {
    const ssize_t count = write(input_.get(), unsent_.data(), unsent_.size());
    const bool is_closed = count < 0 && errno == EPIPE;
    unsent_.erase(unsent_.begin(), is_closed ? unsent_.end() : unsent_.begin() + std::max<ssize_t>(count, 0));
    has_all_input_ |= is_closed;
  }
  if (has_all_input_ && !is_behind()) input_ = {};
}

bool ToolProcess::AwaitEnd(std::chrono::milliseconds patience) const {
  if (!supervisor_) return true;
  pollfd end{supervisor_->handle().get(), POLLIN};
  return TEMP_FAILURE_RETRY(poll(&end, 1, static_cast<int>(patience.count()))) > 0;
}

Result<ToolReply> ToolProcess::Ending() const {
  if (status().has_exited) return ToolReply{.state = abi::ToolState::kExited, .exit_status = status().exit_status};
  const std::string_view trouble = status().trouble.data();
  if (status().is_unfit) return FailAsUnfit(trouble);
  return Fail(ErrorKind::kUnavailable, "the tool {} {}", program_, trouble.empty() ? "was killed" : trouble);
}

void ToolProcess::Stop() {
  if (!supervisor_) return;
  lifeline_ = {};
  AwaitEnd(2s);                        // For it to measure the tool once more.
  kill(-supervisor_->pid(), SIGKILL);  // It has not been reaped, so that is still its group.
  TEMP_FAILURE_RETRY(waitpid(supervisor_->pid(), nullptr, 0));
  supervisor_.reset();
  charge_.Resize(0);
}

std::unexpected<Error> ToolProcess::FailAsUnfit(std::string_view trouble) const {
  return Fail(ErrorKind::kUnavailable, ErrorCode::kToolUnfit, "the tool {} {}", program_, trouble);
}

}  // namespace tine
