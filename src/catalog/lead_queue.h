#pragma once

#include <chrono>
#include <map>
#include <optional>
#include <set>
#include <string>

#include "base/ids.h"

namespace tine {

// Decides when each of the runs that a node is to lead may start. The user with the fewest running goes first, and each
// user's runs start in the order of their submission.
class LeadQueue {
 public:
  struct Limits {
    std::size_t running = 0;
    // More may run beyond that, for a user who has none running and for runs that an earlier lead started.
    std::size_t reserve = 0;
    std::size_t waiting_per_user = 0;
  };

  struct Place {
    std::string user;
    bool started_before = false;
    std::chrono::milliseconds submit_time{};
  };

  explicit LeadQueue(Limits limits) : limits_(limits) {}

  // False if the run is refused, which one that was started before never is.
  [[nodiscard]] bool Add(RunId run, Place place);
  // A run to start now, if there is one.
  std::optional<RunId> Next();
  // The run was added, and is waiting or running.
  void Remove(RunId run);

 private:
  using Turn = std::tuple<bool, std::chrono::milliseconds, RunId>;
  struct User {
    std::set<Turn> waiting;
    std::size_t running = 0;
  };

  static Turn TurnOf(RunId run, const Place& place) { return {!place.started_before, place.submit_time, run}; }

  const Limits limits_;
  std::map<RunId, Place> places_;
  std::map<std::string, User> users_;
  std::size_t running_ = 0;
};

}  // namespace tine
