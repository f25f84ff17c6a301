#include "compute/schedule/payoff.h"

namespace tine::schedule {
namespace {

using namespace std::chrono_literals;

constexpr int kWorkPerLoss = 10;
constexpr int kStayPerDebt = 20;       // So that trying again costs a twentieth.
constexpr int kMostLosses = 2;         // Each makes that a quarter as much.
constexpr Duration kTrialOfSending = 100ms;  // Nodes that have the data need less.
constexpr Duration kLeastDearTable = 250ms;
constexpr int kWorkPerWaitOfHolder = 4;
constexpr int kCopiesSent = 2;         // See Spread.
constexpr Duration kLeastDebt = 50ms;  // Nodes that join a run start cold.

}  // namespace

Payoff::Payoff(Link& link, const ForkSpec& fork)
    : link_(link),
      count_(fork.count),
      is_round_(count_ > (fork.parent.is_root() ? 1 : link.options().slots)),
      opened_(link.now()),
      at_opening_(traffic()) {}

void Payoff::Follow(const Payoff& earlier, std::uint64_t data_bytes, std::uint64_t fresh_bytes) {
  if (const Table& table = earlier.table_; 2 * fresh_bytes < table.size_bytes) {
    const Duration sending = TimeToMove(earlier.at_finish_.sent_bytes - earlier.at_opening_.sent_bytes);
    table_ = {table.size_bytes, table.earlier_work + earlier.work_, table.earlier_sending + sending};
  }
  const std::uint32_t slots = link_.options().slots;
  if (!is_round_ || !earlier.is_round_) return;
  losses_ = earlier.losses_;
  earlier_work_ = earlier.earlier_work_ + earlier.work_;
  const Duration alone = std::max(earlier.work_ / slots, earlier.longest_);
  const Duration took = earlier.finished_at_ - earlier.opened_;
  keep_for_ = std::max(earlier.keep_for_ - took, Duration());
  if (earlier.work_elsewhere_ > 0s) {
    const Duration reading_back = TimeToMove(at_opening_.received_bytes - earlier.at_finish_.received_bytes);
    debt_ = std::max(earlier.debt_ + took + reading_back - alone - earlier.crowded_out_ / slots, Duration());
    // It has outgrown the owner, and done well elsewhere.
    if (debt_ == 0s) keep_for_ = 0s;
    if (debt_ == 0s && 2 * earlier.work_elsewhere_ > earlier.work_) losses_ = 0;
  }
  // Uneven children, a fault or other runs add a little to any round. The next would pay for that with all its length.
  const Duration forgiven = kLeastDebt + TimeToMove(data_bytes) + took / kWorkPerLoss;
  if (debt_ > forgiven) {
    keep_for_ = (kStayPerDebt << (2 * losses_)) * std::exchange(debt_, 0s);
    losses_ = std::min(losses_ + 1, kMostLosses);
  }
  // A round that takes much longer than the last is another matter, or lacks slots here.
  if (keep_for_ > 0s) kept_until_ = opened_ + (2 << losses_) * std::max(alone, std::min(took, 2 * alone)) + kLeastDebt;
}

void Payoff::Observe(NodeId node, Duration worked, Duration waited) {
  ++finished_;
  work_ += worked;
  longest_ = std::max(longest_, worked);
  if (node == link_.self()) {
    waited_here_ += waited;
    if (++finished_here_ <= link_.options().slots) cold_work_ += worked;
    return;
  }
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

bool Payoff::HasDataHere() const { return waited_here_ * kWorkPerWaitOfHolder <= work_ - work_elsewhere_; }

bool Payoff::IsTooDear() const {
  if (TimeToMove(table_.size_bytes) < kLeastDearTable || finished_here_ == 0 || !HasDataHere()) return false;
  const Duration sending = SendingTime();
  if (sending < kTrialOfSending || work_elsewhere_ > sending) return false;
  const auto copies = std::clamp<std::int64_t>(std::ssize(link_.peers().live()), 1, kCopiesSent);
  const Duration left = TimeToMove(table_.size_bytes) - (table_.earlier_sending + sending) / copies;
  // The owner is slower while it sends.
  return left + left / 4 > TimeAlone();
}

Duration Payoff::TimeAlone() const {
  using Seconds = std::chrono::duration<double>;
  const std::int64_t slots = link_.options().slots;
  const Duration work_here = work_ - work_elsewhere_;
  const Seconds each =
      finished_here_ > slots ? (work_here - cold_work_) / (finished_here_ - slots) : work_here / finished_here_;
  const Seconds work = table_.earlier_work + work_ + each * (count_ - std::min<std::uint64_t>(finished_, count_));
  const Seconds alone = work / slots * (1 + Seconds(crowded_out_) / std::max<Duration>(work_here, 1ms));
  return std::max(std::chrono::duration_cast<Duration>(std::min<Seconds>(alone, 24h)), link_.now() - opened_);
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
