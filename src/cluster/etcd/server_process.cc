#include "cluster/etcd/server_process.h"

#include <fcntl.h>
#include <fmt/ranges.h>
#include <poll.h>
#include <spdlog/spdlog.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <charconv>
#include <fstream>
#include <sstream>
#include <thread>

#include "base/small_file.h"
#include "base/threads.h"
#include "cluster/etcd/gateway_json.h"
#include "cluster/etcd/installed_etcd.h"
#include "cluster/etcd/pause.h"
#include "cluster/etcd/prefix_watch.h"
#include "cluster/etcd/space.h"
#include "cluster/etcd/spare_room.h"
#include "cluster/etcd/strangers.h"
#include "cluster/etcd/stuck_leader.h"
#include "net/deadline.h"
#include "net/socket.h"

namespace tine::etcd {
namespace {

namespace fs = std::filesystem;
using std::chrono::milliseconds;

constexpr milliseconds kLongPause{2500};  // Less than is ever left of a lease that is being renewed.
constexpr milliseconds kPauseCheckInterval{500};
constexpr milliseconds kTimerSlack{2};
constexpr const char* kLogFolder = "member/wal";
constexpr off_t kLogFileBytes = 64'000'000;
constexpr std::uintmax_t kReservedBytes = 2 * kLogFileBytes;
constexpr std::uintmax_t kMaxOutputBytes = 4 << 20;
// The etcd of a node that was just killed may hold the ports a moment longer.
constexpr milliseconds kWaitForPorts{1000};
// With a leader that commits nothing. It doubles each time, up to a limit, in case all disks are slow.
constexpr milliseconds kPatienceWithLeader{2500};
constexpr unsigned kMostDoublings = 3;
constexpr std::chrono::seconds kTimeToElect{5};

// Returns why etcd must end; or nothing, if this is stopped first.
std::optional<std::string_view> AwaitReasonToEnd(const std::atomic<Deadline>& stands_down_until,
                                                 const std::stop_token& stop) {
  for (Deadline due = After(kPauseCheckInterval); PauseUntil(due, stop); due += kPauseCheckInterval) {
    if (Passed(due + kLongPause)) return "this node was paused";
    if (!Passed(stands_down_until)) return "this node's member holds the others back";
  }
  return std::nullopt;
}

// After each request, Go's runtime naps for 20 microseconds some fifty times. Each nap interrupts a task.
Result<Process> StartWithCoarseTimers(const Command& command) {
  prctl(PR_SET_TIMERSLACK, std::chrono::nanoseconds(kTimerSlack).count());  // It is inherited.
  Result<Process> process = Process::Start(command);
  prctl(PR_SET_TIMERSLACK, 0L);
  return process;
}

// For our child. It is left to be reaped.
bool HasEndedBySigkill(const Process& process) {
  siginfo_t end{};
  return waitid(P_PIDFD, process.handle().get(), &end, WEXITED | WNOHANG | WNOWAIT) == 0 && end.si_code == CLD_KILLED &&
         end.si_status == SIGKILL;
}

// A copy of the descriptor through which `process` writes to `file`. None if it has yet to open that, or the host
// forbids this.
Fd BorrowWriter(const Process& process, const fs::path& file) {
  std::error_code error;
  for (fs::directory_iterator entry(fmt::format("/proc/{}/fd", process.pid()), error); entry != end(entry);
       entry.increment(error)) {
    if (std::error_code gone; !fs::equivalent(entry->path(), file, gone)) continue;
    const std::string name = entry->path().filename();
    int number = -1;
    std::from_chars(name.data(), name.data() + name.size(), number);
    Fd copy(static_cast<int>(syscall(SYS_pidfd_getfd, process.handle().get(), number, 0)));
    if (copy && (fcntl(copy.get(), F_GETFL) & O_ACCMODE) != O_RDONLY) return copy;
  }
  return {};
}

off_t SizeOf(int descriptor) {
  struct stat status{};
  return fstat(descriptor, &status) == 0 ? status.st_size : 0;
}

SpareRoom SpareRoomIn(const fs::path& member_folder) {
  return {member_folder / kDataFolder / "member/snap/db", member_folder / "ballast",
          member_folder / kDataFolder / kLogFolder, member_folder / "next-log"};
}

std::string InitialCluster(const Bootstrap& bootstrap) {
  std::vector<std::string> peers;
  peers.reserve(bootstrap.peer_urls.size());
  for (const auto& [node, url] : bootstrap.peer_urls) peers.push_back(ToString(node) + "=" + url);
  return fmt::format("{}", fmt::join(peers, ","));
}

}  // namespace

Bootstrap Bootstrap::Of(const std::vector<MemberAddress>& members) {
  Bootstrap bootstrap;
  for (const MemberAddress& member : members) bootstrap.peer_urls[member.node] = Url(member.peer);
  return bootstrap;
}

std::string Url(const HostPort& address) { return "https://" + address.ToString(); }

void ReleaseUnusedSpace(const fs::path& member_folder) {
  SpareRoomIn(member_folder).Release();
  std::error_code error;
  for (fs::directory_iterator entry(member_folder / kDataFolder / kLogFolder, error); entry != end(entry);
       entry.increment(error)) {
    const Result<Fd> file = Fd::Open(entry->path(), O_WRONLY);
    const struct flock whole = {.l_type = F_WRLCK};  // etcd locks the files that it uses.
    if (!file || fcntl(file->get(), F_OFD_SETLK, &whole) != 0) continue;
    const off_t size = lseek(file->get(), 0, SEEK_END);
    const off_t hole = lseek(file->get(), 0, SEEK_HOLE);
    const bool nothing_follows = lseek(file->get(), hole, SEEK_DATA) < 0 && errno == ENXIO;
    if (hole >= 0 && nothing_follows)
      fallocate(file->get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE, hole, size - hole);
  }
}

Result<ServerProcess> ServerProcess::Prepare(const MemberOptions& options) {
  ServerProcess server(options, TRY(FindProgram("etcd", "etcd-server")));
  if (const Result<> fit = CheckVersion(server.program_); !fit) {
    return Fail(fit.error().kind, "{}; {}", fit.error().message, kIfOtherVersion);
  }
  for (const Deadline deadline = After(kWaitForPorts); !server.CheckPorts() && !Passed(deadline);) {
    std::this_thread::sleep_for(kWaitForPorts / 20);
  }
  TRY(server.CheckPorts());
  TRY(MakeSyncedFolder(options.folder));
  return server;
}

Result<> ServerProcess::Start(const Bootstrap& bootstrap) {
  ForgetLogFile();
  TRY(CheckPorts());
  may_mend_log_ = !FindEndOfWholeLog(data_folder() / kLogFolder);
  std::error_code absent;
  const std::uintmax_t output_bytes = fs::file_size(output_file(), absent);
  earlier_output_bytes_ = absent ? 0 : output_bytes;
  const off_t revoked_bytes = SizeOf(options_.revocation_list);
  SpareRoomIn(options_.folder).ReleaseNextLog();
  running_ =
      std::make_unique<Running>(TRY(StartWithCoarseTimers({.arguments = Arguments(bootstrap),
                                                           .environment = std::vector<std::string>{"GOMAXPROCS=4"},
                                                           .log = output_file(),
                                                           .die_with_thread = true,
                                                           .third = options_.revocation_list})));
  running_->alone = options_.members.size() == 1;
  running_->pause_watch = StartThread([&running = *running_, until = stands_down_until_](const std::stop_token& stop) {
    const std::optional<std::string_view> why = AwaitReasonToEnd(*until, stop);
    if (!why) return;
    running.was_stopped = true;
    running.process.Kill();
    spdlog::info("{}; restarting its etcd", *why);
  });
  running_->space_keeper = StartThread([own = options_.own(), credentials = options_.credentials](
                                           const std::stop_token& stop) { KeepSpace(stop, own, credentials); });
  running_->leader_watch = StartThread([options = options_, until = stands_down_until_,
                                        times = times_stuck_](const std::stop_token& stop) {
    const milliseconds patience = kPatienceWithLeader * (1U << std::min(times->load(), kMostDoublings));
    if (!AwaitStuckLeader(options, patience, stop)) return;
    spdlog::warn("etcd's member leads but commits nothing, so it stands down; check whether large packets get through");
    ++*times;
    *until = After(kTimeToElect);
  });
  running_->doorkeeper = StartThread([&running = *running_, own = options_.own(), list = options_.revocation_list,
                                      revoked_bytes](const std::stop_token& stop) {
    off_t seen = revoked_bytes;
    TurnStrangersAway(stop, running.process, own, [&] {
      const off_t now = SizeOf(list);
      return std::exchange(seen, now) < now;
    });
  });
  return {};
}

void ServerProcess::FollowLog() {
  const std::vector<fs::path> files = ListLogFiles(data_folder() / kLogFolder);
  if (may_mend_log_ || files.empty() || files.back() == log_path_ || !IsLogFileInPlace()) return;
  Fd newest = BorrowWriter(running_->process, files.back());
  if (!newest) return;
  log_path_ = files.back();
  log_file_ = std::move(newest);
}

bool ServerProcess::IsLogFileInPlace() const {
  struct stat held{};
  struct stat named{};
  return log_path_.empty() || (fstat(log_file_.get(), &held) == 0 && stat(log_path_.c_str(), &named) == 0 &&
                               held.st_dev == named.st_dev && held.st_ino == named.st_ino);
}

bool ServerProcess::HasLeftWholeLog() const {
  if (log_path_.empty()) return !HasLog();
  if (!IsLogFileInPlace()) return false;
  // After a full file there may have been another, which this process never saw.
  const off_t written = lseek(log_file_.get(), 0, SEEK_CUR);
  return written >= 0 && written < kLogFileBytes && FindEndOfWholeLog(data_folder() / kLogFolder) == written;
}

bool ServerProcess::Reap() {
  if (!running_) return false;
  FollowLog();
  pollfd ended{.fd = running_->process.handle().get(), .events = POLLIN};
  if (poll(&ended, 1, 0) <= 0) {
    SpareRoomIn(options_.folder).Keep();
    return false;
  }
  was_killed_ = HasEndedBySigkill(running_->process);
  if (!was_killed_) SpareRoomIn(options_.folder).GiveWay();
  return running_->process.ended() && !std::exchange(running_, nullptr)->was_stopped;
}

// Not SIGTERM, on which etcd spends seconds handing over its leadership. Its log is always synced.
void ServerProcess::Kill() {
  if (!running_) return;
  running_->process.Kill();
  running_->process.AwaitSuccess();
  running_.reset();
  ForgetLogFile();
}

void ServerProcess::Interrupt() {
  running_->was_stopped = true;
  running_->process.Kill();
}

void ServerProcess::ForgetLogFile() {
  log_path_.clear();
  log_file_ = Fd();
}

bool ServerProcess::HasLog() const {
  return access((data_folder() / kLogFolder).c_str(), F_OK) == 0 || (errno != ENOENT && errno != ENOTDIR);
}

LogPosition ServerProcess::ReadPosition() const { return ReadLogPosition(data_folder() / kLogFolder); }

Result<std::uint64_t> ServerProcess::RaiseTerm(std::uint64_t by, std::uint64_t at_least) {
  ForgetLogFile();
  return RaiseTermInLog(data_folder() / kLogFolder, by, at_least);
}

Result<> ServerProcess::SetLogAside() const {
  std::error_code error;
  if (!fs::exists(data_folder(), error)) return {};
  ReleaseUnusedSpace(options_.folder);  // On a full disk, the next log has no other room.
  fs::remove_all(discarded_folder(), error);
  fs::rename(data_folder(), discarded_folder(), error);
  if (error) return Fail(ErrorKind::kUnavailable, "cannot clear {}: {}", options_.folder.string(), error.message());
  return SyncFolder(options_.folder);
}

// Not etcd's --force-new-cluster, which can cut entries from the log that the database has applied. Members that join
// later then replay the log, and end up with other contents than ours.
Result<> ServerProcess::PrepareRestoredLog(const std::string& founding_token) const {
  std::error_code ignored;
  fs::remove_all(restored_folder(), ignored);
  if (!HasRoom()) ReleaseUnusedSpace(options_.folder);
  const MemberAddress& own = options_.own();
  const Process restore = TRY(Process::Start(
      {.arguments = {TRY(FindProgram("etcdctl", "etcd-client")), "snapshot", "restore",
                     data_folder() / "member/snap/db", "--skip-hash-check", "--data-dir", restored_folder(), "--name",
                     ToString(own.node), "--initial-advertise-peer-urls", Url(own.peer), "--initial-cluster",
                     InitialCluster(Bootstrap::Of({own})), "--initial-cluster-token", founding_token},
       .environment = std::vector<std::string>(),
       .log = output_file(),
       .die_with_thread = true}));
  if (restore.AwaitSuccess()) return SyncFolder(restored_folder() / "member/snap");
  return Fail(ErrorKind::kUnavailable, "cannot restore etcd; see {}", output_file().string());
}

Result<> ServerProcess::UseRestoredLog() const {
  if (renameat2(AT_FDCWD, restored_folder().c_str(), AT_FDCWD, data_folder().c_str(), RENAME_EXCHANGE) != 0) {
    const std::string failure = "cannot replace " + data_folder().string();
    if (errno != EINVAL) return FailWithErrno(failure);
    // As on NFS. A crash between these two leaves a member with no log, as an emptied disk does.
    TRY(SetLogAside());
    if (rename(restored_folder().c_str(), data_folder().c_str()) != 0) return FailWithErrno(failure);
    return SyncFolder(options_.folder);
  }
  std::error_code ignored;
  fs::remove_all(discarded_folder(), ignored);
  fs::rename(restored_folder(), discarded_folder(), ignored);
  return SyncFolder(options_.folder);
}

bool ServerProcess::HasRoom() const {
  std::error_code unknown;
  return fs::space(options_.folder, unknown).available >= kReservedBytes;
}

std::string ServerProcess::LastComplaint() const {
  std::string complaint;
  std::ifstream output(output_file());
  output.seekg(static_cast<std::streamoff>(earlier_output_bytes_));
  for (std::string line; std::getline(output, line);) {
    if (!line.contains(R"("level":"fatal")") && !line.contains(R"("level":"panic")")) continue;
    const Json entry = Json::parse(line, nullptr, /*allow_exceptions=*/false);
    if (!entry.is_object()) continue;  // A full disk cuts lines short.
    const std::string error = TextField(entry, "error");
    complaint = TextField(entry, "msg") + (error.empty() ? "; " : " (" + error + "); ");
  }
  return complaint + "see " + output_file().string();
}

void ServerProcess::TrimOutput() {
  std::error_code error;
  if (fs::file_size(output_file(), error) <= kMaxOutputBytes) return;
  fs::resize_file(output_file(), 0, error);
  earlier_output_bytes_ = 0;
}

Result<> ServerProcess::CheckPorts() const {
  TRY(ListenOn({options_.listen_host, options_.own().client.port}));
  TRY(ListenOn({options_.listen_host, options_.own().peer.port}));
  return {};
}

std::vector<std::string> ServerProcess::Arguments(const Bootstrap& bootstrap) const {
  std::vector<std::string> arguments = {program_};
  const auto flag = [&](std::string_view name, const auto& value) {
    arguments.push_back(fmt::format("--{}={}", name, value));
  };
  const MemberAddress& own = options_.own();
  flag("name", ToString(own.node));
  flag("data-dir", data_folder().string());
  flag("listen-client-urls", Url({options_.listen_host, own.client.port}));
  flag("listen-peer-urls", Url({options_.listen_host, own.peer.port}));
  flag("advertise-client-urls", Url(own.client));
  flag("initial-advertise-peer-urls", Url(own.peer));

  flag("initial-cluster", InitialCluster(bootstrap));
  flag("initial-cluster-state", bootstrap.founding_token.empty() ? "existing" : "new");
  flag("initial-cluster-token", bootstrap.founding_token);
  flag("strict-reconfig-check", false);  // It would let no learner in while any other member is down.

  const fs::path& credentials = options_.credentials.folder();
  for (const std::string side : {"", "peer-"}) {
    flag(side + "cert-file", (credentials / Credentials::kIdentityFile).string());
    flag(side + "key-file", (credentials / Credentials::kIdentityFile).string());
    flag(side + "trusted-ca-file", (credentials / Credentials::kNodeAuthorityFile).string());
    flag(side + "client-cert-auth", true);
  }
  if (options_.revocation_list >= 0) {
    for (const char* name : {"client-crl-file", "peer-crl-file"}) flag(name, "/proc/self/fd/3");
  }
  // A host need not connect from the address at which it listens.
  flag("experimental-peer-skip-client-san-verification", true);

  // A member that is alone cannot lose an election, so it need not wait for one.
  const int heartbeat_ms = options_.members.size() == 1 ? 10 : 100;
  flag("heartbeat-interval", heartbeat_ms);
  flag("election-timeout", 10 * heartbeat_ms);
  flag("pre-vote", true);

  flag("max-txn-ops", Transaction::kMaxOperations);
  flag("experimental-watch-progress-notify-interval", fmt::format("{}s", kWatchProgressInterval.count()));
  flag("quota-backend-bytes", kQuotaBytes);
  flag("auto-compaction-mode", "revision");
  flag("auto-compaction-retention", 10'000);
  flag("snapshot-count", 10'000);
  flag("max-wals", 2);
  flag("logger", "zap");
  flag("log-level", "warn");
  flag("log-outputs", "stderr");
  return arguments;
}

}  // namespace tine::etcd
