#include "execute/tool/process_group.h"

#include <fmt/format.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <csignal>
#include <filesystem>
#include <fstream>
#include <sstream>

namespace tine {
namespace {

using namespace std::chrono_literals;
using std::chrono::nanoseconds;
using State = GroupActivity::State;

std::vector<pid_t> IdsIn(const std::filesystem::path& folder) {
  std::vector<pid_t> found;
  std::error_code has_ended;
  for (std::filesystem::directory_iterator entry(folder, has_ended), end; entry != end; entry.increment(has_ended)) {
    const std::string name = entry->path().filename();
    pid_t id = 0;
    std::from_chars(name.data(), name.data() + name.size(), id);
    if (id != 0) found.push_back(id);
  }
  return found;
}

// Empty if that process or thread has ended.
std::string ReadProcFile(pid_t id, std::string_view name) {
  std::string text;
  std::getline(std::ifstream(fmt::format("/proc/{}/{}", id, name)), text, '\0');
  return text;
}

// Those after its name, of which the first is its state.
std::istringstream StatFields(pid_t id) {
  const std::string line = ReadProcFile(id, "stat");
  return std::istringstream(line.substr(line.rfind(')') + 1));
}

bool HandlesAlarms(pid_t thread) {
  constexpr std::string_view kLabel = "\nSigCgt:";
  const std::string status = ReadProcFile(thread, "status");
  std::uint64_t handled = 0;
  if (const std::size_t place = status.find(kLabel); place != std::string::npos) {
    std::istringstream(status.substr(place + kLabel.size())) >> std::hex >> handled;
  }
  const auto handles = [&](int signal) { return (handled & (1U << (signal - 1))) != 0; };
  // A shell with a trap on EXIT catches every fatal signal. It has no alarm while it waits for a command.
  return handles(SIGALRM) && (!handles(SIGVTALRM) || !handles(SIGSYS) || ReadProcFile(thread, "wchan") != "do_wait");
}

// Of a thread that sleeps. False if that cannot be told.
bool IsInCallWithoutTimeLimit(pid_t thread) {
  std::istringstream fields(ReadProcFile(thread, "syscall"));
  int number = 0;
  if (!(fields >> number)) {  // Some hosts hide it.
    const std::string place = ReadProcFile(thread, "wchan");
    return place.contains("pipe") || place == "do_wait";
  }
  std::array<std::uint64_t, 5> arguments{};
  for (std::uint64_t& argument : arguments) fields >> std::hex >> argument;
  switch (number) {
    case SYS_read:
    case SYS_readv:
    case SYS_write:
    case SYS_writev:
    case SYS_splice:
    case SYS_wait4:
    case SYS_waitid:
    case SYS_pause:
    case SYS_rt_sigsuspend:
      return true;
    case SYS_poll:
      return static_cast<int>(arguments[2]) < 0;
    case SYS_ppoll:
      return arguments[2] == 0;
    case SYS_epoll_wait:
    case SYS_epoll_pwait:
      return static_cast<int>(arguments[3]) < 0;
    case SYS_futex:
      return arguments[3] == 0;
    case SYS_select:
    case SYS_pselect6:
      return arguments[4] == 0;
    default:
      return false;
  }
}

State StateOfSleeper(pid_t thread) {
  if (ReadProcFile(thread, "wchan").contains("nanosleep")) return State::kPaused;
  return IsInCallWithoutTimeLimit(thread) && !HandlesAlarms(thread) ? State::kBlocked : State::kWaiting;
}

State StateOfThread(pid_t thread) {
  char letter = 0;
  StatFields(thread) >> letter;
  if (letter == 'S') return StateOfSleeper(thread);
  if (letter == 'T' || letter == 't') return State::kPaused;
  return letter == 'Z' ? State::kBlocked : State::kRunning;
}

State StateOfProcess(pid_t pid) {
  State state = State::kBlocked;
  for (const pid_t thread : IdsIn(fmt::format("/proc/{}/task", pid))) state = std::max(state, StateOfThread(thread));
  return state;
}

GroupActivity LookAtGroup(pid_t leader) {
  GroupActivity activity;
  for (const pid_t pid : OthersInGroup(leader)) {
    activity.state = std::max(activity.state, StateOfProcess(pid));
    activity.processor_time += ProcessorTimeOf(pid);
  }
  // The leader always waits with a time limit, only to measure the others.
  if (const State state = StateOfProcess(leader); state > State::kWaiting) {
    activity.state = std::max(activity.state, state);
  }
  return activity;
}

}  // namespace

std::vector<pid_t> OthersInGroup(pid_t leader) {
  std::vector<pid_t> found = IdsIn("/proc");
  std::erase_if(found, [&](pid_t pid) { return pid == leader || getpgid(pid) != leader; });
  return found;
}

nanoseconds ProcessorTimeOf(pid_t pid) {
  clockid_t clock{};
  timespec own{};
  if (clock_getcpuclockid(pid, &clock) != 0 || clock_gettime(clock, &own) != 0) return {};
  std::istringstream fields = StatFields(pid);
  std::string skipped;
  constexpr int kFieldsBeforeChildrensTimes = 13;
  for (int i = 0; i < kFieldsBeforeChildrensTimes; ++i) fields >> skipped;
  std::int64_t user_ticks = 0, kernel_ticks = 0;
  fields >> user_ticks >> kernel_ticks;
  return own.tv_sec * 1s + own.tv_nsec * 1ns + (user_ticks + kernel_ticks) * (nanoseconds(1s) / sysconf(_SC_CLK_TCK));
}

GroupActivity ActivityOfGroup(pid_t leader) {
  const GroupActivity first = LookAtGroup(leader);
  if (first.state != State::kBlocked) return first;
  // A look takes time, in which one process may have woken another that had been passed.
  GroupActivity second = LookAtGroup(leader);
  if (second.processor_time != first.processor_time) second.state = State::kRunning;
  return second;
}

}  // namespace tine
