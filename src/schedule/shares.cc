#include "schedule/shares.h"

#include <algorithm>
#include <cmath>

namespace tine::schedule {
namespace {

using namespace std::chrono_literals;

constexpr Duration kHalfLife = 10s;
constexpr Duration kFadeStep = 100ms;
constexpr Duration kForgotten = 1ms;

// While these last, a user's use counts for that many times less on this node. Other nodes make up for it.
constexpr Duration kStint = 2s;
constexpr int kStintDiscount = 2;
constexpr Duration kTieLife = 100ms;
constexpr int kTieDiscount = 4;

// A large cluster tells its accountant less often.
constexpr Duration kTellingPeriod = 250ms;
constexpr Duration kTellingPeriodPerNode = 2ms;

// Whatever another node sends, no sum overflows.
void Add(SlotTimes& sums, const SlotTimes& more) {
  constexpr Duration kMost = std::chrono::years(100);
  for (const auto& [user, used] : more)
    sums[user] = std::min(sums[user] + std::clamp<Duration>(used, 0s, kMost), kMost);
}

}  // namespace

void Shares::Charge(const std::string& user, Duration used) {
  if (used == 0s) return;
  if (untold_.empty()) untold_since_ = node_.now;
  totals_[user] += used;
  untold_[user] += used;
}

void Shares::OnServed(const std::string& user) {
  if (IsFavoured(user)) return;
  favoured_ = user;
  favoured_until_ = node_.now + kStint;
}

void Shares::OnTiedHere(const std::string& user) { tied_until_[user] = node_.now + kTieLife; }

Duration Shares::Usage(const std::string& user) const {
  const auto found = totals_.find(user);
  if (found == totals_.end()) return {};
  return found->second / (IsFavoured(user) ? kStintDiscount : 1) / (tied_until_.contains(user) ? kTieDiscount : 1);
}

void Shares::On(NodeId from, const Spent& spent) {
  Fade();
  Add(totals_, spent.times);
  node_.Tell(from, Totals{totals_});
}

void Shares::On(NodeId /*from*/, const Totals& totals) {
  totals_ = untold_;
  Add(totals_, totals.times);
}

void Shares::Tick() {
  Fade();
  std::erase_if(tied_until_, [&](const auto& entry) { return entry.second < node_.now; });
  const std::vector<NodeId>& live = node_.peers.live();
  const Duration period = std::max<Duration>(kTellingPeriod, kTellingPeriodPerNode * std::ssize(live));
  if (untold_.empty() || node_.now - untold_since_ < period) return;
  if (!live.empty() && live.back() > node_.options.self) node_.Tell(live.back(), Spent{untold_});
  untold_.clear();
}

void Shares::Fade() {
  if (node_.now - faded_ < kFadeStep) return;
  const double kept = std::exp2((std::exchange(faded_, node_.now) - node_.now) / (1.0 * kHalfLife));
  for (auto& [user, used] : totals_) used = std::chrono::duration_cast<Duration>(used * kept);
  std::erase_if(totals_, [](const auto& entry) { return entry.second < kForgotten; });
}

}  // namespace tine::schedule
