#pragma once

#include <chrono>
#include <cstdint>
#include <map>
#include <optional>

#include "net/deadline.h"

namespace tine::etcd {

// Whether the etcd that answers is the one that answered before, or may have been stopped and restored meanwhile.
// No connection outlives that, so an answer on an old one is proof. An answer on a new one is taken on trust only if it
// comes soon after the last, and no connection has been closed or refused. But a proxy's connections outlive anything,
// so Raft's own numbers must agree too. Plain data, with no lock.
class Continuity {
 public:
  // Longer than an election. In less, nobody backs etcd up, loses three nodes and restores it, all without a sign.
  static constexpr std::chrono::seconds kLongestSilence{10};

  // A connection was closed or refused, rather than silent.
  void OnClosed(Deadline now) { closed_at_ = now; }
  // A call that `began` then was answered, on a connection that was `opened` then.
  void OnAnswer(Deadline opened, Deadline began, Deadline now);

  // Whether a connection that was `opened` then is known to reach the same etcd, if it answers.
  bool Knows(Deadline opened) const { return opened <= known_until_; }
  // Whether an answer on it would be a break.
  bool Doubts(Deadline opened, Deadline now) const {
    return !Knows(opened) && (closed_at_ || stranger_at_ || now > known_until_ + kLongestSilence);
  }

  // Before OnAnswer, with the term that the answer names. A new one is an election, or else a restart from old files.
  // It is taken for an election only if this node was in touch meanwhile, with several members and through no proxy.
  void OnTerm(std::uint64_t term, bool would_see_restart, Deadline now);

  // The highest since the last break; 0 if there has been none.
  std::uint64_t term() const { return term_; }

  // What a member says of itself.
  struct Progress {
    std::uint64_t member = 0;
    std::int64_t revision = 0;
    std::int64_t applied = 0;  // Indexes in its log.
    std::int64_t committed = 0;
  };
  // A snapshot is restored with its revision, but under a log that starts again. So the index falls; and if other users
  // have made up for that, it still leads the revision by less than it did, since no entry raises that by more than 1.
  void OnProgress(const Progress& progress, Deadline began, Deadline now);

  // The caller has other evidence.
  void OnBreak() { ++breaks_; }

  // Rises whenever an answer so far may have come from another etcd than those before it.
  std::uint64_t CountBreaks();

 private:
  struct Seen {
    Progress progress;
    Deadline at;
    std::int64_t least_lead = INT64_MIN;  // Of the index over the revision.
  };

  std::uint64_t breaks_ = 0;
  std::uint64_t term_ = 0;  // The highest since the last break.
  std::map<std::uint64_t, Seen> seen_;
  Deadline known_until_;  // Connections that were opened by then reach the etcd that we know.
  std::optional<Deadline> closed_at_;
  std::optional<Deadline> stranger_at_;  // The latest answer that could not be trusted.
};

}  // namespace tine::etcd
