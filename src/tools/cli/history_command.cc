// `tine history`.
#include <ranges>

#include "base/quoted.h"
#include "runs/run/run_id.h"
#include "tools/cli/command_line.h"
#include "tools/cli/console.h"
#include "tools/cli/open_service.h"
#include "tools/report/job_history_text.h"
#include "tools/report/morning.h"
#include "tools/report/outcome_text.h"

namespace tine {
namespace {

using abi::Stream::kStdout;
using History = std::vector<RunTally>;

struct Flags {
  std::string cluster;
  std::string job;
  std::string test;
  std::string user;
  std::string since = "all";
  bool json = false;
};

Result<std::vector<RunSummary>> ListRuns(RunService& service, const Flags& flags) {
  const RunFilter filter{TRY(ParseSince(flags.since)), flags.user, "", /*drops_copies=*/true};
  std::vector<RunSummary> runs =
      TRY(service.ListSome({.since = filter.since, .user = flags.user, .name = flags.job})).runs;
  std::erase_if(runs, [&](const RunSummary& run) { return run.name != flags.job; });
  runs = filter.Apply(std::move(runs));
  if (!runs.empty()) return runs;
  return Fail(ErrorKind::kNotFound, "no run{}{} is named {}; `tine ls --since all` shows their names",
              flags.user.empty() ? "" : " of " + Quoted(flags.user),
              flags.since == "all" ? "" : " of the last " + flags.since, Quoted(flags.job));
}

// Without the runs that lack the test.
History Read(RunService& service, std::span<const RunSummary> runs, const Flags& flags) {
  constexpr std::size_t kRunsForEachThread = 16;
  History history(runs.size());
  ForEachWithService(service, flags.cluster, runs.size(), kRunsForEachThread,
                     [&](RunService& own, std::size_t i) { history[i] = ReadRunTally(own, runs[i], flags.test); });
  if (flags.test.empty()) {
    ReadWhoPassed(service, history);
    return history;
  }
  std::erase_if(history, [](const RunTally& past) { return past.test_count() == 0 && past.why_unread.empty(); });
  return history;
}

Result<ExitCode> ShowHistory(const Flags& flags) {
  const std::unique_ptr<RunService> service = TRY(OpenService(flags.cluster));
  const std::vector<RunSummary> runs = TRY(ListRuns(*service, flags));
  std::vector<History> histories;
  std::size_t left_out = runs.size();
  for (const std::vector<RunSummary>& job : SplitIntoJobs(runs)) {
    left_out -= job.size();
    if (History history = Read(*service, job, flags); !history.empty()) histories.push_back(std::move(history));
  }
  if (histories.empty()) {
    return Fail(ErrorKind::kNotFound, "no finished run of {} has a test {}; `tine tests {}` lists the last one's",
                Quoted(flags.job), Quoted(flags.test), ToString(runs.back().id));
  }

  Console console;
  Json json = Json::array();
  std::vector<std::string> texts;
  for (const History& history : histories) {
    flags.json ? json.push_back(HistoryJson(history, flags.test))
               : texts.push_back(DescribeHistory(history, flags.test));
  }
  // The main job is last, where a terminal shows it.
  console.Print(kStdout, flags.json ? Dump(json, 2) : fmt::to_string(fmt::join(texts.rbegin(), texts.rend(), "\n")));
  if (left_out > 0) {
    console.Say(
        fmt::format("tine: this leaves out {} whose choice of tests was made only once", Counted(left_out, "run")));
  }
  TRY(console.status());
  for (const RunTally& past : histories | std::views::join) {
    if (past.why_unread.empty()) continue;
    return Fail(ErrorKind::kUnavailable, "this history has a gap, since run {} cannot be read: {}",
                ToString(past.run.id), past.why_unread);
  }
  return ExitCode::kOk;
}

}  // namespace

void AddHistoryCommand(CommandLine& command_line) {
  const auto flags = std::make_shared<Flags>();
  CLI::App& command =
      command_line.Add(command_line.root(), "history", "Show how a job or a test has fared, night by night",
                       [flags] { return ShowHistory(*flags); });
  command.add_option("JOB", flags->job, "Its runs' --name")->type_name("")->required();
  command.add_option("TEST", flags->test, "Only that test, that section with all its seeds, or those of a glob")
      ->type_name("");
  command.add_option("--since", flags->since, "Such as 12h or 30d (default: all)")->type_name("AGE");
  command.add_option("--user", flags->user, "Only that user's")->type_name("NAME");
  command.add_flag("--json", flags->json, "As a JSON array, with an object for each user and choice of tests");
  AddClusterOption(command, flags->cluster);
}

}  // namespace tine
