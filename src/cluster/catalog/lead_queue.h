#pragma once

#include <chrono>
#include <map>
#include <optional>
#include <set>
#include <string>

#include "base/ids.h"

namespace tine {

// Decides when each of the runs that a node is to lead may start. The user with the fewest running goes first, and each
// user's runs start by priority, and then in the order of their submission.
//
// Somebody is probably waiting for a run that comes by itself rather than in a flood. So it gets a *head start*: it
// begins at once, whatever is queued, unless its user has one of higher priority waiting.
class LeadQueue {
 public:
  using Time = std::chrono::steady_clock::time_point;

  struct Limits {
    std::size_t running = 0;
    // More may run beyond that: runs that an earlier lead started, and those that outrank all that their user has
    // running.
    std::size_t reserve = 0;
    std::size_t head_starts = 0;  // And beyond those.
    std::size_t waiting_per_user = 0;
    std::uint64_t memory_bytes = UINT64_MAX;  // For all that run, unless only one needs any.

    std::size_t total() const { return running + reserve + head_starts; }
  };

  struct Place {
    std::string user;
    bool started_before = false;
    std::int32_t priority = 0;
    std::chrono::milliseconds submit_time{};
    std::uint64_t memory_bytes = 0;  // What it holds from its start, even while it waits for a slot.
  };

  struct Start {
    RunId run{};
    bool head_start = false;
  };

  explicit LeadQueue(Limits limits) : limits_(limits) {}

  // False if the run is refused, which one that was started before never is.
  [[nodiscard]] bool Add(RunId run, Place place, Time now);
  // A run to start now, if there is one.
  std::optional<Start> Next();
  // The run was added, and is waiting or running.
  void Remove(RunId run);

 private:
  using Turn = std::tuple<bool, std::int64_t, std::chrono::milliseconds, RunId>;
  struct User {
    std::set<Turn> waiting;
    std::multiset<std::int32_t> running;  // Their priorities.
  };

  static Turn TurnOf(RunId run, const Place& place) {
    return {!place.started_before, -std::int64_t{place.priority}, place.submit_time, run};
  }
  bool CameAlone(Time now);
  bool Fits(const Place& place) const;
  bool MayStart(const User& user) const;
  RunId Take(RunId run);

  const Limits limits_;
  std::map<RunId, Place> places_;
  std::map<std::string, User> users_;
  std::size_t running_ = 0;
  std::uint64_t reserved_bytes_ = 0;
  std::set<RunId> head_starts_;  // Waiting.
  Time calm_from_{};             // Each arrival puts it off.
};

}  // namespace tine
