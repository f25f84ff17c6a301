#include "tools/signals/parting.h"

#include <condition_variable>
#include <cstring>
#include <deque>
#include <unordered_map>

#include "base/affinity.h"
#include "base/threads.h"
#include "tools/signals/parallel_search.h"
#include "tools/signals/signal_names.h"

namespace tine {
namespace {

using probe::kNever;
using Signals = std::array<std::vector<Signal>, 2>;

// Replays one side on a thread of its own, a little ahead of whoever reads its changes.
class ChangeStream {
 public:
  struct Change {
    std::uint64_t time;
    std::uint32_t signal;
    std::uint32_t offset;  // In its batch's bytes.
  };

  ChangeStream(const ComparedTest& test, std::span<const Signal> signals, std::uint64_t from, std::uint64_t to)
      : signals_(signals), thread_(StartThread([=, this](const std::stop_token& stop) {
          Result<Halt> end = Produce(test, from, to, stop);
          const MutexLock lock(mutex_);
          end_ = std::move(end);
          changed_.notify_all();
        })) {}

  // kNever after the last.
  std::uint64_t NextTime(const std::stop_token& stop) {
    while (next_ == reading_.changes.size()) {
      const MutexLock lock(mutex_);
      changed_.wait(mutex_, stop, [&]() REQUIRES(mutex_) { return !ready_.empty() || end_; });
      if (ready_.empty() || stop.stop_requested()) return kNever;
      reading_ = std::move(ready_.front());
      ready_.pop_front();
      next_ = 0;
      changed_.notify_all();
    }
    return reading_.changes[next_].time;
  }

  std::pair<std::uint32_t, ByteView> Take() {
    const Change& change = reading_.changes[next_++];
    return {change.signal, ByteView(reading_.bytes).subspan(change.offset, signals_[change.signal].size_bytes)};
  }

  // Once NextTime has said kNever.
  Result<Halt> end() {
    const MutexLock lock(mutex_);
    return end_.value_or(Fail(ErrorKind::kCancelled, "stopped"));
  }

 private:
  struct Batch {
    std::vector<Change> changes;
    Bytes bytes;
  };
  static constexpr std::size_t kMostBatchesAhead = 2;

  Result<Halt> Produce(const ComparedTest& test, std::uint64_t from, std::uint64_t to, const std::stop_token& stop) {
    Batch batch;
    Sampler sampler(test.model, signals_, from,
                    [&](const Sampler::Time& time, std::span<const std::uint32_t> changed) -> Result<> {
                      for (const std::uint32_t signal : changed) {
                        batch.changes.push_back({time.time, signal, static_cast<std::uint32_t>(batch.bytes.size())});
                        Append(batch.bytes, sampler.BytesOfSignal(signal));
                      }
                      return {};
                    });
    const auto send = [&] {
      const MutexLock lock(mutex_);
      changed_.wait(mutex_, stop, [&]() REQUIRES(mutex_) { return ready_.size() < kMostBatchesAhead; });
      ready_.push_back(std::exchange(batch, {}));
      changed_.notify_all();
    };
    const auto on_log = [&](std::span<const std::uint64_t> log) -> Result<> {
      TRY(sampler.Add(log));
      send();
      return {};
    };
    const Halt end = TRY(test.timeline.Follow(from, to, sampler.watched(), on_log, stop));
    TRY(end.CheckHasTime());
    TRY(sampler.Finish());
    send();
    return end;
  }

  const std::span<const Signal> signals_;
  Batch reading_;
  std::size_t next_ = 0;
  Mutex mutex_;
  std::condition_variable_any changed_;
  std::deque<Batch> ready_ GUARDED_BY(mutex_);
  std::optional<Result<Halt>> end_ GUARDED_BY(mutex_);
  std::jthread thread_;
};

// Only `time`, `differences` and `ends_first`.
Result<Parting> Compare(const std::array<ComparedTest, 2>& tests, const Signals& signals, std::uint64_t from,
                        std::uint64_t to, const std::stop_token& stop) {
  std::array<ChangeStream, 2> streams = {ChangeStream(tests[0], signals[0], from, to),
                                         ChangeStream(tests[1], signals[1], from, to)};
  std::vector<std::array<Bytes, 2>> values(signals[0].size());
  std::array<std::uint64_t, 2> last_times = {kNever, kNever};
  std::vector<std::uint32_t> touched;
  for (std::uint64_t time = 0; time != kNever;) {
    time = std::min(streams[0].NextTime(stop), streams[1].NextTime(stop));
    touched.clear();
    for (const std::size_t side : {0, 1}) {
      while (time != kNever && streams[side].NextTime(stop) == time) {
        const auto [signal, value] = streams[side].Take();
        values[signal][side].assign(value.begin(), value.end());
        touched.push_back(signal);
      }
      if (streams[side].NextTime(stop) != kNever) continue;
      if (const Halt end = TRY(streams[side].end()); end.is_end_of_task()) last_times[side] = end.last_time();
    }
    if (time > std::ranges::min(last_times)) break;
    std::erase_if(touched, [&](std::uint32_t signal) { return values[signal][0] == values[signal][1]; });
    if (touched.empty()) continue;
    Parting parting = {time};
    for (const std::uint32_t signal : std::set(touched.begin(), touched.end())) {
      const auto text = [&](std::size_t side) {
        return values[signal][side].empty() ? "none yet" : FormatSignal(signals[side][signal], values[signal][side]);
      };
      parting.differences.push_back({signals[0][signal].name, {text(0), text(1)}});
    }
    return parting;
  }
  if (last_times[0] == last_times[1]) return Parting();
  return Parting{.time = std::ranges::min(last_times), .ends_first = last_times[0] < last_times[1] ? 0U : 1U};
}

}  // namespace

Result<Parting> FindParting(const std::array<ComparedTest, 2>& tests, std::string_view scope, std::uint64_t from) {
  const SignalList first = ListSignals(*tests[0].model.model, scope, kMostComparedWords);
  const SignalList second = ListSignals(*tests[1].model.model, scope, kMostComparedWords);
  std::unordered_map<std::string_view, const Signal*> by_name;
  for (const Signal& signal : second.signals) by_name[signal.name] = &signal;
  Signals signals;
  for (const Signal& signal : first.signals) {
    const Signal* other = by_name[signal.name];
    if (other == nullptr || other->size_bytes != signal.size_bytes) continue;
    signals[0].push_back(signal);
    signals[1].push_back(*other);
  }
  if (signals[0].empty())
    return Fail(ErrorKind::kBadInput, "the two runs' models have no signal in common{}",
                scope.empty() ? "" : " in that scope");

  const std::vector<TaskStretch> stretches = TRY(tests[0].timeline.StretchesUntil(kNever));
  std::vector<Parting> partings(stretches.size());
  const auto work = [&](std::size_t i, const std::stop_token& stop) -> Result<> {
    const std::uint64_t begin = std::max(from, i == 0 ? 0 : TRY(tests[0].timeline.FirstTimeOf(stretches[i])));
    const std::uint64_t end = i + 1 == stretches.size() ? kNever : TRY(tests[0].timeline.FirstTimeOf(stretches[i + 1]));
    if (begin < end) partings[i] = TRY(Compare(tests, signals, begin, end, stop));
    return {};
  };
  Parting parting;
  TRY(SearchInOrder(stretches.size(), CoresOfThisThread().size() / 2, work, [&](std::size_t i) -> Result<bool> {
    parting = std::move(partings[i]);
    return parting.time.has_value();
  }));
  parting.compared = signals[0].size();
  for (const Signal& memory : first.large_memories) parting.left_out.push_back(memory.name);
  return parting;
}

}  // namespace tine
