#include "tools/report/profile.h"

#include <algorithm>

#include "tools/report/profile_advice.h"

namespace tine {
namespace {

using namespace std::chrono_literals;
using enum Phase;
using Seconds = ProfileReport::Seconds;

struct Name {
  const char* key;
  const char* label;
};

// In the order of Phase.
constexpr std::array<Name, kPhases.size()> kNames = {{
    {"program", "the program's own work"},
    {"paging", "paging"},
    {"merging", "merging"},
    {"overhead", "starting tasks, calls"},
    {"stalled", "stalled on the host"},
    {"waiting_for_data", "waiting for data"},
    {"waiting_for_join", "waiting for a join"},
}};

const Name& NameOf(Phase phase) { return kNames.at(std::to_underlying(phase)); }

// The root's time in a slot, less its forks and joins and their share of its stalls.
Seconds RootAlone(const Usage& usage) {
  const Seconds on_processor = usage.root.busy() - usage.root[kStalled];
  if (usage.others.own() == 0s || on_processor <= 0s) return usage.root.busy();
  return usage.root.busy() * (1 - usage.root[kMerging] / on_processor);
}

// Slots that ran a task were measured. The rest are shared out: first to the time when the root was working alone, then
// to tasks' waits for data, and what is left to joins.
void ShareOutSlots(ProfileReport& report) {
  const Usage& usage = report.usage;
  PhaseTimes& times = report.slot_times;
  times = usage.root;
  times += usage.others;
  Seconds empty = std::max<Seconds>(report.wall * usage.slots - times.busy(), 0s);
  const auto take = [&](Seconds wanted) {
    const Seconds taken = std::clamp<Seconds>(wanted, 0s, empty);
    empty -= taken;
    return std::chrono::duration_cast<std::chrono::nanoseconds>(taken);
  };
  const Seconds root_wall = usage.root.own() + usage.root[kJoin];
  const Seconds alone = RootAlone(usage);
  report.idle = take((report.wall - root_wall) * usage.slots + alone * (static_cast<double>(usage.slots) - 1));
  // While the root waits for data, there may be nothing for any slot to do.
  times[kData] = take(usage.others[kData] + Seconds(usage.root[kData]) * usage.slots);
  times[kJoin] = take(empty);
}

Json TimesJson(const PhaseTimes& times) {
  Json json = Json::object();
  for (const Phase phase : kPhases) json[NameOf(phase).key] = times[phase] / 1.0s;
  return json;
}

Json PathJson(const CriticalPath& path) {
  Json longest = Json::array();
  for (const auto& part : path.longest)
    longest.push_back({{"task", part.task.ToString()}, {"seconds", part.time / 1.0s}});
  return {{"seconds", path.length() / 1.0s},
          {"root_seconds", path.own / 1.0s},
          {"split", TimesJson(path.times)},
          {"tasks", path.descendants + 1},
          {"longest", std::move(longest)}};
}

std::string Cell(Seconds part, Seconds whole) {
  return fmt::format("  {:>11} {:>3.0f}%", DescribeTime(part), whole > 0s ? 100 * part / whole : 0);
}

std::string PathText(const ProfileReport& report, const CriticalPath& path) {
  std::string text = fmt::format("The critical path is {} of the {}: {} in the root", DescribeTime(path.length()),
                                 DescribeTime(report.wall), DescribeTime(path.own));
  for (const auto& part : path.longest)
    text += fmt::format(", {} in {}", DescribeTime(part.time), part.task.ToString());
  if (path.descendants > path.longest.size()) {
    text += fmt::format(", the rest in {} more", path.descendants - path.longest.size());
  }
  return text + ".\n";
}

Json CountsJson(const Counts& counts) {
  if (counts == Counts()) return {};
  return {{"faults", counts.faults},
          {"fresh_bytes", counts.fresh_bytes},
          {"moved_bytes", counts.moved_bytes},
          {"scouts", counts.scouts}};
}

}  // namespace

ProfileReport MakeProfileReport(const RunStats& stats, Epoch epoch) {
  ProfileReport report{.wall = stats.wall_time,
                       .tasks = stats.tasks,
                       .usage = stats.profile.usage,
                       .counts = stats.profile.counts,
                       .path = stats.profile.path};
  ShareOutSlots(report);
  Advice advice = Advise(report);
  report.cause = std::move(advice.cause);
  report.advice = std::move(advice.sentence);
  if (!report.path) {
    report.caveat = "The root did not end, so there is no critical path, and tasks that were running count as idle.";
  } else if (std::to_underlying(epoch) > 1) {
    report.caveat = "The run changed its lead. Work from before that is counted only if its node was still there.";
  }
  return report;
}

std::string ProfileText(const ProfileReport& report) {
  const auto count = [](std::uint64_t n, std::string_view noun) {
    return fmt::format("{} {}{}", n, noun, n == 1 ? "" : "s");
  };
  std::string text =
      fmt::format("{} in {}, on {} with {}\n\n{:24}{:>18}{}\n", count(report.tasks, "task"), DescribeTime(report.wall),
                  count(report.usage.nodes, "node"), count(report.usage.slots, "slot"), "", "core time",
                  report.path ? "     critical path" : "");
  for (const Phase phase : kPhases) {
    text += fmt::format("  {:22}{}", NameOf(phase).label, Cell(report.slot_times[phase], report.core_time()));
    if (report.path && phase != kJoin) text += Cell(report.path->times[phase], report.path->length());
    text += "\n";
  }
  text += fmt::format("  {:22}{}\n\n", "idle", Cell(report.idle, report.core_time()));
  if (report.path) text += PathText(report, *report.path);
  if (const Counts& counts = report.counts; counts != Counts()) {
    text += fmt::format("Its tasks took {} and {:.0f} MB of fresh memory, and {:.0f} MB went between nodes.\n",
                        count(counts.faults, "fault"), static_cast<double>(counts.fresh_bytes) / 1e6,
                        static_cast<double>(counts.moved_bytes) / 1e6);
  }
  if (!report.caveat.empty()) text += report.caveat + "\n";
  return text + report.advice + "\n";
}

Json ProfileJson(const ProfileReport& report) {
  Json split = TimesJson(report.slot_times);
  split["idle"] = report.idle / 1s;
  return {{"wall_seconds", report.wall / 1s},
          {"tasks", report.tasks},
          {"nodes", report.usage.nodes},
          {"slots", report.usage.slots},
          {"core_seconds", report.core_time() / 1s},
          {"split", std::move(split)},
          {"root", TimesJson(report.usage.root)},
          {"other_tasks", TimesJson(report.usage.others)},
          {"counts", CountsJson(report.counts)},
          {"critical_path", report.path ? PathJson(*report.path) : Json()},
          {"cause", report.cause},
          {"advice", report.advice},
          {"caveat", report.caveat.empty() ? Json() : Json(report.caveat)}};
}

}  // namespace tine
