#pragma once

#include <atomic>
#include <filesystem>
#include <map>
#include <memory>
#include <string>
#include <thread>
#include <vector>

#include "base/fd.h"
#include "base/process.h"
#include "cluster/etcd/log_position.h"
#include "cluster/etcd/member_address.h"
#include "net/credentials.h"
#include "net/deadline.h"
#include "net/timeout_scale.h"

namespace tine::etcd {

inline constexpr const char* kDataFolder = "data";  // etcd's own part of a member's folder.

struct MemberOptions {
  std::vector<MemberAddress> members;
  std::size_t self = 0;     // Our position among them.
  std::string listen_host;  // An IP address.
  std::filesystem::path folder;
  Credentials credentials;
  std::uint64_t generation = 0;  // Of the configuration that lists `members`.
  int revocation_list = -1;      // A descriptor. etcd refuses the certificates that it lists. It only grows.
  TimeoutScale timeout_scale;

  const MemberAddress& own() const { return members[self]; }
};

// What etcd is told about its cluster. It heeds this only if it has no log yet.
struct Bootstrap {
  std::map<NodeId, std::string> peer_urls;
  std::string founding_token;  // Empty: they are running, and expect us.

  static Bootstrap Of(const std::vector<MemberAddress>& members);
};

std::string Url(const HostPort& address);

// etcd reserves 128 MB for its log, and will again when it starts. This gives back what is unused, unless it is
// running.
void ReleaseUnusedSpace(const std::filesystem::path& member_folder);

// The etcd program, as a child in our process group. It dies with the thread that starts it.
//
// It is also killed when our process wakes from a long pause. An etcd 3.4 that was leader when it was paused wakes to
// find that every lease has run out, and has the new leader revoke them. And it is killed if it leads but commits
// nothing: see stuck_leader.h.
class ServerProcess {
 public:
  // Fails if etcd is not installed or its ports are taken.
  static Result<ServerProcess> Prepare(const MemberOptions& options);

  // For the next Start.
  void SetMembers(std::vector<MemberAddress> members) { options_.members = std::move(members); }
  Result<> Start(const Bootstrap& bootstrap);
  bool started() const { return running_ != nullptr; }
  // It was started as the only member, and so with no time for a message in its elections.
  bool started_alone() const { return running_ && running_->alone; }
  // If it has ended, it is no longer started. Returns whether it ended by itself.
  bool Reap();
  // Whether that end came by SIGKILL, as for lack of memory, which says nothing against its log.
  bool was_killed() const { return was_killed_; }
  // It has answered a request, so it has opened its log for good.
  void NoteServing() { may_mend_log_ = false; }
  void Kill();
  // Ends it as a crash would, and leaves the rest to Reap. That does not count as ending by itself.
  void Interrupt();
  // From any thread. Ends it within a second, if that is before `until`, which does not count as ending by itself.
  void StandDown(Deadline until) { *stands_down_until_ = until; }
  Deadline stands_down_until() const { return *stands_down_until_; }

  // A log that cannot be looked at is not lost.
  bool HasLog() const;
  // Whether the log that etcd has just left is known to have all that it wrote there: it is the same file, and is sound
  // up to the very byte at which etcd would have gone on.
  bool HasLeftWholeLog() const;
  LogPosition ReadPosition() const;
  // See RaiseTermInLog. It is not started.
  Result<std::uint64_t> RaiseTerm(std::uint64_t by, std::uint64_t at_least);
  // Moves the log and the database aside, in place of those that were moved last time.
  Result<> SetLogAside() const;

  // Makes the log of a new cluster, with us as its one member and our database as its contents.
  Result<> PrepareRestoredLog(const std::string& founding_token) const;
  // Swaps that for the present log, in one step if the file system can.
  Result<> UseRestoredLog() const;

  // Whether its disk has room for what etcd reserves as it starts.
  bool HasRoom() const;
  // The last fatal error that etcd reported since the last Start, and where to read more.
  std::string LastComplaint() const;
  void TrimOutput();

 private:
  struct Running {
    Process process;
    bool alone = false;
    std::atomic<bool> was_stopped = false;
    std::jthread pause_watch;
    std::jthread space_keeper;
    std::jthread leader_watch;
    std::jthread doorkeeper;
  };

  ServerProcess(MemberOptions options, std::string program)
      : options_(std::move(options)), program_(std::move(program)) {}

  std::filesystem::path output_file() const { return options_.folder / "output"; }
  std::filesystem::path data_folder() const { return options_.folder / kDataFolder; }
  std::filesystem::path restored_folder() const { return options_.folder / "restored"; }
  std::filesystem::path discarded_folder() const { return options_.folder / "discarded"; }
  Result<> CheckPorts() const;
  void FollowLog();
  void ForgetLogFile();
  bool IsLogFileInPlace() const;
  std::vector<std::string> Arguments(const Bootstrap& bootstrap) const;

  MemberOptions options_;
  std::string program_;
  std::unique_ptr<Running> running_;
  // The newest file of the log when etcd was last seen running, and etcd's own descriptor of it, whose offset is shared
  // and outlasts etcd. So does its lock, so it is closed before etcd starts again.
  std::filesystem::path log_path_;
  Fd log_file_;
  bool may_mend_log_ = false;  // Then etcd closes it and locks it again, which a copy of its descriptor would prevent.
  std::uintmax_t earlier_output_bytes_ = 0;
  bool was_killed_ = false;
  std::shared_ptr<std::atomic<Deadline>> stands_down_until_ = std::make_shared<std::atomic<Deadline>>();
  std::shared_ptr<std::atomic<unsigned>> times_stuck_ = std::make_shared<std::atomic<unsigned>>();
};

}  // namespace tine::etcd
