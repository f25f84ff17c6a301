#include "tools/signals/sampler.h"

#include <numeric>

namespace tine {
namespace {

constexpr std::uint64_t kWordBytes = sizeof(std::uint64_t);
constexpr std::size_t kRecordWords = sizeof(probe::Record) / kWordBytes;

std::unexpected<Error> FailAsDamaged() { return Fail(ErrorKind::kAbort, "the task wrote over the log of its signals"); }

}  // namespace

std::unexpected<Error> FailAsTimeGoesBack(std::uint64_t from, std::uint64_t to) {
  return Fail(ErrorKind::kBadInput,
              "the task's time goes back from {} to {}; give --evaluations to count those instead", from, to);
}

Sampler::Sampler(const ChosenModel& model, std::span<const Signal> signals, std::uint64_t from, OnTime on_time)
    : watched_{model.model, model.index},
      from_(from),
      on_time_(std::move(on_time)),
      places_(signals.size()),
      compared_at_(signals.size()) {
  std::vector<std::uint32_t> order(signals.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::sort(order, {}, [&](std::uint32_t i) { return std::pair(signals[i].base, signals[i].offset); });
  std::vector<probe::Span>& spans = watched_.spans;
  std::uint64_t words_before = 0;  // The last span.
  for (const std::uint32_t i : order) {
    const Signal& signal = signals[i];
    if (spans.empty() || spans.back().base != signal.base ||
        signal.offset >= spans.back().offset + (spans.back().words + 1) * kWordBytes) {
      words_before = signals_in_word_.size();
      spans.push_back({signal.base, signal.offset / kWordBytes * kWordBytes, 0});
    }
    const std::uint64_t begin = words_before * kWordBytes + signal.offset - spans.back().offset;
    places_[i] = {begin, begin + signal.size_bytes};
    const std::uint64_t end_word = (places_[i].end + kWordBytes - 1) / kWordBytes;
    signals_in_word_.resize(std::max(signals_in_word_.size(), end_word));
    spans.back().words = signals_in_word_.size() - words_before;
    for (std::uint64_t word = begin / kWordBytes; word < end_word; ++word) signals_in_word_[word].push_back(i);
    watched_.Prepare(signal);
  }
  latest_.resize(signals_in_word_.size());
  settled_.resize(latest_.size());
  is_dirty_.resize(latest_.size());
}

ByteView Sampler::In(const std::vector<std::uint64_t>& words, std::uint32_t signal) const {
  return {reinterpret_cast<const std::uint8_t*>(words.data()) + places_[signal].begin, places_[signal].size()};
}

Result<std::span<const std::uint64_t>> Sampler::TakeRecord(std::span<const std::uint64_t>& log) {
  if (log.size() < kRecordWords || log[2] > (log.size() - kRecordWords) / 2) return FailAsDamaged();
  const std::span record = log.first(kRecordWords + 2 * log[2]);
  log = log.subspan(record.size());
  return record;
}

Result<> Sampler::Apply(std::span<const std::uint64_t> record) {
  const std::uint64_t evaluation = record[0], time = record[1];
  if (time < latest_time_) return FailAsTimeGoesBack(latest_time_, time);
  open_ = {TimeOf(record), open_ ? open_->first_evaluation : evaluation, evaluation};
  latest_time_ = time;
  for (std::size_t i = kRecordWords; i < record.size(); i += 2) {
    const std::uint64_t word = record[i];
    if (word >= latest_.size()) return FailAsDamaged();
    latest_[word] = record[i + 1];
    if (is_dirty_[word] != 0) continue;
    is_dirty_[word] = 1;
    dirty_words_.push_back(word);
  }
  return {};
}

Result<> Sampler::Add(std::span<const std::uint64_t> log) {
  while (!log.empty()) {
    const std::span record = TRY(TakeRecord(log));
    if (open_ && TimeOf(record) > open_->time) TRY(Finish());
    TRY(Apply(record));
  }
  return {};
}

Result<> Sampler::Finish() {
  if (!open_) return {};
  const Time time = *std::exchange(open_, std::nullopt);
  ++times_;
  changed_.clear();
  for (const std::uint32_t word : dirty_words_) {
    for (const std::uint32_t signal : signals_in_word_[word]) {
      if (std::exchange(compared_at_[signal], times_) == times_) continue;
      if (times_ == 1 || !std::ranges::equal(In(latest_, signal), In(settled_, signal))) changed_.push_back(signal);
    }
  }
  for (const std::uint32_t word : dirty_words_) {
    settled_[word] = latest_[word];
    is_dirty_[word] = 0;
  }
  dirty_words_.clear();
  return changed_.empty() ? Result<>() : on_time_(time, changed_);
}

}  // namespace tine
