// `tine ls`.
#include <fmt/chrono.h>

#include "runs/run/run_id.h"
#include "tools/cli/command_line.h"
#include "tools/cli/console.h"
#include "tools/cli/open_service.h"
#include "tools/report/json.h"
#include "tools/report/morning.h"
#include "tools/report/outcome_text.h"

namespace tine {
namespace {

using namespace std::chrono_literals;
using abi::Stream::kStdout;

constexpr std::size_t kExamplesInGroup = 3;

struct Flags {
  std::string cluster;
  std::optional<std::string> since;
  std::string user;
  bool failed = false;
  bool json = false;
};

std::string Counted(std::size_t count, std::string_view noun) {
  return fmt::format("{} {}{}", count, noun, count == 1 ? "" : "s");
}

std::string Table(std::span<const RunSummary> runs, const Console& console) {
  const auto row = [](const auto&... cells) {
    return fmt::format("{:15}  {}  {:3}  {:19}  {:10}  {:>4}  {}\n", cells...);
  };
  std::string text = row("RUN", "STATUS  ", "ACK", "SUBMITTED", "USER", "PRI", "NAME");
  for (const RunSummary& run : runs) {
    text += row(ToString(run.id), console.Paint(kStdout, run.status, fmt::format("{:8}", ToString(run.status))),
                run.acknowledged ? "yes" : "no", fmt::format("{:%F %T}", fmt::localtime(run.submit_time / 1s)),
                OneLine(run.user), run.priority, OneLine(run.name));
  }
  return text;
}

std::string Totals(std::span<const RunSummary> runs, const Console& console) {
  std::map<RunStatus, std::size_t> counts;
  for (const RunSummary& run : runs) ++counts[run.status];
  std::vector<std::string> parts;
  for (const auto& [status, count] : counts) {
    parts.push_back(console.Paint(kStdout, status, fmt::format("{} {}", count, ToString(status))));
  }
  return fmt::format("\n{}: {}\n", Counted(runs.size(), "run"), fmt::join(parts, ", "));
}

std::string Describe(const FailureGroup& group, const Flags& flags, const Console& console) {
  const std::string heading = fmt::format("{} {}:", group.runs.size(), ToString(group.status));
  std::string text = fmt::format("\n{} {}\n", console.Paint(kStdout, group.status, heading),
                                 OneLine(group.runs.front().gist.cause->reason));
  const std::size_t shown = flags.failed ? group.runs.size() : std::min(group.runs.size(), kExamplesInGroup);
  for (const RunSummary& run : std::span(group.runs).first(shown)) {
    const std::string replay = CommandsFor(run).replay;
    const Gist& gist = run.gist;
    text +=
        fmt::format("  {:40}  # {}'s {}{}\n", replay.empty() ? ToString(run.id) : replay + ClusterFlag(flags.cluster),
                    OneLine(run.user), OneLine(run.name),
                    gist.failed_tasks == 0 ? "" : ", " + Counted(gist.failed_tasks, "failed task"));
  }
  if (shown < group.runs.size()) text += fmt::format("  and {} more; see --failed\n", group.runs.size() - shown);
  return text;
}

Result<ExitCode> List(const Flags& flags) {
  // A script that asks for all the runs should get them.
  const RunFilter filter{TRY(ParseSince(flags.since.value_or(flags.json ? "all" : "24h"))), flags.user};
  RunService::Listing listing = TRY(TRY(OpenService(flags.cluster))->ListSome({filter.since, filter.user}));
  const std::vector<RunSummary> all = RunFilter{.user = flags.user}.Apply(std::move(listing.runs));
  std::vector<RunSummary> runs = filter.Apply(all);
  const std::size_t older = listing.left_out + all.size() - runs.size();
  if (flags.failed) std::erase_if(runs, [](const RunSummary& run) { return !run.gist.cause; });

  Console console;
  if (flags.json) {
    console.Print(kStdout, Dump(RunsJson(runs), 2));
  } else {
    std::string text = flags.failed ? "" : Table(runs, console);
    const std::vector<FailureGroup> groups = GroupFailures(runs);
    if (!groups.empty()) text += Totals(runs, console);
    for (const FailureGroup& group : groups) text += Describe(group, flags, console);
    console.Print(kStdout, text);
    if (older > 0 && !flags.since) console.Say(fmt::format("tine: --since all adds {}", Counted(older, "older run")));
  }
  TRY(console.status());
  return ExitCode::kOk;
}

}  // namespace

void AddListCommand(CommandLine& command_line) {
  const auto flags = std::make_shared<Flags>();
  CLI::App& command =
      command_line.Add(command_line.root(), "ls", "List the last day's runs, and group their failures by first error",
                       [flags] { return List(*flags); });
  command.add_option("--since", flags->since, "Such as 12h or 3d, or all (default: 24h; with --json, all)")
      ->type_name("AGE");
  command.add_option("--user", flags->user, "Only that user's")->type_name("NAME");
  command.add_flag("--failed", flags->failed, "Only those that went wrong, and every one of them");
  command.add_flag("--json", flags->json, "As a JSON array, oldest first");
  AddClusterOption(command, flags->cluster);
}

}  // namespace tine
