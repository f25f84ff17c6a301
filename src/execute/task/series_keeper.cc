#include "execute/task/series_keeper.h"

#include <algorithm>

#include "execute/task/checkpoint_thinning.h"

namespace tine {

bool SeriesKeeper::IsDue(const Occasion& occasion) {
  leader_wants_it_ = leader_ != nullptr && leader_->IsDue(occasion);
  if (leader_wants_it_) return true;
  if (leader_ != nullptr && saved_ && !occasion.is_failing)
    return last_ && Clock::now() - *saved_ >= LongestWaitForLeader();
  const Clock::time_point now = Clock::now();
  if (!saved_) saved_ = now;
  return occasion.is_failing && last_ ? true : IsWorthIt(now - *saved_, occasion);
}

// The first step back from a failure replays all since the last checkpoint, and any other time all of a gap. So it adds
// those that cost next to nothing, and those that split a long gap. See journal/kept-checkpoints.md.
SeriesKeeper::Duration SeriesKeeper::LongestWaitForLeader() const {
  constexpr int kTimePerPause = 500;  // A pause includes the wait for the task's log.
  constexpr int kLeastTimePerCost = 250;
  constexpr Duration kShortest = std::chrono::milliseconds(750);
  return std::clamp(kTimePerPause * last_pause_, kShortest,
                    std::max<Duration>(kUsualCheckpointGap, kLeastTimePerCost * last_cost_));
}

bool SeriesKeeper::IsWorthIt(Duration unsaved, const Occasion& occasion) {
  constexpr Duration kCostPerByte{1};
  if (unsaved < next_look_ || series_.is_closed()) return false;
  estimated_bytes_ = occasion.estimate_bytes_without_chunks();
  const auto grown_bytes = static_cast<std::int64_t>(estimated_bytes_ - last_estimated_bytes_);
  const Duration interval = pace_.time_per_cost * (last_cost_ + kCostPerByte * std::max<std::int64_t>(grown_bytes, 0));
  if (unsaved >= interval) return true;
  next_look_ = std::clamp<Duration>(interval, unsaved + unsaved / 8, 2 * unsaved);  // A task may shrink.
  return false;
}

bool SeriesKeeper::Retain(const Hash& hash) {
  const bool leader_has_it = !leader_wants_it_ || leader_->Retain(hash);
  return writer().Retain(hash) && leader_has_it;
}

Result<> SeriesKeeper::Add(const Hash& hash, Blob blob) {
  writer().Add(hash, blob.bytes());
  return !leader_wants_it_ || leader_->Retain(hash) ? Result<>() : leader_->Add(hash, std::move(blob));
}

bool SeriesKeeper::RetainChunk(const Hash& hash) {
  const bool leader_has_it = !leader_wants_it_ || leader_->RetainChunk(hash);
  return writer().RetainChunk(hash) && leader_has_it;
}

Result<> SeriesKeeper::AddChunk(const Hash& hash, Blob blob) {
  writer().AddChunk(hash, blob.bytes());
  return !leader_wants_it_ || leader_->RetainChunk(hash) ? Result<>() : leader_->AddChunk(hash, std::move(blob));
}

Result<> SeriesKeeper::Finish(const Result<Checkpoint>& checkpoint, const CheckpointCost& cost) {
  last_.reset();
  if (checkpoint && checkpoint->position) last_ = std::move(writer()).Finish(*checkpoint, TimeOf(*checkpoint));
  writer_.reset();
  saved_ = Clock::now();
  next_look_ = pace_.shortest_interval;
  last_cost_ = cost.processor;
  last_pause_ = cost.pause;
  if (leader_ != nullptr && !leader_wants_it_) added_cost_ += cost.processor;
  last_estimated_bytes_ = estimated_bytes_;
  return std::exchange(leader_wants_it_, false) ? leader_->Finish(checkpoint, cost) : Result<>();
}

}  // namespace tine
