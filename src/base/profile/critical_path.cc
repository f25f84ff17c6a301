#include "base/profile/critical_path.h"

#include <algorithm>

namespace tine {
namespace {

void Append(CriticalPath& path, const TaskId& child, const CriticalPath& more) {
  path.times += more.times;
  path.descendants += 1 + more.descendants;
  path.longest.push_back({child, more.own});
  path.longest.insert(path.longest.end(), more.longest.begin(), more.longest.end());
  std::ranges::sort(path.longest, std::greater(), &CriticalPath::Part::time);
  path.longest.resize(std::min(path.longest.size(), CriticalPath::kMostListed));
}

}  // namespace

void CriticalPathFinder::OnFork(std::uint32_t first_child, std::uint32_t count, const PhaseTimes& now) {
  Advance(now);
  if (count > 0) forks_[first_child] = {count, way_};
}

void CriticalPathFinder::OnJoin(const TaskId& child, const CriticalPath& path, const PhaseTimes& now) {
  const auto after = forks_.upper_bound(child.number());
  if (after == forks_.begin()) return;
  const Way& to_fork = std::prev(after)->second.way;
  Advance(now);
  if (to_fork.length() + path.length() <= way_.length()) return;
  way_ = to_fork;
  Append(way_.below, child, path);
}

void CriticalPathFinder::OnJoinedUpTo(std::uint32_t first_child, std::uint32_t end) {
  const auto fork = forks_.find(first_child);
  if (fork != forks_.end() && fork->second.count == end) forks_.erase(fork);
}

CriticalPath CriticalPathFinder::Finish(const PhaseTimes& now, const ProcessorTime& used) && {
  Advance(now);
  CriticalPath path = std::move(way_.below);
  const PhaseTimes own = Apportion(way_.own, now, used);
  path.times += own;
  path.own = own.own();
  return path;
}

void CriticalPathFinder::Advance(const PhaseTimes& now) {
  way_.own += now;
  way_.own -= std::exchange(read_, now);
  way_.own[Phase::kJoin] = {};
}

}  // namespace tine
