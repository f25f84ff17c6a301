#pragma once

#include <chrono>
#include <cstdint>
#include <optional>

#include "net/deadline.h"

namespace tine::etcd {

// Whether the etcd that answers is the one that answered before, or may have been stopped and restored meanwhile.
// No connection outlives that, so an answer on an old one is proof. An answer on a new one is taken on trust only if it
// comes soon after the last, and no connection has been closed or refused. Plain data, with no lock.
class Continuity {
 public:
  // Longer than an election. In less, nobody backs etcd up, loses three nodes and restores it, all without a sign.
  static constexpr std::chrono::seconds kLongestSilence{10};

  // A connection was closed or refused, rather than silent.
  void OnClosed(Deadline now) { closed_at_ = now; }
  // A call that `began` then was answered, on a connection that was `opened` then.
  void OnAnswer(Deadline opened, Deadline began, Deadline now);

  // Rises whenever an answer so far may have come from another etcd than those before it.
  std::uint64_t CountBreaks();

 private:
  std::uint64_t breaks_ = 0;
  Deadline known_until_;  // Connections that were opened by then reach the etcd that we know.
  std::optional<Deadline> closed_at_;
  std::optional<Deadline> stranger_at_;  // The latest answer that could not be trusted.
};

}  // namespace tine::etcd
