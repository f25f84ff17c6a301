#include "compute/schedule/forks.h"

namespace tine::schedule {

std::vector<StartedChild> Forks::ListStartedChildren() const {
  constexpr std::uint32_t kMostLookedAt = 1'000'000;
  constexpr std::size_t kMostEnded = 100'000;  // And then as many more that have failed.
  // The run's steps tell of children that were joined, but only once they have been saved.
  constexpr std::uint32_t kMostJoined = 10'000;
  std::vector<StartedChild> children;
  std::uint32_t looked_at = 0;
  for (const auto& [id, fork] : open_) {
    if (!id.parent.is_root()) continue;
    std::uint32_t joined = fork.unfinished.empty() ? fork.count : boost::icl::first(fork.unfinished);
    if (!fork.ready.empty()) joined = std::min(joined, fork.ready.begin()->first);
    for (std::uint32_t index = joined - std::min(joined, kMostJoined); index < fork.count; ++index) {
      if (++looked_at > kMostLookedAt || children.size() == 2 * kMostEnded) break;
      if (boost::icl::contains(fork.unfinished, index)) continue;
      StartedChild& child = children.emplace_back(id.first_child + index);
      if (const auto ready = fork.ready.find(index); ready != fork.ready.end()) {
        if (const auto* answer = std::get_if<Answer>(&ready->second)) child.answer = *answer;
      } else if (const std::optional<Lineage::Done> done = lineage_.FindDone(fork.family->ChildId(index))) {
        child.answer = done->record->answer;
      }
      if (children.size() > kMostEnded && !child.answer.has_failed) children.pop_back();
    }
  }
  for (const auto& [task, loan] : loans_) {
    if (task.depth() == 1 && !loan.remake) children.push_back({task.number(), link_.now() - loan.lent});
  }
  return children;
}

}  // namespace tine::schedule
