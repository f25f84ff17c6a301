#include "tools/report/morning.h"

#include <re2/re2.h>

#include <charconv>

#include "base/quoted.h"
#include "net/deadline.h"
#include "runs/run/run_id.h"

namespace tine {

using namespace std::chrono_literals;

std::vector<RunSummary> RunFilter::Apply(std::vector<RunSummary> runs) const {
  std::erase_if(runs, [&](const RunSummary& run) {
    return (IsFinished(run.status) && run.submit_time < since) || (!user.empty() && run.user != user) ||
           (!night.empty() && run.night != night);
  });
  std::ranges::sort(runs, {}, [](const RunSummary& run) { return std::pair(run.submit_time, run.id); });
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

std::string SignatureOf(const std::string& reason) {
  static const RE2 kVarying(R"((?i)\w+\.[a-z]+(?::\d+|\(\d+\)))"               // FILE:LINE, or UVM's FILE(LINE).
                            R"(|0x[0-9a-f_xz]+|\d*'s?[bodh]\w+)"               // C's and Verilog's constants.
                            R"(|\b(?:[a-f]*\d[0-9a-f_xz]*|[0-9a-fxz]{8,})\b)"  // Bare hexadecimal, but not "face".
                            R"(|\d+)",
                            RE2::Latin1);
  static const RE2 kAssigned(R"((?i)(= ?)[a-fxz]+\b)", RE2::Latin1);
  // Fractions, signs, the names of tasks, and units of simulated time.
  static const RE2 kCompound(R"(-?#(?:\.#)*(?: ?[munpf]s\b)?)", RE2::Latin1);
  // Verilog pads numbers to their greatest width.
  static const RE2 kPadded(R"(([ =@(\[]) +#)", RE2::Latin1);
  std::string signature;
  std::size_t done = 0;
  for (re2::StringPiece match; kVarying.Match(reason, done, reason.size(), RE2::UNANCHORED, &match, 1);) {
    const std::string_view found(match.data(), match.size());
    const std::size_t start = found.data() - reason.data();
    signature.append(reason, done, start - done).append(found.contains('.') ? found : "#");
    done = start + found.size();
  }
  signature.append(reason, done);
  RE2::GlobalReplace(&signature, kAssigned, R"(\1#)");
  RE2::GlobalReplace(&signature, kCompound, "#");
  RE2::GlobalReplace(&signature, kPadded, R"(\1#)");
  return signature;
}

std::vector<FailureGroup> GroupFailures(std::span<const RunSummary> runs) {
  std::map<std::pair<RunStatus, std::string>, std::vector<RunSummary>> alike;
  for (const RunSummary& run : runs) {
    if (run.gist.cause) alike[{run.status, SignatureOf(run.gist.cause->reason)}].push_back(run);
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
          .debug = fmt::format("tine debug {} --task {}", id, task.empty() ? "0" : task.ToString())};
}

}  // namespace tine
