#include "compute/schedule/rounds.h"

namespace tine::schedule {
namespace {

constexpr std::size_t kMostRounds = 256;

}  // namespace

void Rounds::Add(const ForkId& id, Shape shape, std::unique_ptr<const Placement> placement) {
  std::erase_if(rounds_, [&](const Round& round) { return round.shape == shape && round.id.parent == id.parent; });
  if (shape.count == 1 && !placement->HasData()) return;
  rounds_.push_front({id, shape, std::move(placement)});
  if (rounds_.size() > kMostRounds) rounds_.pop_back();
}

void Rounds::Forget(const TaskId& parent, std::uint32_t first, std::uint32_t last) {
  std::erase_if(rounds_, [&](const Round& round) {
    return round.id.first_child >= first && round.id.first_child <= last && round.id.parent == parent;
  });
}

void Rounds::Guide(const TaskId& parent, Shape shape, std::uint64_t fresh_bytes, Placement& placement) const {
  const Placement* last = nullptr;
  const Placement* last_with_data = nullptr;
  for (const Round& round : rounds_) {
    if (round.id.parent != parent) continue;
    if (round.shape == shape) {
      placement.FollowData(*round.placement, /*alike=*/true, fresh_bytes);
      return placement.FollowPayoff(*round.placement, fresh_bytes);
    }
    if (round.shape.count == 1 || shape.count == 1) continue;
    if (last == nullptr) last = round.placement.get();
    if (last_with_data == nullptr && round.placement->HasData()) last_with_data = round.placement.get();
  }
  if (last_with_data != nullptr) placement.FollowData(*last_with_data, /*alike=*/false, fresh_bytes);
  if (last != nullptr) placement.FollowPayoff(*last, fresh_bytes);
}

}  // namespace tine::schedule
