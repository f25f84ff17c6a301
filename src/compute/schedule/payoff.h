#pragma once

#include <map>

#include "compute/schedule/link.h"

namespace tine::schedule {

// Roughly what that many bytes take to go from one node to another, and what they cost each end in processor time.
inline Duration TimeToMove(std::uint64_t bytes) {
  return std::chrono::nanoseconds(5) * static_cast<std::int64_t>(bytes);
}

// Whether lending one fork's children to other nodes is quicker than running them all on its owner. Nobody can tell in
// advance, so it is tried, and stopped once it has lost a small part of the whole.
//
// Within a fork, the loss is what the owner spends on sending data beyond the work that it gets done in return. From
// one round of a loop to the next, it is how much longer each round took than its work would have on the owner's slots,
// as far as other runs left them to it.
class Payoff {
 public:
  Payoff(Link& link, std::uint32_t count);

  // `earlier` has finished. Bringing all of the children's data here would move `data_bytes`.
  void Follow(const Payoff& earlier, std::uint64_t data_bytes);

  void Observe(NodeId node, Duration worked, Duration waited);
  // Children were pending, while other runs had the owner's slots for that long in all.
  void OnCrowdedOut(Duration slot_time) { crowded_out_ += slot_time; }
  void OnAllFinished();
  void KeepHere() { kept_until_ = Time::max(); }

  bool IsKeptHere() const { return link_.now() < kept_until_; }
  // Its children still wait for longer than they work, though it has had time to fetch what they all share.
  bool IsStarved(NodeId node) const;
  // And the owner can no longer afford to feed it.
  bool IsBurden(NodeId node) const;
  // Since the fork, the owner has spent at least that long on sending more than it received.
  bool HasBeenSending(Duration time) const { return SendingTime() >= time; }

 private:
  struct Worker {
    std::uint32_t finished = 0;
    Duration recent_excess{};  // Of waiting over working.
  };

  BlobTraffic traffic() const { return link_.options().traffic(link_.run()); }
  Duration SendingTime() const;

  Link& link_;
  std::uint32_t count_;
  Time opened_;
  Time finished_at_{};
  BlobTraffic at_opening_;
  BlobTraffic at_finish_;
  std::uint64_t finished_ = 0;
  Duration work_{};
  Duration work_elsewhere_{};
  Duration crowded_out_{};
  std::map<NodeId, Worker> workers_;

  Duration earlier_work_{};  // Of all earlier rounds.
  Duration debt_{};          // What those have lost.
  Duration keep_for_{};      // For so long, rounds stay here.
  Time kept_until_{};
};

}  // namespace tine::schedule
