#pragma once

#include <string>

#include "cluster/etcd/allegiance.h"
#include "cluster/etcd/announcement.h"
#include "cluster/etcd/eviction.h"
#include "cluster/etcd/member_address.h"
#include "cluster/etcd/survivor.h"
#include "cluster/etcd/votes.h"
#include "net/deadline.h"

namespace tine::etcd {

// What a member knows of itself and has heard of the others, and all that follows from that: whether it may run, rejoin
// or start over, and what it tells them. Member drives it. No I/O, threads, clocks or randomness; not thread-safe.
class MemberState {
 public:
  static constexpr std::chrono::milliseconds kBeat{1000};
  // A member that is silent for this long is named as missing, if there has been no quorum for as long.
  static constexpr std::chrono::milliseconds kMissedAfter{4000};
  static constexpr std::chrono::seconds kLongWithoutQuorum{20};
  static constexpr std::size_t kSeatsWithoutWitnesses = 5;

  struct Wait {
    std::string reason;          // For whom etcd is waiting, and what to do. Empty if it is not, or only for a moment.
    bool needs_recover = false;  // Nobody is left to wait for.
  };
  // What becomes of the seats of the nodes that are leaving.
  struct Departures {
    std::vector<MemberAddress> staying;  // All but those that are leaving, and do not vote or are about to.
    std::size_t leaving_voters = 0;
    bool may_have_just_died = false;  // One of those.
  };

  MemberState(std::vector<MemberAddress> members, std::size_t self, Charter charter, Life life, Deadline now);

  // Our own is as it was.
  void SetSeats(std::vector<MemberAddress> members);
  void SetLeaving(std::vector<NodeId> nodes, Deadline now);
  // Once it is on the disk.
  void SetCharter(const Charter& next);
  void OnCleared(Deadline now);
  // It is not cleared any more. Others may have been cleared, or not, because of our last report, so all report again.
  void OnNewLife(Life life);
  // Our member has voted, in the etcd that has this id.
  void OnVoted(std::uint64_t cluster);
  // After each of the driver's steps.
  void OnStep(bool voting, Deadline now);
  // `message` is its encoding. False if it is ignored.
  bool Hear(NodeId from, const Announcement& announcement, const Bytes& message, Deadline now);

  [[nodiscard]] bool IsReportDue() const;
  // Whether reports now do without a member. Only one that is not cleared makes such a report, with a fence.
  [[nodiscard]] bool is_doing_without_one() const { return absent_.has_value(); }
  // The highest fence that any member has raised in this round. 0 if none has.
  [[nodiscard]] std::uint64_t HighestFence() const;
  // The log is read between these two. The first may begin a new life. `is_failing`: our etcd keeps ending.
  [[nodiscard]] LogReport BeginReport(Deadline now);
  void EndReport(LogReport report, bool is_failing, Deadline now);
  // Whether some log may be cleared by reports alone, though the members whose disks may be old are a quorum.
  [[nodiscard]] bool MayReportsRevivePast(Deadline now) const;

  [[nodiscard]] Announcement Announce(const Charter& charter, bool voting, bool ask, Deadline now) const;
  // The latest messages of those members, as far as they are fit to be passed on.
  [[nodiscard]] std::vector<Bytes> MessagesOf(const std::vector<NodeId>& nodes, Deadline now) const;

  [[nodiscard]] Council council(Deadline now) const;
  // By the second proof of restart_rule.h. `has_been_changed`: the cluster's configuration, since it was made.
  [[nodiscard]] bool IsCleared(bool has_been_changed, Deadline now) const;
  // By an etcd that started over without hearing of our founders. For a member that does not vote. That etcd gives way
  // to ours instead if it hears most of ours vote, so the two never give way to each other.
  [[nodiscard]] bool IsSuperseded(Deadline now) const;
  // Whether it has run without a quorum for longer than its turn, and keeps another out.
  [[nodiscard]] bool ShouldMakeWay(unsigned turns_taken, Deadline now) const;
  // Whether etcd can only start over, and from this member's log.
  [[nodiscard]] bool IsToStartOver(Deadline now) const;
  [[nodiscard]] Result<> CheckMayRecover(bool voting, bool needs_log, Deadline now) const;
  [[nodiscard]] bool IsHeardToVote(const Lineage& lineage, Deadline now) const;
  [[nodiscard]] Departures FindDepartures(Deadline now) const;
  [[nodiscard]] Floor FewestVotersToLeave(Deadline now) const;

  // For a member that does not vote.
  [[nodiscard]] Wait Explain(Deadline now) const;
  [[nodiscard]] Candidate Describe(bool voting, Deadline now) const;
  [[nodiscard]] Allegiance allegiance() const;
  // How the other seats stand.
  [[nodiscard]] Votes OtherVotes(Deadline now) const;
  [[nodiscard]] std::size_t CountOtherVoters(Deadline now) const;
  // Of the others, by their last reports.
  [[nodiscard]] std::size_t CountCleared() const;
  // Whether one that has been heard has since been silent for long, and is not done without.
  [[nodiscard]] bool IsAnyMissed(Deadline now) const;

  [[nodiscard]] const Charter& charter() const { return charter_; }
  [[nodiscard]] const LogReport& report() const { return report_; }
  [[nodiscard]] Deadline last_hopeful() const { return last_hopeful_; }

 private:
  struct Heard {
    Charter charter;
    LogReport report;
    Life life{};
    bool voting = false;
    Deadline at;
    Deadline hopeful_at;  // When it last voted, or was a learner that runs.
    Bytes message;        // As its author sent it to us. Empty if another passed it on.

    [[nodiscard]] bool IsMissed(Deadline now) const { return now >= at + kMissedAfter; }
    [[nodiscard]] bool IsVoter(Deadline now) const { return voting && !IsMissed(now); }
    [[nodiscard]] bool IsDirectAndFresh(Deadline now) const { return !message.empty() && now < at + 2 * kBeat; }
  };

  [[nodiscard]] std::size_t CountHeard(const auto& test) const;
  [[nodiscard]] std::optional<std::size_t> FindAbsentSeat(Deadline now) const;
  [[nodiscard]] std::vector<Life> Lives() const;
  // All are empty if ours is out of date.
  [[nodiscard]] std::vector<LogReport> Reports() const;
  [[nodiscard]] bool MustStartOver() const;
  [[nodiscard]] bool HearsOnlyLaterHistoryVote(Deadline now) const;

  std::vector<MemberAddress> members_;
  std::size_t self_;
  Charter charter_;  // As on the disk.
  Life life_;
  LogReport report_;
  Deadline last_quorum_;   // When it last knew of one, or else started.
  Deadline last_hopeful_;  // When it last voted, or started, or was cleared to run.
  Deadline last_step_;
  Deadline::duration outvoted_for_{};  // For how long, awake, it has heard only a later history vote.
  std::vector<NodeId> leaving_;
  Deadline leaving_set_at_;
  std::vector<std::optional<Heard>> heard_;  // By seat.
  std::optional<std::size_t> absent_;        // The seat that reports do without.
  Allegiance allegiance_;                    // But for `has_log`.
};

}  // namespace tine::etcd
