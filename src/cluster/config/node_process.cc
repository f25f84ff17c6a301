#include "cluster/config/node_process.h"

#include <sys/stat.h>
#include <unistd.h>

#include <csignal>
#include <fstream>
#include <iterator>
#include <set>
#include <sstream>

#include "base/process.h"
#include "base/small_file.h"

namespace tine {
namespace {

namespace fs = std::filesystem;

constexpr std::chrono::seconds kWaitForEnd{60};

fs::path PidFile(const ClusterFolder& folder, NodeId node) { return folder.node_folder(node) / "pid"; }
fs::path LogFile(const ClusterFolder& folder, NodeId node) { return folder.node_folder(node) / "log"; }

struct Stat {
  char state;
  std::string start_ticks;
};

std::optional<Stat> ReadStat(pid_t pid) {
  const std::string text = ReadSmallFile(fmt::format("/proc/{}/stat", pid)).value_or("");
  std::istringstream after_name(text.substr(text.rfind(')') + 1));
  const std::vector<std::string> fields(std::istream_iterator<std::string>(after_name), {});
  if (fields.size() < 20) return std::nullopt;
  return Stat{fields[0][0], fields[19]};
}

// The contents of a pid file. It names the folder too, so that a copy of a cluster does not claim the original's nodes.
std::string Fingerprint(const ClusterFolder& folder, pid_t pid, const Stat& stat) {
  static const std::string kBoot = ReadSmallFile("/proc/sys/kernel/random/boot_id").value_or("\n");
  struct stat folder_stat{};
  ::stat(folder.path().c_str(), &folder_stat);
  return fmt::format("{}\n{} {} {}", pid, stat.start_ticks, folder_stat.st_ino, kBoot);
}

std::vector<Process> ProcessesIn(const std::set<pid_t>& groups) {
  std::vector<Process> processes;
  std::error_code error;
  for (fs::directory_iterator entry("/proc", error); entry != end(entry); entry.increment(error)) {
    const pid_t pid = std::atoi(entry->path().filename().c_str());
    if (pid == 0 || !groups.contains(getpgid(pid))) continue;
    if (std::optional<Process> process = Process::Find(pid)) processes.push_back(*std::move(process));
  }
  return processes;
}

}  // namespace

std::optional<NodeProcess> FindNodeProcess(const ClusterFolder& folder, NodeId node) {
  const std::string recorded = ReadSmallFile(PidFile(folder, node)).value_or("");
  const pid_t pid = std::atoi(recorded.c_str());
  if (pid <= 1) return std::nullopt;
  const std::optional<Stat> stat = ReadStat(pid);
  if (stat && Fingerprint(folder, pid, *stat) != recorded) return std::nullopt;
  using State = NodeProcess::State;
  const char state = stat ? stat->state : 'X';
  return NodeProcess{pid, state == 'X' || state == 'Z' ? State::kEnded
                          : state == 'T'               ? State::kPaused
                                                       : State::kRunning};
}

bool IsThere(const ClusterFolder& folder, NodeId node) {
  return FindNodeProcess(folder, node).value_or(NodeProcess()).state != NodeProcess::State::kEnded;
}

Result<> StartNodeProcess(const ClusterFolder& folder, NodeId node, bool die_with_thread) {
  std::vector<std::string> arguments = {ThisProgram(), "node", "--config", folder.node_file(node)};
  if (die_with_thread) arguments.emplace_back("--until-sigint");
  const Process process = TRY(Process::Start({.arguments = std::move(arguments),
                                              .log = LogFile(folder, node),
                                              .own_session = true,
                                              .die_with_thread = die_with_thread}));
  const Stat stat = ReadStat(process.pid()).value_or(Stat());
  const Result<> recorded = WriteSmallFile(PidFile(folder, node), Fingerprint(folder, process.pid(), stat));
  if (!recorded) process.Kill();  // Or nothing could ever find it.
  return recorded;
}

void FavourNodeProcess(const ClusterFolder& folder, NodeId node) {
  if (const std::optional<NodeProcess> process = FindNodeProcess(folder, node)) {
    std::ofstream(fmt::format("/proc/{}/autogroup", process->pid)) << -15;
  }
}

Result<> KillNodeProcesses(const ClusterFolder& folder, std::span<const NodeId> nodes) {
  std::set<pid_t> groups;
  for (const NodeId node : nodes) {
    const std::optional<NodeProcess> process = FindNodeProcess(folder, node);
    if (!process) continue;
    // Once the leader is gone we cannot prove that the group is ours. But then the rest die with it anyway.
    const bool proven = process->state != NodeProcess::State::kEnded;
    if (proven && killpg(process->pid, SIGKILL) != 0 && errno != ESRCH) {
      return FailWithErrno("cannot stop node " + ToString(node));
    }
    groups.insert(process->pid);
  }
  if (groups.empty()) return {};
  for (const Process& process : ProcessesIn(groups)) {
    if (process.AwaitEnd(kWaitForEnd)) continue;
    return Fail(ErrorKind::kUnavailable, "process {} of a node will not end; is its disk stuck?", process.pid());
  }
  return {};
}

std::string LastWords(const ClusterFolder& folder, NodeId node) {
  std::ifstream log(LogFile(folder, node));
  std::string last = "it gave no reason";
  for (std::string line; std::getline(log, line);) last = line;
  if (constexpr std::string_view kPrefix = "tine: "; last.starts_with(kPrefix)) return last.substr(kPrefix.size());
  return fmt::format("{}; see {}", last, LogFile(folder, node).string());
}

}  // namespace tine
