#include "tools/signals/condition_search.h"

#include "base/affinity.h"
#include "tools/signals/parallel_search.h"

namespace tine {
namespace {

using probe::kNever;
using Found = Result<std::optional<Match>>;

// Among the evaluations from `first` to `last`.
struct Search {
  Found InAll(const std::stop_token& stop) const {
    std::vector<std::optional<Match>> matches(stretches.size());  // The nearest first.
    std::optional<Match> found;
    const auto search = [&](std::size_t begin, std::size_t end) {
      const auto work = [&](std::size_t i, const std::stop_token& enough) -> Result<> {
        const std::stop_source either;
        const auto end_it = [&either] { either.request_stop(); };
        const std::stop_callback if_enough(enough, end_it);
        const std::stop_callback if_stopped(stop, end_it);
        matches[begin + i] = TRY(In(is_forward ? begin + i : stretches.size() - 1 - begin - i, either.get_token()));
        return {};
      };
      return SearchInOrder(end - begin, CoresOfThisThread().size(), work, [&](std::size_t i) -> Result<bool> {
        found = matches[begin + i];
        return found.has_value();
      });
    };
    const std::size_t near = std::min<std::size_t>(2, stretches.size());
    TRY(search(0, near));
    if (!found) TRY(search(near, stretches.size()));
    return found;
  }

  Found In(std::size_t index, const std::stop_token& stop) const {
    const std::uint64_t from = std::max(first, TRY(timeline.FirstEvaluationOf(stretches[index])));
    std::uint64_t to = last;
    if (index + 1 < stretches.size()) to = std::min(to, TRY(timeline.FirstEvaluationOf(stretches[index + 1])) - 1);
    if (to < from) return std::nullopt;

    // Only the next evaluation shows whether one was the last of its time.
    ReplayPlan plan = {
        .orders = {.until_evaluation = to + 1, .sample_from_evaluation = from, .stops_at_match = is_forward},
        .watched = watched};
    std::vector<Halt> halts;  // There is one more at a fork.
    plan.on_halt = [&](const HaltedTask& task) -> Result<> {
      if (task.simulation.instances[watched.model_index].latest != 0)
        TRY(task.RootOf(*watched.model, watched.model_index));
      halts.push_back(task);
      return {};
    };
    TRY(TRY(timeline.Replay(stretches[index], plan, stop)).CheckHasTime());

    std::vector<Match> matches;
    for (const Halt& halt : halts) {
      const auto [settled, latest] = halt.matches;
      if (settled.number != 0) matches.push_back({.evaluation = settled});
      if (latest.number == 0 || latest.number > to) continue;
      if (halt.is_end_of_task() || TRY(timeline.Find({latest.time}, nullptr, stop)).evaluation == latest.number) {
        matches.push_back({.evaluation = latest, .is_at_end = halt.simulation.is_evaluating != 0});
      }
    }
    if (matches.empty()) return std::nullopt;
    return is_forward ? matches.front() : matches.back();
  }

  TaskTimeline& timeline;
  const Watched& watched;
  std::span<const TaskStretch> stretches;
  bool is_forward = false;
  std::uint64_t first = 1;
  std::uint64_t last = kNever - 1;
};

}  // namespace

Found FindNextMatch(TaskTimeline& timeline, const Watched& watched, probe::Evaluation from,
                    const std::stop_token& stop) {
  const std::vector<TaskStretch> all = TRY(timeline.StretchesUntil(kNever));
  const std::size_t passed = std::min(TRY(timeline.StretchesThrough(from.number + 1)).size(), all.size()) - 1;
  const Search search = {.timeline = timeline,
                         .watched = watched,
                         .stretches = std::span(all).subspan(passed),
                         .is_forward = true,
                         .first = from.number + 1};
  return search.InAll(stop);
}

Found FindLastMatch(TaskTimeline& timeline, const Watched& watched, probe::Evaluation from,
                    const std::stop_token& stop) {
  if (from.number <= 1) return std::nullopt;
  const std::vector<TaskStretch> stretches = TRY(timeline.StretchesThrough(from.number - 1));
  return Search{.timeline = timeline, .watched = watched, .stretches = stretches, .last = from.number - 1}.InAll(stop);
}

}  // namespace tine
