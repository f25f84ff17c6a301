#pragma once

#include <optional>

#include "execute/task/checkpoint_series.h"

namespace tine {

// Puts an attempt's checkpoints in a series, and has it take one more as it fails. For the attempt's thread.
class SeriesKeeper : public CheckpointKeeper {
 public:
  using Duration = std::chrono::nanoseconds;
  struct Pace {
    Duration shortest_interval;
    int time_per_cost = 0;  // An interval is at least so many times what a checkpoint costs.
  };

  SeriesKeeper(CheckpointSeries& series, Pace pace) : series_(series), pace_(pace) {}

  // From now on it gets that keeper's checkpoints too, and so takes far fewer of its own.
  void Follow(CheckpointKeeper& leader) { leader_ = &leader; }

  Duration last_cost() const { return last_cost_; }
  // Of those that it has added to its leader's.
  Duration added_cost() const { return added_cost_; }
  // Null if the last one was not kept.
  const std::shared_ptr<CheckpointSeries::Entry>& last() const { return last_; }

  CheckpointKeeper* ForLosses() override { return leader_; }
  bool IsDue(const Occasion& occasion) override;
  bool Retain(const Hash& hash) override;
  Result<> Add(const Hash& hash, Blob blob) override;
  bool RetainChunk(const Hash& hash) override;
  Result<> AddChunk(const Hash& hash, Blob blob) override;
  Result<> Finish(const Result<Checkpoint>& checkpoint, const CheckpointCost& cost) override;

 private:
  using Clock = std::chrono::steady_clock;

  // What thinning goes by.
  virtual Duration TimeOf(const Checkpoint& checkpoint) { return checkpoint.work; }

  Duration LongestWaitForLeader() const;
  bool IsWorthIt(Duration unsaved, const Occasion& occasion);
  CheckpointSeries::Writer& writer() { return writer_ ? *writer_ : writer_.emplace(series_); }

  CheckpointSeries& series_;
  const Pace pace_;
  CheckpointKeeper* leader_ = nullptr;
  bool leader_wants_it_ = false;
  std::optional<CheckpointSeries::Writer> writer_;
  std::shared_ptr<CheckpointSeries::Entry> last_;

  std::optional<Clock::time_point> saved_;
  Duration next_look_ = pace_.shortest_interval;
  Duration last_cost_{};
  Duration last_pause_{};
  Duration added_cost_{};
  std::uint64_t estimated_bytes_ = 0;
  std::uint64_t last_estimated_bytes_ = 0;  // When the last one was taken.
};

}  // namespace tine
