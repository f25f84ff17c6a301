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
// A branch that is no larger goes with its node. So a node of the second level takes all 256 MiB's leaves, in 200 KB.
constexpr std::size_t kMostBranchBytes = 16 << 10;
constexpr std::uint64_t kShareOfMemory = 512;  // With 16 GiB, that is for the index of 400 GB.
constexpr std::uint64_t kLeastMemoryBytes = 1 << 20;
constexpr std::size_t kBytesPerEntry = 128;

}  // namespace

void CompanionChooser::Add(const Hash& hash, std::size_t size_bytes) {
  made_bytes_ += size_bytes;
  if (size_bytes > kMostSmallBlobBytes) {
    if (large_.size() <= kMostLargeBlobs) large_.emplace_back(hash, size_bytes);
    return;
  }
  small_bytes_ += size_bytes;
  if (small_bytes_ <= kMostBytes && small_.size() <= kMostOfOneHead) small_.emplace_back(hash, size_bytes);
}

CompanionChooser::Choice CompanionChooser::Take(std::uint32_t children) {
  Choice choice{.made_bytes = std::exchange(made_bytes_, 0)};
  const auto choose = [&](const Made& made) {
    choice.hashes.push_back(made.first);
    choice.size_bytes += made.second;
  };
  // Some of them would be nodes without what is below those, which would then have to be asked for one by one.
  if (small_.size() <= kMostOfOneHead &&
      small_bytes_ <= std::min(kMostBytes, kLeastBytes + (children * kBytesPerChild))) {
    std::ranges::for_each(small_ | std::views::reverse, choose);
  }
  if (large_.size() <= kMostLargeBlobs) std::ranges::for_each(large_, choose);
  small_.clear();
  small_bytes_ = 0;
  large_.clear();
  return choice;
}

Companions::Companions(RunCache& cache)
    : cache_(cache),
      most_bytes_(std::max(kLeastMemoryBytes, cache.account().budget().limit_bytes() / kShareOfMemory)) {}

void Companions::OnFork(const Hash& head, std::span<const Hash> fresh) {
  const MutexLock lock(mutex_);
  if (!entries_.contains(head)) Note(head).level = IndexPart::kHead;
  Append(head, fresh);
  ForgetOldest();
}

void Companions::Add(const Hash& head, std::span<const Hash> hashes) {
  cache_.KeepCopies(hashes);
  const MutexLock lock(mutex_);
  Append(head, hashes);
  ForgetOldest();
}

std::vector<Hash> Companions::Of(const Hash& hash) {
  const MutexLock lock(mutex_);
  const auto found = entries_.find(hash);
  if (found == entries_.end()) return {};
  Entry& entry = found->second;
  if (const std::optional<int> level = std::exchange(entry.level, std::nullopt)) {
    const Account::Scope scope(&cache_.account());
    std::vector<Hash> chosen;
    Choose({hash, *level}, {entry.hashes.begin(), entry.hashes.end()}, chosen);
    Append(hash, chosen);
  }
  std::vector<Hash> hashes = entry.hashes;
  ForgetOldest();
  return hashes;
}

void Companions::Choose(const IndexPart& part, const std::unordered_set<Hash>& fresh, std::vector<Hash>& chosen) {
  const std::optional<Blob> blob = Read(part.hash);
  if (!blob) return;
  for (const IndexPart& below : part.Below(blob->bytes()).value_or(std::vector<IndexPart>())) {
    if (entries_.contains(below.hash)) continue;
    if (fresh.contains(below.hash)) {
      Note(below.hash);
      if (below.level != IndexPart::kRecipe) Choose(below, fresh, chosen);
    } else if (Load load; Gather(below, load)) {
      for (const Hash& hash : load.hashes) Note(hash);
      chosen.insert(chosen.end(), load.hashes.begin(), load.hashes.end());
    } else {
      Note(below.hash).level = below.level;
    }
  }
}

bool Companions::Gather(const IndexPart& part, Load& load) {
  if (entries_.contains(part.hash)) return true;
  const std::optional<Blob> blob = Read(part.hash);
  if (!blob) return false;
  load.size_bytes += blob->bytes().size();
  if (load.size_bytes > kMostBranchBytes) return false;
  for (const IndexPart& below : part.Below(blob->bytes()).value_or(std::vector<IndexPart>())) {
    if (!Gather(below, load)) return false;
  }
  load.hashes.push_back(part.hash);
  return true;
}

std::optional<Blob> Companions::Read(const Hash& hash) {
  return cache_.IsInMemory(hash) ? cache_.Find(hash) : std::nullopt;
}

Companions::Entry& Companions::Note(const Hash& hash) {
  const auto [entry, is_new] = entries_.try_emplace(hash);
  if (is_new) order_.push_back(hash);
  return entry->second;
}

void Companions::Append(const Hash& head, std::span<const Hash> hashes) {
  std::vector<Hash>& all = Note(head).hashes;
  for (const Hash& hash : hashes) {
    if (hash == head || all.size() >= kMostOfOneHead) continue;
    all.push_back(hash);
    ++companions_;
  }
}

void Companions::ForgetOldest() {
  for (; (order_.size() * kBytesPerEntry) + (companions_ * sizeof(Hash)) > most_bytes_; order_.pop_front()) {
    companions_ -= entries_.extract(order_.front()).mapped().hashes.size();
  }
}

}  // namespace tine::engine
