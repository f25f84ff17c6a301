#include "compute/engine/spill_relief.h"

#include <numeric>
#include <set>

#include "base/error_code.h"
#include "execute/task/merged_blocks.h"

namespace tine::engine {
namespace {

// A test that has spilled less than this share of --memory says more of the disk than of itself.
constexpr std::uint64_t kShareOfMemoryWorthBlaming = 4;
constexpr std::uint64_t kShareOfSpillSpared = 8;
constexpr std::uint64_t kLeastBytesSpared = 4 << 20;
constexpr std::chrono::seconds kLongestLeaving{5};

}  // namespace

Hog ChooseHog(std::span<const std::uint64_t> sizes) {
  const auto largest = std::ranges::max_element(sizes);
  const std::uint64_t others = std::reduce(sizes.begin(), sizes.end()) - *largest;
  if (others <= *largest / 4)
    return {.place = static_cast<std::size_t>(largest - sizes.begin()), .is_alone_to_blame = true};
  std::vector<std::uint64_t> rest(sizes.begin(), sizes.end());
  *std::ranges::find_if(rest, [&](std::uint64_t size) { return size >= *largest / 4; }) = 0;
  return {.place = static_cast<std::size_t>(std::ranges::max_element(rest) - rest.begin())};
}

SpillRelief::Member::Member(SpillRelief& relief, std::uint32_t test, std::function<void()> stop)
    : relief_(relief), maker_(RunCache::MakerOf(test)), stop_(std::move(stop)) {
  const MutexLock lock(relief_.mutex_);
  place_ = relief_.members_.insert(relief_.members_.end(), this);
}

SpillRelief::Member::~Member() {
  const MutexLock lock(relief_.mutex_);
  relief_.members_.erase(place_);
  const auto is_leaving_too = [&](const Member* other) { return other->maker_ == maker_ && other->verdict_; };
  if (verdict_ && std::ranges::none_of(relief_.members_, is_leaving_too)) relief_.cache_.RetireAllOf(maker_);
}

void SpillRelief::Member::Spare(const std::map<std::string, WholeFile>& files) const {
  relief_.mutex_.lock();
  std::uint64_t room_bytes = std::max(spilled_bytes_ / kShareOfSpillSpared, kLeastBytesSpared);
  relief_.mutex_.unlock();
  std::set<std::pair<bool, FileRef>> ordered;
  for (const auto& [name, file] : files) ordered.emplace(!file.is_log, file.contents);
  CachedBlocks blobs(relief_.cache_);
  for (const auto& [is_other, file] : ordered) {
    const auto hashes = file.size <= room_bytes ? FileReader(blobs, file).ListBlobs() : std::vector<Hash>();
    if (!hashes || hashes->empty()) continue;
    room_bytes -= file.size;
    for (const Hash& hash : *hashes) relief_.cache_.NoteMaker(hash, RunCache::Maker::kSeveral);
  }
}

Result<> SpillRelief::Member::Check() const {
  const MutexLock lock(relief_.mutex_);
  return verdict_ ? Result<>(std::unexpected(*verdict_)) : Result<>();
}

SpillRelief::SpillRelief(RunCache& cache) : cache_(cache) {
  cache.set_relieve(std::bind_front(&SpillRelief::Relieve, this));
}

bool SpillRelief::IsAnyLeaving() const {
  const auto now = std::chrono::steady_clock::now();
  return std::ranges::any_of(
      members_, [&](const Member* member) { return member->verdict_ && now < member->stopped_at_ + kLongestLeaving; });
}

bool SpillRelief::Relieve(const Error& why) {
  const auto is_own_stopped = [](const Member* member) {
    return member->verdict_ && member->thread_ == std::this_thread::get_id();
  };
  const MutexLock lock(mutex_);
  while (true) {
    if (std::ranges::any_of(members_, is_own_stopped)) return false;
    if (!IsAnyLeaving()) break;
    mutex_.unlock();
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
    mutex_.lock();
  }
  if (members_.empty()) return false;
  if (cache_.CheckRoomOnDisk()) return true;  // Another thread has seen to it.
  std::map<RunCache::Maker, std::uint64_t> spilled = cache_.SpilledBytesByMaker();
  std::vector<RunCache::Maker> tests;
  std::vector<std::uint64_t> sizes;
  for (const Member* member : members_) {
    const auto found = spilled.extract(member->maker_);
    if (!found) continue;
    if (member->verdict_) return cache_.RetireAllOf(member->maker_), true;
    tests.push_back(member->maker_);
    sizes.push_back(found.mapped());
  }
  std::uint64_t other_bytes = 0;
  for (const auto& [maker, bytes] : spilled) other_bytes += bytes;
  if (std::reduce(sizes.begin(), sizes.end()) <= other_bytes / 4) return false;

  const auto [place, is_alone_to_blame] = ChooseHog(sizes);
  Error verdict = why;
  if (!is_alone_to_blame) {
    verdict.code = ErrorCode::kGaveWay;
  } else if (sizes[place] > cache_.account().budget().limit_bytes() / kShareOfMemoryWorthBlaming) {
    verdict = {ErrorKind::kUnavailable,
               fmt::format("its memory and files have outgrown a node's --memory and then its disk, at {} MiB spilled",
                           sizes[place] >> 20),
               ErrorCode::kTaskTooLarge};
  }
  for (Member* member : members_) {
    if (member->maker_ != tests[place]) continue;
    member->verdict_ = verdict;
    member->stopped_at_ = std::chrono::steady_clock::now();
    member->spilled_bytes_ = sizes[place];
    member->stop_();
  }
  return true;
}

}  // namespace tine::engine
