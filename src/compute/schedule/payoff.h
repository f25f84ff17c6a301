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
// It is stopped at once if the children that run here show that each needs more of the owner's data than could be sent
// while the owner ran them all. Rounds count towards that time, so a loop is spread once it has gone on for as long.
//
// Within a fork, the loss is what the owner spends on sending data beyond the work that it gets done in return. From
// one round of a loop to the next, it is how much longer each round took than its work would have on the owner's slots,
// as far as other runs left them to it.
class Payoff {
 public:
  Payoff(Link& link, const ForkSpec& fork);

  // `earlier` has finished. Bringing all of the children's data here would move `data_bytes`. The parent has made
  // `fresh_bytes` since.
  void Follow(const Payoff& earlier, std::uint64_t data_bytes, std::uint64_t fresh_bytes);

  void Observe(NodeId node, Duration worked, Duration waited);
  // A child that ran here read that much.
  void OnFootprint(std::uint64_t size_bytes) { table_.size_bytes = std::max(table_.size_bytes, size_bytes); }
  // Children were pending, while other runs had the owner's slots for that long in all.
  void OnCrowdedOut(Duration slot_time) { crowded_out_ += slot_time; }
  void OnAllFinished();
  void KeepHere() { kept_until_ = Time::max(); }

  bool IsKeptHere() const { return link_.now() < kept_until_ || IsTooDear(); }
  // No other node could have the children's data in time to be of use.
  bool IsTooDear() const;
  // The children that have run here have hardly waited.
  bool HasDataHere() const;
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

  // The data that each child reads all over, if there is any.
  struct Table {
    std::uint64_t size_bytes = 0;
    Duration earlier_work{};     // Of the earlier rounds since it was made.
    Duration earlier_sending{};  // Likewise.
  };

  BlobTraffic traffic() const { return link_.options().traffic(link_.run()); }
  Duration SendingTime() const;
  // For all of this round and the table's earlier ones.
  Duration TimeAlone() const;

  Link& link_;
  std::uint32_t count_;
  bool is_round_;  // Other narrow forks share the owner's slots with their like, so one says nothing by itself.
  Time opened_;
  Time finished_at_{};
  BlobTraffic at_opening_;
  BlobTraffic at_finish_;
  std::uint64_t finished_ = 0;
  Duration work_{};
  Duration longest_{};
  Duration work_elsewhere_{};
  Duration crowded_out_{};
  std::int64_t finished_here_ = 0;
  Duration waited_here_{};
  Duration cold_work_{};  // Of the first that ran in each slot here.
  Table table_;
  std::map<NodeId, Worker> workers_;

  Duration earlier_work_{};  // Of all earlier rounds.
  Duration debt_{};          // What those have lost.
  Duration keep_for_{};      // For so long, rounds stay here.
  int losses_ = 0;           // How often in a row spreading has been tried, and has lost.
  Time kept_until_{};
};

}  // namespace tine::schedule
