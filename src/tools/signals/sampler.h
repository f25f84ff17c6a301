#pragma once

#include <functional>

#include "tools/signals/probe.h"
#include "tools/signals/signal_value.h"

namespace tine {

// One of a design's models. It must outlive whatever comes of this.
struct ChosenModel {
  const RtlModel* model = nullptr;
  std::size_t index = 0;
};

std::unexpected<Error> FailAsTimeGoesBack(std::uint64_t from, std::uint64_t to);

// Turns a probe's log into the values that signals have after the last evaluation of each time.
class Sampler {
 public:
  struct Time {
    std::uint64_t time = 0;
    // No signal changed before the first of these, or after the last.
    std::uint64_t first_evaluation = 0;
    std::uint64_t last_evaluation = 0;
  };
  // For the first time, with all the signals, and then for each at which some have changed.
  using OnTime = std::function<Result<>(const Time& time, std::span<const std::uint32_t> changed)>;

  // All times up to `from` count as that one.
  Sampler(const ChosenModel& model, std::span<const Signal> signals, std::uint64_t from, OnTime on_time);

  const Watched& watched() const { return watched_; }
  Result<> Add(std::span<const std::uint64_t> log);
  Result<> Finish();

  // In place of Add, for a caller that calls Finish only after the times that it cares about. A signal has then
  // changed if it differs from what it was at the last of those.
  static Result<std::span<const std::uint64_t>> TakeRecord(std::span<const std::uint64_t>& log);
  std::uint64_t TimeOf(std::span<const std::uint64_t> record) const { return std::max(record[1], from_); }
  Result<> Apply(std::span<const std::uint64_t> record);
  // Then a record means the same to both.
  bool HasLayoutOf(const Sampler& other) const { return places_ == other.places_; }

  // Its `size_bytes`, as of the last call of `on_time`.
  ByteView BytesOfSignal(std::uint32_t signal) const { return In(settled_, signal); }

 private:
  ByteView In(const std::vector<std::uint64_t>& words, std::uint32_t signal) const;

  Watched watched_;
  const std::uint64_t from_;
  const OnTime on_time_;
  std::vector<abi::Range> places_;  // Of each signal, in bytes from the first word.
  std::vector<std::vector<std::uint32_t>> signals_in_word_;

  std::vector<std::uint64_t> latest_;
  std::vector<std::uint64_t> settled_;
  std::optional<Time> open_;
  std::uint64_t latest_time_ = 0;
  std::uint64_t times_ = 0;                 // That have been settled.
  std::vector<std::uint64_t> compared_at_;  // For each signal, which of them it was last looked at for.
  std::vector<std::uint8_t> is_dirty_;
  std::vector<std::uint32_t> dirty_words_;
  std::vector<std::uint32_t> changed_;
};

}  // namespace tine
