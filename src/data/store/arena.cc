#include "data/store/arena.h"

#include <sys/file.h>
#include <sys/mman.h>

#include <algorithm>
#include <bit>

#include "base/allocated_bytes.h"
#include "base/wakeup.h"
#include "data/store/streaming.h"

namespace tine {
namespace {

// Frames that sandboxes have mapped cannot be evicted, so an arena needs room beyond the budget. It is only addresses.
constexpr std::uint64_t kSlackBytes = 16ULL << 30;
constexpr std::uint32_t kAllFrames = ~0U;
constexpr std::int64_t kEnoughSpareFrames = 8 * kFramesPerSlab;
constexpr std::int64_t kMostSpareFrames = 4 * kEnoughSpareFrames;
constexpr std::int64_t kFramesOfLargeRun = (16 << 20) / kFrameBytes;
constexpr std::uint64_t kMostHarmlessStrayBytes = 4 * kSlabBytes;  // The rest of a few huge pages.
constexpr std::size_t kSlabsEmptiedAtOnce = 32;
// A process that is being started has all of the node's descriptors until it has loaded its program.
constexpr int kTriesToShare = 8;

std::size_t ThreadNumber() {
  static std::atomic<std::size_t> count;
  thread_local const std::size_t number = count++;
  return number;
}

std::uint32_t LowestOf(std::uint32_t frames) { return frames & -frames; }
std::int64_t BytesOf(std::uint32_t frames) { return std::popcount(frames) * std::int64_t{kFrameBytes}; }
std::uint64_t OffsetOf(std::uint32_t slab, std::uint32_t frames) {
  return slab * kSlabBytes + std::countr_zero(frames) * kFrameBytes;
}

}  // namespace

Result<std::shared_ptr<Arena>> Arena::Create(MemoryBudget& budget) {
  const std::uint64_t capacity_bytes = budget.limit_bytes() / kSlabBytes * kSlabBytes + kSlackBytes;
  const Fd file = TRY(Fd::InMemory("tine-arena", capacity_bytes));
  auto arena = std::make_shared<Arena>(budget);
  TRY(arena->Share(file));
  arena->mapping_ = TRY(Mapping::Aligned(file, capacity_bytes, kSlabBytes));
  return arena;
}

Arena::~Arena() {
  // Unmapping gigabytes at once would keep every other thread from changing the node's mappings meanwhile.
  for (SlabIndex index = 0; index < slabs_.size(); ++index) Advise(index, kAllFrames, MADV_DONTNEED);
  mapping_ = {};
  read_only_file_ = {};
  budget_.AddFrames(-resident_frames_ * std::int64_t{kFrameBytes});
  budget_.EndWarm(warm_frames_ * kFrameBytes);
  if (closed_) budget_.EndLeaving();
}

void Arena::Close() {
  if (!closed_.exchange(true)) budget_.BeginLeaving();
}

Result<> Arena::Share(const Fd& file) {
  read_only_file_ = TRY(file.ReopenReadOnly());
  if (flock(read_only_file_.get(), LOCK_EX | LOCK_NB) != 0) return FailWithErrno("cannot lock a run's memory");
  return {};
}

bool Arena::Clear(std::uint64_t most_kept_bytes, const std::stop_token& stop) {
  for (int tries = 1; !Share(read_only_file_); ++tries) {
    if (tries == kTriesToShare || !Sleep(std::chrono::milliseconds(1 << tries), stop)) return false;
  }
  const std::scoped_lock lock(giving_back_mutex_, mutex_);
  kept_bytes_ = 0;
  const std::map<SlabIndex, Time> clean = std::exchange(kept_slabs_, {});
  budget_.EndWarm(warm_frames_ * kFrameBytes);
  std::vector<SlabIndex> spared;
  for (SlabIndex index = 0; index < slabs_.size(); ++index) {
    if (slabs_[index].cold == 0 && (spared.size() + 1) * kSlabBytes <= most_kept_bytes) spared.push_back(index);
    Set(index, {.cold = slabs_[index].cold});
  }
  if (!EmptyAllBut(spared)) return false;
  for (const SlabIndex index : spared) {
    if (stop.stop_requested() || budget_.Excess(0) > 0) return false;
    const auto kept = clean.find(index);
    if (kept == clean.end()) StreamZerosInto(mapping_.bytes().subspan(index * kSlabBytes, kSlabBytes));
    kept_slabs_.emplace(index, kept == clean.end() ? std::chrono::steady_clock::now() : kept->second);
  }
  lanes_ = {};
  strays_.reset();
  fresh_bytes_ = 0;
  kept_bytes_ = kept_slabs_.size() * kSlabBytes;
  if (closed_.exchange(false)) budget_.EndLeaving();
  return true;
}

bool Arena::EmptyAllBut(std::span<const SlabIndex> spared) {
  for (std::size_t first = 0, end = 0; first * kSlabBytes < mapping_.bytes().size(); first = end) {
    if (!spared.empty() && spared.front() == first) {
      spared = spared.subspan(1);
      end = first + 1;
      continue;
    }
    end = first < slabs_.size() ? first + kSlabsEmptiedAtOnce : SIZE_MAX;
    end = std::min(end, spared.empty() ? mapping_.bytes().size() / kSlabBytes : spared.front());
    if (madvise(At(first * kSlabBytes).data(), (end - first) * kSlabBytes, MADV_REMOVE) != 0) return false;
    for (SlabIndex index = first; index < std::min(end, slabs_.size()); ++index) {
      resident_frames_ -= std::popcount(~slabs_[index].cold);
      budget_.AddFrames(-BytesOf(~slabs_[index].cold));
      Set(index, {});
    }
  }
  return true;
}

bool Arena::GiveBackKept(Time cleared_before) {
  const std::lock_guard giving_back(giving_back_mutex_);
  std::unique_lock lock(mutex_);
  // The lowest are taken first, so the highest are the oldest.
  if (kept_slabs_.empty() || kept_slabs_.rbegin()->second >= cleared_before) return false;
  Empty(lock, EndKeeping(std::prev(kept_slabs_.end())), kAllFrames);
  return true;
}

void Arena::WarmKeptSlab() {
  if (kept_slabs_.empty() || !budget_.KeepWarm(kSlabBytes)) return;
  Set(EndKeeping(kept_slabs_.begin()), {.warm = kAllFrames, .cold = 0});
}

Arena::SlabIndex Arena::EndKeeping(std::map<SlabIndex, Time>::iterator kept) {
  kept_bytes_ -= kSlabBytes;
  return kept_slabs_.extract(kept).key();
}

bool Arena::Lane::StartsSlab(std::uint32_t position) {
  if (std::exchange(next_position, position + 1) != position) {
    if (run > 1) last_run = run;  // A task's stack and the like come between its runs.
    run = 0;
  }
  ++run;
  return position % kFramesPerSlab == 0 && (run > kFramesPerSlab || last_run >= 2 * kFramesPerSlab);
}

Result<std::uint64_t> Arena::Take(Position position) {
  std::unique_lock lock(mutex_);
  Lane& lane = lanes_[ThreadNumber() % lanes_.size()];
  if (position && lane.StartsSlab(*position)) ChangeToWholeSlab(lane);
  const auto is_usable = [&](const Slab& slab) {
    return slab.warm != 0 || slab.cold == kAllFrames || (slab.cold != 0 && warm_slabs_.empty());
  };
  if (!lane.slab || !is_usable(slabs_[*lane.slab])) {
    if (warm_slabs_.empty()) WarmKeptSlab();
    ChangeSlab(lane, warm_slabs_.empty() ? TRY(FindColdSlab(/*wholly=*/false)) : warm_slabs_.begin()->second);
  }
  const SlabIndex index = *lane.slab;
  Slab& slab = slabs_[index];
  ++lane.frames_taken;
  if (const Frames frame = LowestOf(slab.warm)) {
    Set(index, {slab.warm & ~frame, slab.cold, slab.is_current});
    budget_.EndWarm(kFrameBytes);
    return OffsetOf(index, frame);
  }

  // A lane that has used one slab will hardly waste the next. But small pages that were freed a moment ago are better
  // than a huge one that a virtual machine has to ask its host for, and a host has enough of those for a small run.
  const bool is_bulk = std::max(lane.run, lane.last_run) >= kFramesPerSlab / 4 || resident_frames_ >= kFramesOfLargeRun;
  const Frames frame = LowestOf(slab.cold);
  const bool is_whole = slab.cold == kAllFrames && lane.frames_taken > kFramesPerSlab && is_bulk &&
                        budget_.KeepWarm(kSlabBytes - kFrameBytes);
  const Frames ahead = is_whole ? ~frame : 0;
  slab.cold &= ~(frame | ahead);
  if (const Result<> populated = Populate(lock, index, frame | ahead, is_whole ? TakeSparesAfter(index) : 0);
      !populated) {
    budget_.EndWarm(BytesOf(ahead));
    return std::unexpected(populated.error());
  }
  Set(index, {slabs_[index].warm | ahead, slabs_[index].cold, slabs_[index].is_current});
  return OffsetOf(index, frame);
}

Result<std::uint64_t> Arena::TakeSlab() {
  std::unique_lock lock(mutex_);
  if (!FindWhollyWarmSlab()) WarmKeptSlab();
  const std::optional<SlabIndex> warm = FindWhollyWarmSlab();
  const SlabIndex index = warm ? *warm : TRY(FindColdSlab(/*wholly=*/true));
  Set(index, {.cold = 0});
  if (warm) {
    budget_.EndWarm(kSlabBytes);
  } else {
    TRY(Populate(lock, index, kAllFrames));
  }
  return OffsetOf(index, kAllFrames);
}

void Arena::Release(std::uint64_t offset) {
  if (closed_) return;
  const auto index = static_cast<SlabIndex>(offset / kSlabBytes);
  const Frames frame = 1U << (offset % kSlabBytes / kFrameBytes);
  std::unique_lock lock(mutex_);
  const bool may_stay = budget_.KeepWarm(kFrameBytes);
  if (may_stay) Set(index, {slabs_[index].warm | frame, slabs_[index].cold, slabs_[index].is_current});
  if (!may_stay) Empty(lock, index, frame);
  if (may_stay ? spare_frames_ <= kMostSpareFrames : spare_frames_ < kFramesPerSlab) return;

  // The warmest goes, since emptying only part of a slab breaks up its huge page.
  const SlabIndex warmest = warm_slabs_.begin()->second;
  const Frames frames = slabs_[warmest].warm;
  Set(warmest, {.cold = slabs_[warmest].cold});
  budget_.EndWarm(BytesOf(frames));
  Empty(lock, warmest, frames);
}

bool Arena::ChargeForStrays() {
  const std::lock_guard lock(mutex_);  // A frame counts as resident from before it is filled until it has been emptied.
  const std::uint64_t known_bytes = resident_frames_ * kFrameBytes + kMostHarmlessStrayBytes;
  const std::uint64_t stray_bytes = std::max(AllocatedBytes(read_only_file_), known_bytes) - known_bytes;
  if (!strays_) strays_.emplace(ledger::CurrentTag());
  strays_->Resize(stray_bytes);
  return stray_bytes > 0;
}

bool Arena::HasSpare() const { return spare_frames_ >= kEnoughSpareFrames; }

void Arena::Set(SlabIndex index, const Slab& slab) {
  const Slab old = std::exchange(slabs_[index], slab);
  const int were_warm = std::popcount(old.warm);
  const int are_warm = std::popcount(slab.warm);
  warm_frames_ += are_warm - were_warm;
  if (!old.is_current) {
    if (warm_slabs_.erase({-were_warm, index}) != 0) spare_frames_ -= were_warm;
    cold_slabs_.erase(index);
  }
  if (slab.is_current) return;
  const Account::Scope nobody(nullptr);
  if (are_warm != 0) warm_slabs_.emplace(-are_warm, index);
  spare_frames_ += are_warm;
  if (slab.cold == kAllFrames) cold_slabs_.insert(index);
}

Result<Arena::SlabIndex> Arena::FindColdSlab(bool wholly) {
  if (!cold_slabs_.empty()) return *cold_slabs_.begin();
  if (slabs_.size() < mapping_.bytes().size() / kSlabBytes) {
    slabs_.emplace_back();
    return slabs_.size() - 1;
  }
  const auto found = std::ranges::find_if(slabs_, [](const Slab& slab) { return slab.cold != 0 && !slab.is_current; });
  if (wholly || found == slabs_.end()) {
    return Fail(ErrorKind::kUnavailable, "the run's tasks have more blocks mapped than the node can hold");
  }
  return found - slabs_.begin();
}

std::optional<Arena::SlabIndex> Arena::FindWhollyWarmSlab() const {
  if (warm_slabs_.empty() || slabs_[warm_slabs_.begin()->second].warm != kAllFrames) return std::nullopt;
  return warm_slabs_.begin()->second;
}

std::uint32_t Arena::TakeSparesAfter(SlabIndex index) {
  const std::int64_t most = std::min(resident_frames_.load() / 4, kEnoughSpareFrames - 1) / kFramesPerSlab;
  SlabIndex next = index + 1;
  for (; next <= index + most && next < mapping_.bytes().size() / kSlabBytes; ++next) {
    if ((next < slabs_.size() && !cold_slabs_.contains(next)) || !budget_.KeepWarm(kSlabBytes)) break;
    if (next == slabs_.size()) slabs_.emplace_back();
    Set(next, {.cold = 0});
  }
  return next - index - 1;
}

void Arena::ChangeSlab(Lane& lane, SlabIndex next) {
  if (lane.slab) Set(*lane.slab, {slabs_[*lane.slab].warm, slabs_[*lane.slab].cold});
  Set(next, {slabs_[next].warm, slabs_[next].cold, /*is_current=*/true});
  lane.slab = next;
}

// Unless that would take fresh memory while much is spare.
void Arena::ChangeToWholeSlab(Lane& lane) {
  if (lane.slab && slabs_[*lane.slab].warm == kAllFrames) return;
  if (!FindWhollyWarmSlab() && !HasSpare()) WarmKeptSlab();
  if (const std::optional<SlabIndex> warm = FindWhollyWarmSlab()) return ChangeSlab(lane, *warm);
  if (HasSpare()) return;
  if (const Result<SlabIndex> cold = FindColdSlab(/*wholly=*/true)) ChangeSlab(lane, *cold);
}

Result<> Arena::Populate(std::unique_lock<std::mutex>& lock, SlabIndex index, Frames frames, std::uint32_t spares) {
  resident_frames_ += std::popcount(frames) + spares * kFramesPerSlab;
  lock.unlock();
  budget_.AddFrames(BytesOf(frames) + spares * BytesOf(kAllFrames));
  fresh_bytes_ += BytesOf(frames) + spares * BytesOf(kAllFrames);
  if (frames == kAllFrames)
    huge_pages_.TryFill(mapping_.bytes().subspan(index * kSlabBytes, (1 + spares) * kSlabBytes));
  // One call instead of a fault for each page, and an error instead of SIGBUS. pwrite would take the whole file's lock.
  Result<> result;
  if (!Advise(index, frames, MADV_POPULATE_WRITE)) result = FailWithErrno("the host has no memory for a block");
  SlabIndex end_of_warm = index + 1;
  while (end_of_warm <= index + spares && Advise(end_of_warm, kAllFrames, MADV_POPULATE_WRITE)) ++end_of_warm;
  lock.lock();
  for (SlabIndex spare = index + 1; spare < end_of_warm; ++spare) Set(spare, {.warm = kAllFrames, .cold = 0});
  for (SlabIndex spare = end_of_warm; spare <= index + spares; ++spare) {
    budget_.EndWarm(kSlabBytes);
    Empty(lock, spare, kAllFrames);
  }
  if (!result) Empty(lock, index, frames);
  return result;
}

void Arena::Empty(std::unique_lock<std::mutex>& lock, SlabIndex index, Frames frames) {
  lock.unlock();
  Advise(index, frames, MADV_REMOVE);
  budget_.AddFrames(-BytesOf(frames));
  lock.lock();
  resident_frames_ -= std::popcount(frames);
  Set(index, {slabs_[index].warm, slabs_[index].cold | frames, slabs_[index].is_current});
}

bool Arena::Advise(SlabIndex index, Frames frames, int advice) const {
  while (frames != 0) {
    const Frames run = frames & ~(frames + LowestOf(frames));
    const MutableByteView bytes(At(OffsetOf(index, run)).data(), BytesOf(run));
    if (madvise(bytes.data(), bytes.size(), advice) != 0) {
      if (advice != MADV_POPULATE_WRITE || errno != EINVAL) return false;
      // Linux before 5.14 lacks it. A load makes a page of a shared file too.
      for (std::size_t at = 0; at < bytes.size(); at += getpagesize())
        std::ignore = +*static_cast<volatile std::uint8_t*>(&bytes[at]);
    }
    frames &= ~run;
  }
  return true;
}

}  // namespace tine
