#include "tools/report/profile_advice.h"

#include <algorithm>

namespace tine {
namespace {

using namespace std::chrono_literals;
using enum Phase;
using Seconds = ProfileReport::Seconds;

constexpr double kEfficientShare = 0.7;
constexpr Seconds kTooShortToMatter = 100ms;
constexpr Seconds kTinyTask = 200us;  // About ten times what it takes to start and join one.

std::string Percent(Seconds part, Seconds whole) { return fmt::format("{:.0f}%", 100 * part / whole); }

Phase Largest(const PhaseTimes& times, std::initializer_list<Phase> phases) {
  return std::ranges::max(phases, {}, [&](Phase phase) { return times[phase]; });
}

// `share` is such as "40% of the core time".
Advice ForPhase(Phase phase, const std::string& share) {
  switch (phase) {
    case kPaging:
      return {"paging", fmt::format("Paging takes {}: give each task more work for the memory that it "
                                    "touches, and keep that memory close together.",
                                    share)};
    case kMerging:
      return {"merging", fmt::format("Merging takes {}: have each task write less, in one contiguous range, and drop "
                                     "scratch writes with tine::only.",
                                     share)};
    case kData:
      return {"data", fmt::format("Waiting for data takes {}: have each task read less of what other tasks wrote, or "
                                  "run on fewer, larger nodes.",
                                  share)};
    case kStalled:
      return {"stalled", fmt::format("Tasks held a slot but no processor for {}: run on a quieter host or with fewer "
                                     "slots, or give the node more memory if it is spilling to disk.",
                                     share)};
    default:
      return {"overhead", fmt::format("Starting tasks and serving their calls takes {}: fork fewer, longer tasks, and "
                                      "read and write in larger pieces.",
                                      share)};
  }
}

// Slots are empty because of the critical path, so only shortening that helps.
Advice ForPath(const ProfileReport& report, const CriticalPath& path) {
  const Seconds length = path.length();
  const Phase phase = Largest(path.times, {kProgram, kPaging, kMerging, kOverhead, kStalled, kData});
  if (phase != kProgram) {
    const std::string time =
        fmt::format("{} of the run's {}", DescribeTime(report.usage.root[phase]), DescribeTime(report.wall));
    const bool is_in_root = path.own > length / 2 && report.usage.root[phase] > path.times[phase] / 2;
    if (is_in_root && (phase == kPaging || phase == kData)) {
      return {"root_memory",
              fmt::format("The root spends {} getting memory, on one core: let tasks fill, read and free the "
                          "large data, and return only summaries.",
                          time)};
    }
    if (is_in_root && phase == kMerging) {
      return {"root_merging",
              fmt::format("The root spends {} on forks and joins, on one core: fork fewer tasks, that each "
                          "write one contiguous range.",
                          time)};
    }
    return ForPhase(phase, Percent(path.times[phase], length) + " of the critical path");
  }
  if (path.own > length / 2 || path.longest.empty()) {
    return {"serial", fmt::format("The root's own work takes {} of the run's {}, on one core: move more of it into "
                                  "tasks.",
                                  DescribeTime(path.own), DescribeTime(report.wall))};
  }
  const CriticalPath::Part& longest = path.longest.front();
  if (longest.time > length / 3) {
    return {"long_task", fmt::format("Task {} alone takes {} of the run's {}: split it, since more cores will not "
                                     "shorten it.",
                                     longest.task.ToString(), DescribeTime(longest.time), DescribeTime(report.wall))};
  }
  return {"chain", fmt::format("{} tasks that must follow one another take {} of the run's {}: split each round into "
                               "more tasks, or join less often.",
                               path.descendants, DescribeTime(length - path.own), DescribeTime(report.wall))};
}

Advice ForEmptySlots(const ProfileReport& report) {
  const std::string share = Percent(report.slot_times[kJoin] + report.idle, report.core_time());
  if (!report.path) {
    return {"unfinished",
            "The run was stopped, and tasks that had not ended are not counted: let it finish, or try a "
            "smaller size."};
  }
  const Seconds root = report.usage.root.own() + report.usage.root[kJoin];
  // For how long all the slots might as well have been empty.
  const Seconds lost = (report.slot_times[kJoin] + report.idle) / report.usage.slots;
  if (report.wall - root > lost / 2) {
    return {"outside", fmt::format("Only {} of the run's {} was computing, and the rest was waiting to start and "
                                   "saving the results: write less output, or raise its priority.",
                                   DescribeTime(root), DescribeTime(report.wall))};
  }
  if (report.path->length() > lost / 2) return ForPath(report, *report.path);
  return {"unused", fmt::format("{} of the core time went unused by this run, though its critical path is only {}: "
                                "other runs had the slots, or its tasks did not spread in time, so fork the longest "
                                "first or use fewer nodes.",
                                share, DescribeTime(report.path->length()))};
}

}  // namespace

std::string DescribeTime(Seconds time) {
  if (time >= 1s) return fmt::format("{:.2f} s", time / 1s);
  return time >= 1ms ? fmt::format("{:.1f} ms", time / 1ms) : fmt::format("{:.0f} us", time / 1us);
}

Advice Advise(const ProfileReport& report) {
  const PhaseTimes& times = report.slot_times;
  if (times.busy() == 0s) return {"unfinished", "No task ended, so there is nothing to show."};
  if (report.wall < kTooShortToMatter) return {"none", "The run is too short to be worth changing."};
  if (times[kProgram] >= kEfficientShare * report.core_time()) {
    return {"none", fmt::format("{} of the core time is the program's own work: to finish sooner, make that faster or "
                                "add cores.",
                                Percent(times[kProgram], report.core_time()))};
  }
  // Small tasks are to blame only if all that they cost is small. Otherwise the cost is in the bytes that they touch.
  const PhaseTimes& children = report.usage.others;
  const double count = std::max(static_cast<double>(report.tasks) - 1, 1.0);
  const Seconds each = (children.busy() - children[kStalled]) / count;
  if (each < kTinyTask && kTinyTask * count > report.wall / 2) {
    return {"tiny_tasks", fmt::format("Its {} tasks do only {} of their own work each: give each at least a "
                                      "millisecond's worth.",
                                      report.tasks, DescribeTime(children[kProgram] / count))};
  }
  const Seconds empty = times[kJoin] + report.idle;
  const Phase phase = Largest(times, {kPaging, kMerging, kOverhead, kStalled, kData});
  const bool waits_for_root =
      phase == kData && Seconds(report.usage.root[kData]) * report.usage.slots > report.usage.others[kData];
  if (waits_for_root && report.path) return ForPath(report, *report.path);
  if (empty > times[phase] && report.usage.slots > 0) return ForEmptySlots(report);
  const auto blame = [&](Phase cost) {
    return ForPhase(cost, Percent(times[cost], report.core_time()) + " of the core time");
  };
  Advice advice = blame(phase);
  // A busy host must not hide what the program's author could change.
  const Phase next = Largest(times, {kPaging, kMerging, kOverhead, kData});
  if (phase == kStalled && times[next] > times[kProgram] / 2) advice.sentence += " " + blame(next).sentence;
  return advice;
}

}  // namespace tine
