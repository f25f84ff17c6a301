#include "schedule/spares.h"

namespace tine::schedule {
namespace {

using namespace std::chrono_literals;

constexpr Duration kShortestWorthCopying = 1ms;
constexpr Duration kBatchTime = 1s;
constexpr std::size_t kBatchBytes = 512 << 10;

}  // namespace

void Spares::OnFinished(const Finished& finished) {
  const Answer* answer = std::get_if<Answer>(&finished.ending);
  if (link_.lead() != link_.self() || finished.task.depth() != 1 || answer == nullptr ||
      finished.took < kShortestWorthCopying) {
    return;
  }
  unsent_.push_back(finished);
  unsent_.back().took = {};
  unsent_time_ += finished.took;
  unsent_bytes_ += answer->bytes->size();
  if (unsent_time_ < kBatchTime && unsent_bytes_ < kBatchBytes) return;

  std::optional<std::pair<std::uint64_t, NodeId>> keeper;
  for (const NodeId node : link_.peers().live()) {
    if (node == link_.self() || link_.peers().IsSuspect(node)) continue;
    keeper = std::max(keeper, std::optional(std::pair(Rank(std::to_underlying(link_.run()), node), node)));
  }
  if (keeper) link_.Tell(keeper->second, Keep{*link_.ticket(), std::move(unsent_)});
  unsent_.clear();
  unsent_time_ = {};
  unsent_bytes_ = 0;
}

}  // namespace tine::schedule
