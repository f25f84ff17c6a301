#include "compute/schedule/payoff.h"

namespace tine::schedule {
namespace {

using namespace std::chrono_literals;

constexpr int kWorkPerLoss = 10;
constexpr int kStayPerDebt = 20;       // So that trying again costs a twentieth.
constexpr Duration kLeastDebt = 50ms;  // Nodes that join a run start cold.

}  // namespace

Payoff::Payoff(Link& link, std::uint32_t count)
    : link_(link), count_(count), opened_(link.now()), at_opening_(traffic()) {}

void Payoff::Follow(const Payoff& earlier, std::uint64_t data_bytes) {
  const std::uint32_t slots = link_.options().slots;
  if (std::min(count_, earlier.count_) <= slots) return;
  earlier_work_ = earlier.earlier_work_ + earlier.work_;
  const Duration alone = earlier.work_ / slots;
  const Duration took = earlier.finished_at_ - earlier.opened_;
  keep_for_ = std::max(earlier.keep_for_ - took, Duration());
  if (earlier.work_elsewhere_ > 0s) {
    const Duration reading_back = TimeToMove(at_opening_.received_bytes - earlier.at_finish_.received_bytes);
    debt_ = std::max(earlier.debt_ + took + reading_back - alone - earlier.crowded_out_ / slots, Duration());
    // It has outgrown the owner, and done well elsewhere.
    if (debt_ == 0s) keep_for_ = 0s;
  }
  // Uneven children, a fault or other runs add a little to any round. The next would pay for that with all its length.
  const Duration forgiven = kLeastDebt + TimeToMove(data_bytes) + took / kWorkPerLoss;
  if (debt_ > forgiven) keep_for_ = kStayPerDebt * std::exchange(debt_, 0s);
  // A round that takes much longer than the last is another matter, or lacks slots here.
  if (keep_for_ > 0s) kept_until_ = opened_ + 2 * std::max(alone, std::min(took, 2 * alone)) + kLeastDebt;
}

void Payoff::Observe(NodeId node, Duration worked, Duration waited) {
  ++finished_;
  work_ += worked;
  if (node == link_.self()) return;
  work_elsewhere_ += worked;
  Worker& worker = workers_[node];
  // A node's first children wait for what all of them read.
  if (++worker.finished > link_.options().slots) worker.recent_excess += (waited - worked - worker.recent_excess) / 2;
}

void Payoff::OnAllFinished() {
  finished_at_ = link_.now();
  at_finish_ = traffic();
  workers_.clear();
}

bool Payoff::IsStarved(NodeId node) const {
  const auto worker = workers_.find(node);
  return worker != workers_.end() && worker->second.recent_excess > 0s;
}

bool Payoff::IsBurden(NodeId node) const {
  if (!IsStarved(node)) return false;
  const Duration all_work =
      earlier_work_ + std::min<Duration>(work_ / static_cast<std::int64_t>(finished_), 1s) * count_;
  return SendingTime() - work_elsewhere_ > std::max(all_work, work_) / kWorkPerLoss;
}

Duration Payoff::SendingTime() const {
  const BlobTraffic now = traffic();
  return TimeToMove(now.sent_bytes - at_opening_.sent_bytes) -
         TimeToMove(now.received_bytes - at_opening_.received_bytes);
}

}  // namespace tine::schedule
