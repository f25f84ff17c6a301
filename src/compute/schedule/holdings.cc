#include "compute/schedule/holdings.h"

#include <algorithm>

namespace tine::schedule {
namespace {

constexpr std::uint64_t kMostSlots = 1 << 24;  // Whatever another node sends, nothing overflows.

Holding HoldingOf(const Holdings& holdings, const std::string& user) {
  const auto found = holdings.find(user);
  return found != holdings.end() ? found->second : Holding();
}

}  // namespace

void Add(Holdings& sums, const std::string& user, const Holding& more) {
  Holding& sum = sums[user];
  sum = {.slots = static_cast<std::uint32_t>(std::min(std::uint64_t{sum.slots} + more.slots, kMostSlots)),
         .weight = std::max(sum.weight, more.weight),
         .lowest_priority = std::min(sum.lowest_priority, more.lowest_priority)};
}

double SlotsPerWeight(const Holdings& holdings, const std::string& user) {
  const Holding holding = HoldingOf(holdings, user);
  return static_cast<double>(holding.slots) / std::max(holding.weight, 1U);
}

Transfer FairPartOf(Transfer wish, const Holdings& cluster) {
  const Holding giver = HoldingOf(cluster, wish.giver);
  const Holding taker = HoldingOf(cluster, wish.taker);
  const std::uint64_t weight = std::max({taker.weight, wish.takers_weight, 1U});
  std::uint64_t fair = (std::uint64_t{giver.slots} + taker.slots) * weight / (weight + giver.weight);
  if (giver.slots > 1) fair = std::max<std::uint64_t>(fair, 1);
  wish.slots = fair > taker.slots ? std::min(wish.slots, static_cast<std::uint32_t>(fair - taker.slots)) : 0;
  return wish;
}

void Apply(const Transfer& transfer, Holdings& holdings) {
  std::uint32_t& left = holdings[transfer.giver].slots;
  left -= std::min(left, transfer.slots);
  Add(holdings, transfer.taker, {.slots = transfer.slots, .weight = transfer.takers_weight});
}

}  // namespace tine::schedule
