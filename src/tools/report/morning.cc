#include "tools/report/morning.h"

#include <charconv>

#include "base/quoted.h"
#include "net/deadline.h"
#include "runs/run/run_id.h"

namespace tine {

using namespace std::chrono_literals;

std::vector<RunSummary> RunFilter::Apply(std::vector<RunSummary> runs) const {
  std::erase_if(runs, [&](const RunSummary& run) {
    return (IsFinished(run.status) && run.end_time() < since) || (!user.empty() && run.user != user) ||
           (!night.empty() && run.night != night);
  });
  std::ranges::sort(runs, {}, [](const RunSummary& run) { return std::pair(run.submit_time, run.id); });
  // An import into the cluster that still has a run makes a copy with another id.
  const auto origin_of = [](const RunSummary& run) {
    return std::tuple(run.submit_time, run.job_key(), run.night, run.status, run.gist.wall_time);
  };
  const auto is_copy = [&](const RunSummary& one, const RunSummary& other) {
    return one.gist.wall_time.count() > 0 && IsFinished(one.status) && origin_of(one) == origin_of(other);
  };
  if (drops_copies) runs.erase(std::unique(runs.begin(), runs.end(), is_copy), runs.end());
  return runs;
}

Result<std::chrono::milliseconds> ParseSince(std::string_view age) {
  if (age == "all") return 0ms;
  const std::map<std::string_view, std::chrono::seconds> units = {{"s", 1s}, {"m", 1min}, {"h", 1h}, {"d", 24h}};
  std::uint32_t count = 0;
  const auto [rest, error] = std::from_chars(age.begin(), age.end(), count);
  const auto unit = units.find({rest, age.end()});
  if (error != std::errc() || unit == units.end()) {
    return Fail(ErrorKind::kBadInput, "{} is not an age; give one such as 90m, 12h or 3d, or all", Quoted(age));
  }
  return WallClock() - count * unit->second;
}

std::vector<FailureGroup> GroupFailures(std::span<const RunSummary> runs) {
  Signatures signatures;
  for (const RunSummary& run : runs) {
    if (run.gist.cause) signatures.Add(run.gist.cause->reason);
  }
  std::map<std::pair<RunStatus, std::string>, std::vector<RunSummary>> alike;
  for (const RunSummary& run : runs) {
    if (run.gist.cause) alike[{run.status, signatures.Of(run.gist.cause->reason)}].push_back(run);
  }
  std::vector<FailureGroup> groups;
  for (auto& [key, members] : alike) groups.push_back({key.first, key.second, std::move(members)});
  std::ranges::sort(groups, std::greater(), [](const FailureGroup& group) {
    return std::tuple(IsAnswer(group.status), group.runs.size(), -std::to_underlying(group.status),
                      std::string_view(group.signature));
  });
  return groups;
}

Commands CommandsFor(const RunSummary& run) {
  const std::string id = ToString(run.id);
  if (run.gist.tasks == 0) return {};
  const TaskId& task = run.gist.cause->task;
  // A conflict is found only by the join, and so not by running the task alone.
  const bool alone = run.status == RunStatus::kFailed && !task.is_root();
  return {.replay = alone ? fmt::format("tine replay {} --task {}", id, task.ToString()) : "tine replay " + id,
          .debug = run.test_count > 0 && !IsAnswer(run.status)
                       ? ""
                       : fmt::format("tine debug {} --task {}{}", id, task.empty() ? "0" : task.ToString(),
                                     run.gist.cause->is_command ? " --end" : "")};
}

}  // namespace tine
