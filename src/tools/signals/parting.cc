#include "tools/signals/parting.h"

#include <atomic>
#include <condition_variable>
#include <deque>
#include <unordered_map>

#include "base/affinity.h"
#include "base/threads.h"
#include "tools/signals/last_time.h"
#include "tools/signals/parallel_search.h"
#include "tools/signals/signal_names.h"

namespace tine {
namespace {

using probe::kNever;
using Signals = std::array<std::vector<Signal>, 2>;
using Words = std::span<const std::uint64_t>;

// Both times are part of it.
struct Window {
  std::uint64_t from = 0;
  std::uint64_t to = kNever;
  std::array<std::optional<TaskStretch>, 2> starts = {};
};

// Replays one side on a thread of its own, a little ahead of whoever reads its probe's records.
class RecordStream {
 public:
  RecordStream(TaskTimeline& timeline, const Watched& watched, const Window& window, std::size_t side)
      : thread_(StartThread([&, side, this](const std::stop_token& stop) {
          const auto send = [&](Words log) -> Result<> {
            std::vector<std::uint64_t> copy(log.begin(), log.end());
            const MutexLock lock(mutex_);
            changed_.wait(mutex_, stop, [&]() REQUIRES(mutex_) { return ready_.size() < kMostLogsAhead; });
            ready_.push_back(std::move(copy));
            changed_.notify_all();
            return {};
          };
          Result<Halt> end = timeline.Follow(window.from, window.to, watched, send, stop, window.starts[side]);
          const MutexLock lock(mutex_);
          end_ = std::move(end);
          changed_.notify_all();
        })) {}

  // Valid until the next call. Empty after the last.
  Result<Words> Next(const std::stop_token& stop) {
    while (unread_.empty()) {
      const MutexLock lock(mutex_);
      changed_.wait(mutex_, stop, [&]() REQUIRES(mutex_) { return !ready_.empty() || end_; });
      if (stop.stop_requested()) return Fail(ErrorKind::kCancelled, "stopped");
      if (ready_.empty() && end_) {
        const Halt end = TRY(Result<Halt>(*end_));
        TRY(end.CheckHasTime());
        if (end.why == Halt::Why::kEndOfLog) return FailAsLogEnds(end);
        if (end.is_end_of_task()) last_time_ = end.last_time();
        return Words();
      }
      unread_ = reading_ = std::move(ready_.front());
      ready_.pop_front();
      changed_.notify_all();
    }
    return Sampler::TakeRecord(unread_);
  }

  // The task's, once all has been read, if it ended in the window. Otherwise kNever.
  std::uint64_t last_time() const { return last_time_; }

 private:
  static constexpr std::size_t kMostLogsAhead = 2;

  std::vector<std::uint64_t> reading_;
  Words unread_;
  std::uint64_t last_time_ = kNever;
  Mutex mutex_;
  std::condition_variable_any changed_;
  std::deque<std::vector<std::uint64_t>> ready_ GUARDED_BY(mutex_);
  std::optional<Result<Halt>> end_ GUARDED_BY(mutex_);
  std::jthread thread_;
};

// Only `time`, `differences`, `ends_first` and `ends_then`.
Result<Parting> Compare(const std::array<ComparedTest, 2>& tests, const Signals& signals, const Window& window,
                        const std::stop_token& stop) {
  std::vector<std::uint32_t> touched;
  const auto touch = [&](const Sampler::Time& /*time*/, std::span<const std::uint32_t> changed) -> Result<> {
    touched.insert(touched.end(), changed.begin(), changed.end());
    return {};
  };
  std::array samplers = {Sampler(tests[0].model, signals[0], window.from, touch),
                         Sampler(tests[1].model, signals[1], window.from, touch)};
  std::array<RecordStream, 2> streams = {RecordStream(tests[0].timeline, samplers[0].watched(), window, 0),
                                         RecordStream(tests[1].timeline, samplers[1].watched(), window, 1)};
  const bool have_one_layout = samplers[0].HasLayoutOf(samplers[1]);
  std::array<Words, 2> records;
  for (const std::size_t side : {0, 1}) records[side] = TRY(streams[side].Next(stop));
  const auto next_time = [&](std::size_t side) {
    return records[side].empty() ? kNever : samplers[side].TimeOf(records[side]);
  };
  std::array<bool, 2> has_values = {};
  for (std::uint64_t time = 0; (time = std::min(next_time(0), next_time(1))) != kNever;) {
    // The signals were equal before this time. If both sides make the same stores, they still are.
    bool are_stores_alike = have_one_layout;
    while (next_time(0) == time || next_time(1) == time) {
      // The first word is the evaluation's number.
      are_stores_alike = are_stores_alike && next_time(0) == next_time(1) &&
                         std::ranges::equal(records[0].subspan(1), records[1].subspan(1));
      for (const std::size_t side : {0, 1}) {
        if (next_time(side) != time) continue;
        TRY(samplers[side].Apply(records[side]));
        has_values[side] = true;
        records[side] = TRY(streams[side].Next(stop));
      }
    }
    if (time > std::min(streams[0].last_time(), streams[1].last_time())) break;
    if (are_stores_alike) continue;
    for (Sampler& sampler : samplers) TRY(sampler.Finish());
    std::erase_if(touched, [&](std::uint32_t signal) {
      return has_values[0] && has_values[1] &&
             std::ranges::equal(samplers[0].BytesOfSignal(signal), samplers[1].BytesOfSignal(signal));
    });
    if (touched.empty()) continue;
    Parting parting = {.time = time, .ends_then = {streams[0].last_time() == time, streams[1].last_time() == time}};
    for (const std::uint32_t signal : std::set(touched.begin(), touched.end())) {
      const auto text = [&](std::size_t side) {
        return has_values[side] ? FormatSignal(signals[side][signal], samplers[side].BytesOfSignal(signal))
                                : "none yet";
      };
      parting.differences.push_back(
          {signals[0][signal].name, {text(0), text(1)}, signals[0][signal].variable->drive_rank});
    }
    return parting;
  }
  const std::array last_times = {streams[0].last_time(), streams[1].last_time()};
  if (std::ranges::min(last_times) < window.from)
    return Fail(ErrorKind::kBadInput, "the task ended earlier, at time {}", std::ranges::min(last_times));
  if (std::ranges::min(last_times) != kNever && !has_values[0] && !has_values[1])
    return Fail(ErrorKind::kBadInput, "from time {} on, the task evaluated that model in neither run", window.from);
  if (last_times[0] == last_times[1]) return Parting();
  return Parting{.time = std::ranges::min(last_times), .ends_first = last_times[0] < last_times[1] ? 0U : 1U};
}

bool IsLater(const TaskStretch& one, const TaskStretch& other) {
  return std::pair(other.generation, one.start.position.progress) >
         std::pair(one.generation, other.start.position.progress);
}

// Replays up to `time` with nothing watched, and gives the last start before it. Nothing, if the task ends first.
Result<std::optional<TaskStretch>> RunAhead(TaskTimeline& timeline, const TaskStretch& known, std::uint64_t time,
                                            const std::stop_token& stop) {
  const auto best_start = [&] {
    const auto stretches = timeline.StretchesUntil(time);
    return stretches && IsLater(stretches->back(), known) ? stretches->back() : known;
  };
  if (TRY(timeline.Replay(best_start(), {.orders = {.until_time = time}}, stop)).is_end_of_task()) return std::nullopt;
  return best_start();
}

// As Compare, on several cores. Watching can cost ten times what the model does. So each side runs ahead unwatched, and
// leaves checkpoints from which up to `most_at_once` windows are compared. Where they are cut changes no answer.
Result<Parting> CompareInWindows(const std::array<ComparedTest, 2>& tests, const Signals& signals, const Window& whole,
                                 std::size_t most_at_once, const OnAlike& on_alike, const std::stop_token& stop) {
  constexpr std::uint64_t kShortestLength = 1024;
  constexpr std::chrono::seconds kLongestRunAhead(1);
  std::array<TaskStretch, 2> starts;
  for (const std::size_t side : {0, 1}) starts[side] = TRY(tests[side].timeline.StretchesUntil(whole.from)).back();
  std::stop_source comparing, running_ahead;
  const std::stop_callback on_stop(stop, [&] {
    comparing.request_stop();
    running_ahead.request_stop();
  });
  const auto is_answer = [](const Result<Parting>& parting) { return !parting || parting->time; };
  std::deque<std::pair<std::uint64_t, std::future<Result<Parting>>>> pending;  // Each with its last time.
  const auto start_comparing = [&](std::uint64_t from, std::uint64_t to) {
    pending.emplace_back(to, StartAsync([&, window = Window{from, to, {starts[0], starts[1]}}] {
                           Result<Parting> parting = Compare(tests, signals, window, comparing.get_token());
                           if (is_answer(parting)) running_ahead.request_stop();
                           return parting;
                         }));
  };
  Result<Parting> first = Parting();
  const auto await_all_but = [&](std::size_t count) {
    for (; !pending.empty() && !is_answer(first); pending.pop_front()) {
      auto& [to, parting] = pending.front();
      if (pending.size() <= count && parting.wait_for(std::chrono::seconds(0)) != std::future_status::ready) return;
      first = parting.get();
      if (!is_answer(first) && pending.size() > 1) on_alike(to);
    }
  };

  for (std::uint64_t from = whole.from, length = kShortestLength; !is_answer(first);) {
    const std::uint64_t to = from + std::min(length, whole.to - from);
    start_comparing(from, to);
    if (to == whole.to) break;
    const auto began = std::chrono::steady_clock::now();
    const auto run_ahead = [&](std::size_t side) {
      return RunAhead(tests[side].timeline, starts[side], to, running_ahead.get_token());
    };
    auto second = StartAsync([&] { return run_ahead(1); });
    const Result<std::optional<TaskStretch>> one = run_ahead(0), other = second.get();
    if (!one || !other) start_comparing(to, whole.to);  // If the error matters, it comes up again in its turn.
    if (!one || !other || !*one || !*other) break;
    if (!IsLater(**one, starts[0]) || !IsLater(**other, starts[1])) {
      length = 4 * std::min(length, kNever / 4);
    } else if (std::chrono::steady_clock::now() - began > kLongestRunAhead) {
      length = std::max(length / 2, kShortestLength);
    }
    starts = {**one, **other};
    from = to;
    await_all_but(most_at_once - 1);
  }
  await_all_but(0);
  comparing.request_stop();
  return first;
}

Result<Parting> CompareToTheEnd(const std::array<ComparedTest, 2>& tests, const Signals& signals, std::uint64_t from,
                                const OnAlike& on_alike) {
  for (const std::size_t side : {0, 1}) {
    if (tests[side].timeline.CheckHasEnd()) continue;
    // One that may never end is followed only as far as the other goes.
    const std::uint64_t last_time = TRY(tests[1 - side].timeline.Find({})).time;
    Parting parting = TRY(Compare(tests, signals, {from, std::max(from, last_time)}, {}));
    if (!parting.time) TRY(tests[side].timeline.CheckHasEnd());
    return parting;
  }
  const std::vector<TaskStretch> stretches =
      TRY(tests[0].timeline.StretchesUntil(kNever - 1));  // Only those whose times are known.
  std::vector<Parting> partings(stretches.size());
  const std::size_t pairs_of_cores = CoresOfThisThread().size() / 2;
  const std::size_t skipped = std::min(TRY(tests[0].timeline.StretchesUntil(from)).size(), stretches.size()) - 1;
  const std::size_t windows_at_once = pairs_of_cores / (stretches.size() - skipped);
  std::atomic<std::size_t> alike = 0;  // So many stretches, from the first.
  const auto work = [&](std::size_t i, const std::stop_token& stop) -> Result<> {
    const std::uint64_t begin = std::max(from, i == 0 ? 0 : TRY(tests[0].timeline.FirstTimeOf(stretches[i])));
    const std::uint64_t end = i + 1 == stretches.size() ? kNever : TRY(tests[0].timeline.FirstTimeOf(stretches[i + 1]));
    if (begin >= end) return {};
    const auto on_window = [&](std::uint64_t time) {
      if (i == alike) on_alike(time);
    };
    partings[i] =
        TRY(windows_at_once > 1 ? CompareInWindows(tests, signals, {begin, end}, windows_at_once, on_window, stop)
                                : Compare(tests, signals, {begin, end}, stop));
    return {};
  };
  Parting parting;
  TRY(SearchInOrder(stretches.size(), pairs_of_cores, work, [&](std::size_t i) -> Result<bool> {
    parting = std::move(partings[i]);
    if (parting.time) return true;
    if (i >= skipped && i + 1 < stretches.size()) {
      if (const std::uint64_t end = TRY(tests[0].timeline.FirstTimeOf(stretches[i + 1])); end != kNever) on_alike(end);
    }
    ++alike;
    return false;
  }));
  return parting;
}

// A word of a memory, as in "regs[#4]", whether or not its model knows the RTL's indices.
std::string NameByPosition(const Signal& word) {
  std::string name = word.variable->name;
  std::uint64_t offset = word.offset - word.variable->offset;
  for (const RtlVariable::Dimension& each : std::span(word.variable->words).first(word.indices)) {
    name += fmt::format("[#{}]", offset / std::max<std::uint64_t>(each.stride_bytes, 1));
    offset %= std::max<std::uint64_t>(each.stride_bytes, 1);
  }
  return name;
}

// Not so a member of each of many structs.
bool IsWhole(const Signal& signal) {
  const auto words = std::span(signal.variable->words).subspan(signal.indices);
  return words.empty() || signal.size_bytes == words[0].count * words[0].stride_bytes;
}

struct Pairing {
  // Pairs those of one name and width.
  void Add(std::span<const Signal> first, std::span<const Signal> second) {
    std::unordered_map<std::string, const Signal*> by_name;
    for (const Signal& signal : second) by_name[signal.name] = by_name[NameByPosition(signal)] = &signal;
    std::vector<bool> is_paired(second.size());
    for (const Signal& signal : first) {
      const Signal* other = by_name[signal.name];
      if (const Signal* placed = other == nullptr ? by_name[NameByPosition(signal)] : nullptr) {
        if (signal.name.contains("[#") || placed->name.contains("[#")) other = placed;
      }
      if (other == nullptr || other->size_bytes != signal.size_bytes || !IsWhole(signal) || !IsWhole(*other)) {
        unpaired.insert(signal.variable->name);
        continue;
      }
      is_paired[other - second.data()] = true;
      signals[0].push_back(signal);
      signals[1].push_back(*other);
    }
    for (std::size_t i = 0; i < second.size(); ++i) {
      if (!is_paired[i]) unpaired.insert(second[i].variable->name);
    }
  }

  // Takes out the whole of each variable that has one of the `differences`, and returns their names.
  std::set<std::string> Remove(std::span<const Parting::Difference> differences) {
    std::set<std::string_view> words;
    for (const Parting::Difference& difference : differences) words.insert(difference.signal);
    std::set<std::string> variables;
    for (const Signal& signal : signals[0]) {
      if (words.contains(signal.name)) variables.insert(signal.variable->name);
    }
    Signals kept;
    for (std::size_t i = 0; i < signals[0].size(); ++i) {
      if (variables.contains(signals[0][i].variable->name)) continue;
      for (const std::size_t side : {0, 1}) kept[side].push_back(std::move(signals[side][i]));
    }
    signals = std::move(kept);
    return variables;
  }

  Signals signals;
  std::set<std::string> unpaired;
};

// Whether reading all large memories after each evaluation up to `time` takes no more than about a minute.
Result<bool> AreSoonCompared(const ComparedTest& test, std::string_view scope, std::uint64_t time) {
  constexpr std::uint64_t kMostBytesRead = 256 * 1024 * abi::kMiB;
  std::uint64_t size_bytes = 1;
  const SignalList list = ListSignals(*test.model.model, scope, kMostComparedWords);
  for (const Signal& memory : list.large_memories) size_bytes += memory.size_bytes;
  return TRY(test.timeline.Find({time})).evaluation <= kMostBytesRead / size_bytes;
}

}  // namespace

Result<Parting> FindParting(const std::array<ComparedTest, 2>& tests, std::string_view scope, std::uint64_t from,
                            bool are_one_execution, const OnAlike& on_alike) {
  if (from == kNever) return Fail(ErrorKind::kBadInput, "no task comes to time {}", from);
  const auto compare = [&](bool with_large_memories, bool others_part_later = false) -> Result<Parting> {
    const std::uint64_t most_words = with_large_memories ? kMostWordsOfScope : kMostComparedWords;
    const SignalList first = ListSignals(*tests[0].model.model, scope, most_words);
    const SignalList second = ListSignals(*tests[1].model.model, scope, most_words);
    Pairing pairing;
    pairing.Add(first.signals, second.signals);
    std::set<std::string> left_out;
    if (with_large_memories) {
      pairing.Add(first.large_memories, second.large_memories);
    } else {
      for (const SignalList* list : {&first, &second}) {
        for (const Signal& memory : list->large_memories) left_out.insert(memory.name);
      }
    }
    Parting parting =
        pairing.signals[0].empty() ? Parting() : TRY(CompareToTheEnd(tests, pairing.signals, from, on_alike));
    // No reset clears a RAM, so one that differs all along would hide what `from` is given to find.
    if (others_part_later && from > 0 && parting.time == from) {
      std::set<std::string> earlier;
      const Parting before = TRY(Compare(tests, pairing.signals, {from - 1, from}, {}));
      for (const Parting::Difference& each : before.differences) earlier.insert(each.signal);
      std::erase_if(parting.differences,
                    [&](const auto& each) { return before.time == from || !earlier.contains(each.signal); });
      const std::set<std::string> unlike = pairing.Remove(parting.differences);
      parting = TRY(CompareToTheEnd(tests, pairing.signals, from, on_alike));
      parting.unlike_from_start.assign(unlike.begin(), unlike.end());
    }
    if (parting.ends_then[0] || parting.ends_then[1]) TRY(CompareLastTime(tests, pairing.signals, parting));
    parting.compared = pairing.signals[0].size();
    parting.left_out.assign(left_out.begin(), left_out.end());
    parting.uncompared.assign(pairing.unpaired.begin(), pairing.unpaired.end());
    return parting;
  };
  Parting parting = TRY(compare(/*with_large_memories=*/false));
  if (are_one_execution && parting.compared != 0) parting.left_out.clear();
  if (!parting.left_out.empty() && (!parting.time || TRY(AreSoonCompared(tests[0], scope, *parting.time))))
    parting = TRY(compare(/*with_large_memories=*/true, /*others_part_later=*/parting.time > from));
  if (parting.compared != 0) return parting;
  return Fail(ErrorKind::kBadInput, "the two runs' models have no signal in common{}",
              scope.empty() ? "" : " in that scope");
}

}  // namespace tine
