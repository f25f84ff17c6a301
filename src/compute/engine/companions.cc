#include "compute/engine/companions.h"

#include <algorithm>
#include <ranges>
#include <utility>

namespace tine::engine {
namespace {

constexpr std::size_t kMostSmallBlobBytes = 16 << 10;
constexpr std::size_t kMostLargeBlobs =
    4;  // A stack and a few globals. More would be data, of which a node reads a part.
constexpr std::size_t kLeastBytes = 128 << 10;
constexpr std::size_t kBytesPerChild = 2 << 10;
constexpr std::size_t kMostBytes = 4 << 20;
constexpr std::size_t kMostOfOneHead = 16384;
constexpr std::size_t kMostHeads = 64;
constexpr std::size_t kMostInAll = 2 * kMostOfOneHead;

}  // namespace

void CompanionChooser::Add(const Hash& hash, std::size_t size_bytes) {
  made_bytes_ += size_bytes;
  if (size_bytes > kMostSmallBlobBytes) {
    if (large_.size() <= kMostLargeBlobs) large_.emplace_back(hash, size_bytes);
    return;
  }
  small_.emplace_back(hash, size_bytes);
  for (small_bytes_ += size_bytes; small_bytes_ > kMostBytes || small_.size() > kMostOfOneHead; small_.pop_front()) {
    small_bytes_ -= small_.front().second;
  }
}

CompanionChooser::Choice CompanionChooser::Take(std::uint32_t children) {
  Choice choice{.made_bytes = std::exchange(made_bytes_, 0)};
  const auto choose = [&](const Made& made) {
    choice.hashes.push_back(made.first);
    choice.size_bytes += made.second;
  };
  for (const Made& made : small_ | std::views::reverse) {
    if (choice.size_bytes + made.second > kLeastBytes + children * kBytesPerChild) break;
    choose(made);
  }
  if (large_.size() <= kMostLargeBlobs) std::ranges::for_each(large_, choose);
  small_.clear();
  small_bytes_ = 0;
  large_.clear();
  return choice;
}

void Companions::Add(const Hash& head, std::span<const Hash> hashes) {
  if (hashes.empty()) return;
  const std::lock_guard lock(mutex_);
  auto entry = std::ranges::find(heads_, head, &decltype(heads_)::value_type::first);
  if (entry == heads_.end()) entry = heads_.insert(entry, {head, {}});
  for (const Hash& hash : hashes) {
    if (hash == head || entry->second.size() >= kMostOfOneHead) continue;
    entry->second.push_back(hash);
    ++count_;
  }
  for (; heads_.size() > kMostHeads || count_ > kMostInAll; heads_.pop_front()) count_ -= heads_.front().second.size();
}

std::vector<Hash> Companions::Of(const Hash& head) const {
  const std::lock_guard lock(mutex_);
  const auto entry = std::ranges::find(heads_, head, &decltype(heads_)::value_type::first);
  return entry == heads_.end() ? std::vector<Hash>() : entry->second;
}

}  // namespace tine::engine
