#pragma once

#include <set>

#include "compute/schedule/indexes.h"
#include "compute/schedule/kinds.h"

namespace tine::schedule {

// What each child of a fork is expected to take. Empty if nothing is known.
struct Forecast {
  std::vector<Effort> children;
  bool is_guess = false;             // No time was ever measured, so only their proportions mean anything.
  std::vector<std::uint32_t> kinds;  // See Kinds.
};

// Those of a fork's pending children that are long or large enough to be lent one by one. The rest follow as they would
// with no forecast.
class LongestFirst {
 public:
  LongestFirst() = default;
  // A child is large if it needs more than `slot_bytes`.
  LongestFirst(Forecast forecast, const Indexes& pending, std::uint64_t slot_bytes);

  // The longest that needs no more than `most_bytes`.
  std::optional<std::uint32_t> Next(std::uint64_t most_bytes = UINT64_MAX) const;
  // What the child has left to do. Zero if unknown.
  Effort Expected(std::uint32_t index) const;
  // The same, to rank the run by. A sample may be the longest of all.
  Effort Advertised(std::uint32_t index) const;
  // From its start to its end. Zero if unknown, or only guessed.
  Duration LengthOf(std::uint32_t index) const;
  // By how much its whole length should exceed that of a typical sibling.
  double LengthRatio(std::uint32_t index) const;
  std::size_t size() const { return pending_.size() + kinds_.size(); }
  Duration work() const { return Scaled(work_ns_) + kinds_.work(); }

  void OnPending(std::uint32_t index);
  void OnGone(std::uint32_t index);
  void OnCheckpoint(std::uint32_t index, Duration done, bool is_pending);
  void OnWorked(std::uint32_t index, Duration done) { kinds_.OnWorked(index, done); }
  void OnFinished(std::uint32_t index, Duration took);

 private:
  Duration Left(std::uint32_t index) const;
  // Whether it is in `kinds_` while it is pending. One that has begun has a place of its own.
  bool GoesByKind(std::uint32_t index) const { return kinds_.Has(index) && !left_.contains(index); }
  Duration Scaled(double nanoseconds) const;
  bool IsLentAlone(std::uint32_t index) const;

  Forecast forecast_;
  std::uint64_t slot_bytes_ = 0;
  Kinds kinds_;
  std::map<std::uint32_t, Duration> left_;                // Of those that have a checkpoint.
  std::set<std::pair<Duration, std::uint32_t>> pending_;  // By minus Left.
  double work_ns_ = 0;
  double typical_ns_ = 1;
  // Sums over the finished children, if the forecast is a guess.
  double guessed_ns_ = 0;
  double taken_ns_ = 0;
};

}  // namespace tine::schedule
