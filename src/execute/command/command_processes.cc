#include "execute/command/command_processes.h"

#include <fcntl.h>
#include <poll.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <fstream>
#include <iterator>
#include <thread>

#include "execute/sandbox/spawn.h"
#include "execute/tool/process_group.h"

extern "C" const std::uint8_t tine_starter_begin[], tine_starter_end[];

namespace tine {
namespace {

using namespace abi::command;

Result<std::pair<Fd, Fd>> MakePipe() {
  int ends[2];
  if (pipe2(ends, O_CLOEXEC) != 0) return FailWithErrno("cannot make a pipe for a command");
  return std::pair(Fd(ends[0]), Fd(ends[1]));
}

std::chrono::nanoseconds Duration(const timeval& time) {
  return std::chrono::seconds(time.tv_sec) + std::chrono::microseconds(time.tv_usec);
}

std::uint64_t OwnMemoryBytes(pid_t pid) {
  std::uint64_t mapped = 0, resident = 0, of_files = 0;
  std::ifstream(fmt::format("/proc/{}/statm", pid)) >> mapped >> resident >> of_files;
  return (resident - std::min(resident, of_files)) * getpagesize();
}

// They are all children of the thread that started the first. Some kernels do not list those, and all of /proc is read.
std::vector<pid_t> AllInGroup(pid_t leader) {
  std::ifstream children("/proc/thread-self/children");
  std::vector<pid_t> pids =
      children ? std::vector<pid_t>(std::istream_iterator<pid_t>(children), {}) : OthersInGroup(leader);
  std::erase_if(pids, [&](pid_t pid) { return pid == leader || getpgid(pid) != leader; });
  pids.push_back(leader);  // If it has been reaped, no other process can have its number while the group lasts.
  return pids;
}

}  // namespace

Result<std::unique_ptr<CommandProcesses>> CommandProcesses::Start(
    const Fd& shared_file, const std::vector<std::shared_ptr<ImageMemory>>& images) {
  std::unique_ptr<CommandProcesses> processes(new CommandProcesses);
  Fd messages_writer, lifeline_reader;
  std::tie(processes->messages_, messages_writer) = TRY(MakePipe());
  std::tie(processes->replies_reader_, processes->replies_) = TRY(MakePipe());
  std::tie(lifeline_reader, processes->lifeline_) = TRY(MakePipe());
  fcntl(processes->replies_.get(), F_SETFL, O_NONBLOCK);  // A hostile kernel need never read it.
  std::vector<GivenFile> files = {{kMessagesPipe, messages_writer},
                                  {kRepliesPipe, processes->replies_reader_},
                                  {kLifelinePipe, lifeline_reader},
                                  {kSharedFile, shared_file}};
  int number = kFirstImageFile;
  for (const auto& image : images) files.push_back({number++, image->read_only_file()});
  processes->group_ = TRY(SpawnSandbox({tine_starter_begin, tine_starter_end}, files, /*own_session=*/true));
  return processes;
}

bool CommandProcesses::Receive(Bytes& to, std::chrono::milliseconds patience) const {
  pollfd messages = {messages_.get(), POLLIN, 0};
  if (poll(&messages, 1, static_cast<int>(patience.count())) <= 0) return false;
  std::uint8_t buffer[Message::kMostPayloadBytes];
  const ssize_t count = read(messages_.get(), buffer, sizeof buffer);
  if (count > 0) Append(to, ByteView(buffer, count));
  if (count == 0) std::this_thread::yield();  // The last of them is ending.
  return count > 0;
}

void CommandProcesses::Reply(abi::command::Reply reply) const {
  std::ignore = write(replies_.get(), &reply, sizeof reply);
}

std::optional<pid_t> CommandProcesses::Find(std::uint64_t host_process) const {
  const pid_t pid = host_process == 0 ? group_ : static_cast<pid_t>(host_process);
  return pid > 0 && getpgid(pid) == group_ ? std::optional(pid) : std::nullopt;
}

void CommandProcesses::Signal(int number) const {
  if (group_ != 0) kill(-group_, number);
}

void CommandProcesses::KillAll() {
  Signal(SIGKILL);
  while (ReapOne(0)) {
  }
}

void CommandProcesses::Reap() {
  while (ReapOne(WNOHANG)) {
  }
}

bool CommandProcesses::ReapOne(int options) {
  if (group_ == 0) return false;
  int status = 0;
  rusage usage{};
  const pid_t pid = TEMP_FAILURE_RETRY(wait4(-group_, &status, options, &usage));
  if (pid < 0) group_ = 0;
  if (pid <= 0) return false;
  time_of_reaped_ += Duration(usage.ru_utime) + Duration(usage.ru_stime);
  if (status != 0 && !bad_status_) bad_status_ = status;
  return true;
}

CommandProcesses::Census CommandProcesses::TakeCensus() const {
  Census census{.processor_time = time_of_reaped_};
  if (group_ == 0) return census;
  const std::vector<pid_t> pids = AllInGroup(group_);
  census.processes = pids.size();
  for (const pid_t pid : pids) {
    census.own_memory_bytes += OwnMemoryBytes(pid);
    census.processor_time += ProcessorTimeOf(pid);
  }
  return census;
}

}  // namespace tine
