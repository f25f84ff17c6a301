#pragma once

#include <chrono>
#include <functional>
#include <stop_token>

#include "cluster/node/catalog.h"

namespace tine {

// For a job under way that finds too few disks with room. It waits as it would for nodes that are down: until there is
// room, or it is stopped. It does not wait for what cannot come.
class WaitForRoom {
 public:
  // Is told what the job waits for, and nothing once the wait has ended.
  using SayWait = std::function<void(std::optional<std::string>)>;

  WaitForRoom(const Catalog& catalog, bool may_hand_over, SayWait say)
      : catalog_(catalog), may_hand_over_(may_hand_over), say_(std::move(say)) {}
  ~WaitForRoom() { Reset(); }

  struct Need {
    std::uint64_t disk_bytes = 0;  // A smaller disk can never take it.
    std::uint64_t room_bytes = 0;  // A try would only fill a disk that has less left.
  };
  // Returns when it is time for the next try. After the first minute it gives kAbort if the disks are too small for the
  // job, and kUnavailable if another node had better lead it, and may.
  Result<> Pause(const Error& refusal, const Need& need, const std::stop_token& stop);
  // Whether the job has waited long, and another job of its size might be waiting for the room that it takes here. In
  // any ring of leads that wait for each other's disks, that is so for the one with the largest answer.
  bool MayBeInTheWay(std::uint64_t own_bytes) const;
  // For a job that has let go of that room. Returns once enough disks could take it, or after a minute or two, since
  // some may have a part of it. The pauses are random, so that such jobs do not all come back at once.
  Result<> StandBack(std::uint64_t bytes, const std::stop_token& stop);
  // A node that does not say may have any room.
  bool DoEnoughDisksHave(std::uint64_t room_bytes, const std::stop_token& stop) const;
  bool has_waited_long() const;
  // For when a try has succeeded.
  void Reset();

 private:
  const Catalog& catalog_;
  const bool may_hand_over_;
  const SayWait say_;
  std::chrono::seconds waited_{};
};

}  // namespace tine
