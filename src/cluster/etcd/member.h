#pragma once

#include <atomic>
#include <condition_variable>
#include <memory>
#include <mutex>
#include <thread>

#include "cluster/etcd/member_state.h"
#include "cluster/etcd/server_process.h"
#include "net/deadline.h"
#include "net/transport.h"

namespace tine::etcd {

class Seat;

// Runs this node's member of etcd, and restarts it if it ends. It founds etcd if no member has a log. If our log is
// missing, old or broken, it rejoins as a learner, which does not vote until it has caught up. See charter.h. After a
// restart it runs only once that is proved harmless. See restart_rule.h. This is the driver: the thread, the
// disk, the process and the pace of its tries. What may be done is for MemberState to say.
class Member {
 public:
  // It sends on the transport's Channel::kEtcd. Fails if etcd is not installed, or its ports or its folder cannot be
  // had.
  static Result<std::unique_ptr<Member>> Open(const MemberOptions& options, Transport& transport);
  ~Member();

  void Start();
  // Kills etcd.
  void Stop();

  // For what comes in on Channel::kEtcd.
  void OnMessage(NodeId from, const Bytes& message);
  // A client has seen it contradict another member. If most members differ from it, it is rebuilt from them.
  void AuditSoon() { doubted_ = true; }
  // For each new configuration. A seat may have gone to another node, or the last have been added or dropped. Ours is
  // as it was.
  void Reseat(std::vector<MemberAddress> members, std::uint64_t generation);
  // The nodes that are being drained.
  void SetLeaving(std::vector<NodeId> nodes);

  // Whether it was part of a quorum at a recent check, and no dropped seat still counts. It checks every second, unless
  // it waits for a slow disk.
  bool voting() const { return voting_ && !evicting_ && !Passed(vote_stale_at_); }
  // What keeps it from running, if that is a fault of this node which will not pass by itself; else empty.
  std::string trouble() const;

  using Wait = MemberState::Wait;
  Wait wait() const;
  // How many seats do not count towards etcd's quorum: they have not been taken since it was started over, or their
  // nodes are leaving, and have been evicted early or still vote.
  std::size_t vacant_seats() const { return vacant_seats_; }

  // Rises before this member's report can help to clear another, if those that have not voted since they restarted are
  // a quorum.
  std::uint64_t lost_quorums() const { return lost_quorums_; }

  Allegiance allegiance() const;
  // Empty unless it votes, and has taken up the latest seats.
  Votes OtherVotes() const;

  // For the administrator, who goes on without proof that nothing is forgotten. See survivor.h.
  Result<Candidate> Describe() const;
  // Starts etcd over from this member's log, or empty if it has none, and the others then rejoin. Returns this node.
  // With `needs_log` it never starts empty: it may have given up its log since it was chosen, in favour of another's.
  Result<NodeId> Recover(bool needs_log = false);

 private:
  struct Order {
    std::string_view why;
    bool needs_log = false;
  };

  Member(MemberOptions options, Transport& transport, ServerProcess server, Charter charter);

  void Run(const std::stop_token& stop);
  void TakeNewSeats(const std::stop_token& stop);
  // Its thread is stuck, as on a disk that hangs. Then what it last knew is not to be passed off as news.
  bool is_stalled() const;
  void Report();
  bool EndAnyElection();
  bool RaiseFence(LogReport& report, std::uint64_t highest);
  Result<> Step();
  bool ListenAwake();
  bool IsSuperseded() const;
  bool SeekClearance();
  void MakeWayIfStuck();
  void RestartIfLeftOut();
  void StartOverIfNothingElseCan();
  void SetCleared(bool cleared);
  Result<> Forget(std::string_view why);
  bool MayRejoin(const Council& council) const;
  Result<> Rejoin();
  Result<> KeepRunning();
  void NoteFailure();
  Result<> Attend();
  void TendVacancies();
  Result<> NoteVoters(const std::vector<MemberAddress>& staying);
  Floor FewestVotersToLeave() const;
  Result<> Audit();
  Result<> Restamp(Charter::Phase phase);
  Result<> Restore(std::string_view why);
  Result<> StartEmpty(std::uint64_t now_us);

  Result<> Adopt(const Charter& charter);
  void SetTrouble(std::string trouble);
  void StandDownIfLaggingLocked();
  void Announce(bool ask);
  Bytes AnnouncementLocked(const Charter& charter, bool ask) const;
  Result<> CheckMayRecoverLocked(bool needs_log) const;
  Council council() const;

  Transport& transport_;
  std::atomic<bool> voting_ = false;
  std::atomic<Deadline> vote_stale_at_;
  std::atomic<bool> evicting_ = false;
  std::atomic<Deadline> stalled_at_ = Deadline::max();
  std::atomic<Deadline> turned_away_until_;
  std::atomic<bool> doubted_ = false;
  std::atomic<std::size_t> vacant_seats_ = 0;
  std::atomic<std::uint64_t> lost_quorums_ = 0;

  // The thread's own.
  ServerProcess server_;
  std::stop_token stop_;
  std::unique_ptr<Seat> seat_;
  Deadline next_start_;
  Deadline next_try_of_log_;
  Result<> forgotten_;  // How the last try to give up the log went.
  Deadline next_forgetting_;
  Deadline next_starting_over_;
  Deadline next_stamp_;
  Deadline next_audit_;
  Deadline earliest_audit_;
  std::optional<Bootstrap> joining_;       // While it is a learner that has not yet made its log.
  std::optional<Deadline> promotion_due_;  // While it is a learner.
  unsigned rejoinings_ = 0;                // Since it last voted.
  unsigned turns_ = 0;                     // Likewise, how often it has made way.
  unsigned failures_ = 0;                  // How often etcd has ended since it last voted.
  unsigned failures_with_log_ = 0;         // Of those, with its present log and room on its disk.
  unsigned times_left_out_ = 0;            // How often RestartIfLeftOut has acted since it last voted.
  unsigned elections_ended_ = 0;           // Likewise, EndAnyElection.
  Deadline last_election_ended_;
  bool withholds_report_ = false;
  Deadline::duration left_out_for_{};
  std::optional<Deadline> last_left_out_;
  Revision revision_ = 0;

  mutable std::mutex mutex_;
  std::condition_variable_any news_;
  // Only the thread changes the options, and the state's charter and report. So it needs no lock to read those.
  MemberOptions options_;
  MemberState state_;
  std::optional<Order> restore_ordered_;
  Deadline starting_over_until_;
  std::optional<std::vector<MemberAddress>> new_seats_;
  std::uint64_t new_generation_ = 0;
  std::string trouble_;
  std::jthread thread_;
};

}  // namespace tine::etcd
