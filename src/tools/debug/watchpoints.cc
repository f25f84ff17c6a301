#include "tools/debug/watchpoints.h"

#include <algorithm>

namespace tine {
namespace {

constexpr std::uint64_t kMostWatchedBytes = 16 * abi::kMiB;

}  // namespace

bool Watchpoints::Add(const Tracer::Watch& watch) {
  if (watch.range.size() > kMostWatchedBytes || watch.range.end > abi::kMemoryLimit) return false;
  watches_.push_back(watch);
  if (std::ranges::none_of(watches_, &Tracer::Watch::reads_too) || tracer_.SetWatches(watches_)) return true;
  watches_.pop_back();
  return false;
}

void Watchpoints::Remove(const Tracer::Watch& watch) {
  if (const auto found = std::ranges::find(watches_, watch); found != watches_.end()) watches_.erase(found);
}

void Watchpoints::Arm() {
  need_steps_ = !tracer_.SetWatches(watches_);
  copies_.clear();
  for (const Tracer::Watch& watch : watches_) copies_.emplace_back(watch.range, Contents(watch.range));
}

std::set<abi::Address> Watchpoints::Hits(abi::Range stored) const {
  std::set<abi::Address> hits;
  for (const auto& [range, copy] : copies_) {
    if ((range.begin < stored.end && stored.begin < range.end) || Contents(range) != copy) hits.insert(range.begin);
  }
  for (const abi::Address trapped : tracer_.WatchesThatTrapped()) {
    for (const auto& [range, reads_too] : watches_) {
      if (range.Contains(trapped)) hits.insert(range.begin);
    }
  }
  return hits;
}

std::optional<Tracer::Watch> Watchpoints::Find(abi::Address start) const {
  const auto found = std::ranges::find(watches_, start, [](const Tracer::Watch& watch) { return watch.range.begin; });
  return found == watches_.end() ? std::nullopt : std::optional(*found);
}

// A watch may be on what a pointer will come to point to. Until then it has no contents.
Bytes Watchpoints::Contents(abi::Range range) const {
  Bytes contents(range.size());
  return memory_(range.begin, contents) ? contents : Bytes();
}

}  // namespace tine
