#include "compute/schedule/scouting.h"

namespace tine::schedule {
namespace {

namespace icl = boost::icl;

constexpr std::uint32_t kSample = 16;
constexpr std::size_t kMostBlocksPassed = 3;
constexpr std::uint64_t kSmallestBatch = 16;
constexpr std::uint64_t kLargestBatch = 128;
constexpr std::uint32_t kBatchesPerSlot = 2;  // So that a thread need not wait for its next.
constexpr Duration kLongestSilence = std::chrono::milliseconds(300);

// Evenly spread, but for a little that keeps it out of step with a program's own stride.
std::vector<std::uint32_t> SampleOf(const Indexes& all) {
  const std::uint64_t stride = std::max<std::uint64_t>(icl::length(all) / kSample, 1);
  std::vector<std::uint32_t> sample;
  std::uint64_t passed = 0;
  const auto next = [&] { return sample.size() * stride + sample.size() * sample.size() * 7 % stride; };
  for (const Interval& interval : all) {
    const std::uint64_t end = passed + icl::length(interval);
    while (sample.size() < kSample && next() < end) sample.push_back(interval.lower() + (next() - passed));
    passed = end;
  }
  return sample;
}

// The block that most of them touched, if there is one.
std::optional<BlockIndex> CommonBlock(std::span<const Scouting::Sighting> found) {
  std::map<BlockIndex, std::size_t> counts;
  for (const auto& [index, touch] : found) {
    if (2 * ++counts[BlockOf(touch.address)] > found.size()) return BlockOf(touch.address);
  }
  return std::nullopt;
}

bool IsScattered(std::span<const Scouting::Sighting> found) {
  std::size_t rises = 0;
  std::size_t falls = 0;
  for (std::size_t i = 1; i < found.size(); ++i) {
    rises += found[i].touch.address > found[i - 1].touch.address;
    falls += found[i].touch.address < found[i - 1].touch.address;
  }
  return std::min(rises, falls) > 1;  // A rotation has one.
}

}  // namespace

void Scouting::Begin() {
  stage_ = Stage::kSampling;
  SendSample();
}

void Scouting::SendSample() { icl::length(pending_) < kSample ? GiveUp() : Send(SampleOf(pending_)); }

std::vector<Scouting::Sighting> Scouting::OnScouted(const ScoutChildren& order, std::span<const FirstTouch> touches,
                                                    const IsMisplaced& is_misplaced) {
  if (orders_.erase(order.serial) == 0) return {};
  heard_ = link_.now();
  std::vector<Sighting> sightings;
  for (std::size_t i = 0; i < touches.size(); ++i) {
    const std::uint32_t index = order.indexes[i];
    const bool counts = stage_ == Stage::kSampling ? touches[i].is_found() : icl::contains(unseen_, index);
    if (counts) sightings.push_back({index, touches[i]});
    unseen_.subtract(index);
  }
  if (stage_ == Stage::kSampling) {
    OnSample(sightings, order.indexes.size(), is_misplaced);
    return {};
  }
  touches.size() < order.indexes.size() ? GiveUp() : SendBatches();
  return sightings;
}

void Scouting::OnSample(std::span<const Sighting> found, std::size_t asked, const IsMisplaced& is_misplaced) {
  if (2 * found.size() < asked) {
    stage_ = distractions_.allocations ? Stage::kInOrder : Stage::kBlind;
    return;
  }
  if (const std::optional<BlockIndex> common = CommonBlock(found)) {
    distractions_.blocks.push_back(*common);
    return distractions_.blocks.size() <= kMostBlocksPassed ? SendSample() : GiveUp();
  }
  const auto may_be_own = [](const Sighting& sighting) { return sighting.touch.may_be_allocation(); };
  if (2 * std::ranges::count_if(found, may_be_own) > std::ssize(found)) {
    if (!std::exchange(distractions_.allocations, true)) return SendSample();
  }
  is_scattered_ = IsScattered(found);
  if (!is_scattered_ && 4 * std::ranges::count_if(found, is_misplaced) <= std::ssize(found)) {
    stage_ = Stage::kInOrder;
    return;
  }
  stage_ = Stage::kSorting;
  has_sorted_ = true;
  unseen_ = unasked_ = pending_;
  SendBatches();
}

void Scouting::OnGone(std::uint32_t index) {
  if (stage_ != Stage::kSorting) return;
  if (!icl::contains(unasked_, index)) --ahead_;
  unseen_.subtract(index);
  unasked_.subtract(index);
  SendBatches();
}

void Scouting::SendBatches() {
  const std::uint32_t slots = link_.options().slots;
  const std::uint64_t batch = std::clamp<std::uint64_t>(fork_->count / slots, kSmallestBatch, kLargestBatch);
  while (!unasked_.empty() && orders_.size() < std::size_t{kBatchesPerSlot} * slots && ahead_ < 2 * kWindow) {
    const Indexes next = FirstOf(unasked_, batch);
    unasked_ -= next;
    ahead_ += icl::length(next);
    Send(ListOf(next));
  }
}

void Scouting::Send(std::vector<std::uint32_t> indexes) {
  if (orders_.empty()) heard_ = link_.now();
  const std::uint64_t serial = *orders_.insert(link_.node().next_serial++).first;
  link_.Emit(ScoutChildren{link_.run(), serial, fork_, std::move(indexes), distractions_});
}

void Scouting::Tick() {
  if (is_under_way() && link_.now() - heard_ > kLongestSilence) GiveUp();
}

void Scouting::GiveUp() {
  stage_ = Stage::kBlind;
  orders_.clear();
  unseen_.clear();
  unasked_.clear();
}

}  // namespace tine::schedule
