#include "cluster/node/crash_log.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <climits>
#include <csignal>
#include <cstring>

#include "base/memory/account.h"
#include "base/small_file.h"
#include "base/threads.h"
#include "base/wakeup.h"
#include "runs/run/run_id.h"

namespace tine {
namespace {

constexpr std::uint32_t kMostCrashes = 3;
constexpr std::chrono::milliseconds kRetryInterval{200};
constexpr std::array kCrashSignals = {SIGSEGV, SIGBUS, SIGILL, SIGFPE, SIGABRT, SIGTRAP};

// A signal handler can reach nothing else.
constinit std::array<std::atomic<RunId>, 4096> suspects{};
constinit std::array<char, PATH_MAX> path{};
constinit std::array<struct sigaction, NSIG> earlier_actions{};
constinit std::atomic<bool> has_crashed = false;

void Blame(int file, RunId run) {
  if (run != RunId()) std::ignore = write(file, &run, sizeof run);
}

void OnCrash(int number, siginfo_t* signal, void* /*context*/) {
  if (!has_crashed.exchange(true)) {
    const int file = open(path.data(), O_WRONLY | O_CREAT | O_APPEND | O_NOFOLLOW | O_CLOEXEC, 0600);
    // A signal from outside goes to any thread.
    const bool is_this_threads = signal->si_code > 0 || signal->si_pid == getpid();
    if (is_this_threads && RunOfThisThread() != RunId()) {
      Blame(file, RunOfThisThread());
    } else {
      for (const std::atomic<RunId>& suspect : suspects) Blame(file, suspect);
    }
  } else {
    sleep(1);  // The thread that came first is still writing.
  }
  sigaction(number, &earlier_actions[number], nullptr);
  raise(number);
}

}  // namespace

CrashLog::Suspect::Suspect(RunId run) {
  for (std::atomic<RunId>& place : suspects) {
    if (RunId nobody{}; !place.compare_exchange_strong(nobody, run)) continue;
    place_ = &place;
    return;
  }
}

CrashLog::Suspect::~Suspect() {
  if (place_ != nullptr) *place_ = RunId();
}

CrashLog::CrashLog(const Catalog& catalog, std::filesystem::path file) : catalog_(catalog), file_(std::move(file)) {
  file_.native().copy(path.data(), path.size() - 1);
  struct sigaction action{};
  action.sa_sigaction = OnCrash;
  action.sa_flags = SA_SIGINFO;
  for (const int number : kCrashSignals) sigaction(number, &action, &earlier_actions[number]);
  thread_ = StartThread(std::bind_front(&CrashLog::ReportAll, this));
}

void CrashLog::ReportAll(const std::stop_token& stop) {
  const Result<std::string> blamed = ReadSmallFile(file_);
  if (!blamed) return;
  for (std::size_t end = blamed->size() / sizeof(RunId) * sizeof(RunId); end > 0; end -= sizeof(RunId)) {
    RunId run{};
    std::memcpy(&run, blamed->data() + end - sizeof run, sizeof run);
    while (!Report(run)) {
      if (!Sleep(kRetryInterval, stop)) return;
    }
    std::ignore = truncate(file_.c_str(), static_cast<off_t>(end - sizeof run));
  }
  unlink(file_.c_str());
}

Result<> CrashLog::Report(RunId run) {
  const StoredEntry before = TRY(catalog_.table.Read(run));
  if (before.revision == 0) return {};
  const StoredEntry after = TRY(catalog_.table.Update(before, [&](RunEntry& entry) -> Result<bool> {
    if (entry.stage != RunStage::kOpen || catalog_.census.IsInDoubt(entry)) return false;
    spdlog::warn("run {}: this node crashed while it was working for it", ToString(run));
    if (++entry.handovers < kMostCrashes) return true;
    entry.reason = fmt::format(
        "it keeps ending its leads: {} nodes have crashed or failed under it, of which {} crashed; report that, with "
        "the node's log",
        entry.handovers, ToString(catalog_.peers.self()));
    // The next lead keeps what it has shown, and runs none of its tasks. Earlier crashes may be reported meanwhile.
    entry.cancelled = true;
    if (entry.must_keep_progress()) return true;
    entry.EndWithoutResults(RunStatus::kAborted, entry.reason);
    entry.end_time = WallClock();
    return true;
  }));
  catalog_.TellLeadOf(after);
  if (before.entry.log) catalog_.peers.Tell(NodesOf(before.entry.log->replicas), ReviewRun{run});
  return {};
}

}  // namespace tine
