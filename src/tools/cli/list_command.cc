// `tine ls`.
#include <fmt/chrono.h>

#include <atomic>
#include <set>

#include "runs/run/run_id.h"
#include "tools/cli/baseline.h"
#include "tools/cli/command_line.h"
#include "tools/cli/console.h"
#include "tools/cli/open_service.h"
#include "tools/client/shared_home.h"
#include "tools/report/diagnosis_text.h"
#include "tools/report/json.h"
#include "tools/report/morning.h"
#include "tools/report/outcome_text.h"
#include "tools/report/run_digest.h"
#include "tools/report/test_text.h"

namespace tine {
namespace {

using namespace std::chrono_literals;
using abi::Stream::kStdout;

constexpr std::size_t kExamplesInGroup = 3;
constexpr unsigned kMostUnavailable = 3;  // Each may have taken many seconds.

struct Flags {
  std::string cluster;
  std::optional<std::string> since;
  std::string user;
  std::string night;
  std::optional<std::string> baseline;
  bool failed = false;
  bool json = false;
};

std::string Whose(const RunSummary& run) { return OneLine(fmt::format("{}'s {}", run.user, run.name)); }

bool HasFailed(const TestCase& test) { return test.failure.has_value(); }

// What could be read of some runs.
struct Findings {
  std::vector<RunTests> runs;
  std::set<RunId> unread;  // Only the summaries of these are known.

  bool HasGoneWrong(const RunTests& one) const {
    const RunSummary& run = one.run;
    return run.gist.cause || unread.contains(run.id) || std::ranges::any_of(one.tests, HasFailed) ||
           (!IsFinished(run.status) && !run.has_named_tests() && run.gist.failed_tasks > 0);
  }
};

std::string Title(const RunSummary& run, const TestCases& tests, bool is_unread) {
  std::vector<std::string> notes;
  const auto failed = std::ranges::count_if(tests, HasFailed);
  if (run.test_count > 0) notes.push_back(Counted(run.test_count, "test"));
  if (run.test_count > 0 && failed > 0) notes.push_back(fmt::format("{} failed", failed));
  if (run.test_count > 0 && is_unread) notes.emplace_back("verdicts unknown");
  const auto waived = std::ranges::count(tests, TestVerdict::kWaived, &TestCase::verdict);
  if (waived > 0) notes.push_back(fmt::format("{} waived", waived));
  if (!run.labels.empty()) notes.push_back(DescribeLabels(run.labels));
  if (!run.choice.empty()) notes.push_back(run.choice);
  if (!run.night.empty()) notes.push_back("--night " + run.night);
  return OneLine(notes.empty() ? run.name : fmt::format("{} ({})", run.name, fmt::join(notes, ", ")));
}

std::string Table(const Findings& found, const Console& console) {
  const auto row = [](const auto&... cells) {
    return fmt::format("{:15}  {}  {:3}  {:19}  {:10}  {:>4}  {}\n", cells...);
  };
  std::string text = row("RUN", "STATUS  ", "ACK", "SUBMITTED", "USER", "PRI", "NAME");
  for (const auto& [run, tests, time_left] : found.runs) {
    text += row(ToString(run.id), console.Paint(kStdout, run.status, fmt::format("{:8}", ToString(run.status))),
                run.acknowledged ? "yes" : "no", fmt::format("{:%F %T}", fmt::localtime(run.submit_time / 1s)),
                OneLine(run.user), run.priority, Title(run, tests, found.unread.contains(run.id)));
  }
  return text;
}

std::string Totals(std::span<const RunTests> runs, const Console& console) {
  std::map<RunStatus, std::size_t> counts;
  for (const RunTests& one : runs) ++counts[one.run.status];
  std::vector<std::string> parts;
  for (const auto& [status, count] : counts) {
    parts.push_back(console.Paint(kStdout, status, fmt::format("{} {}", count, ToString(status))));
  }
  return fmt::format("\n{}: {}\n", Counted(runs.size(), "run"), fmt::join(parts, ", "));
}

std::string DescribeWhy(const Diagnosis* diagnosis) {
  if (diagnosis == nullptr) return "";
  return fmt::format("  why {} failed{}:\n{}", OneLine(diagnosis->name),
                     diagnosis->user.empty() ? "" : fmt::format(", as {} found", OneLine(diagnosis->user)),
                     DescribeDiagnosis(*diagnosis, "    ", kExamplesInGroup));
}

std::string Describe(const FailureGroup& group, const Flags& flags, const Console& console) {
  const std::string heading = fmt::format("{} {}:", group.runs.size(), ToString(group.status));
  std::string text = fmt::format("\n{} {}\n", console.Paint(kStdout, group.status, heading),
                                 OneLine(WholeLetters(group.runs.front().gist.cause->reason)));
  const std::size_t shown = flags.failed ? group.runs.size() : std::min(group.runs.size(), kExamplesInGroup);
  for (const RunSummary& run : std::span(group.runs).first(shown)) {
    const std::string replay = CommandsFor(run).replay;
    const Gist& gist = run.gist;
    text += fmt::format("  {:40}  # {}{}\n", replay.empty() ? ToString(run.id) : replay + ClusterFlag(flags.cluster),
                        Whose(run), gist.failed_tasks == 0 ? "" : ", " + Counted(gist.failed_tasks, "failed task"));
  }
  if (shown < group.runs.size()) text += fmt::format("  and {} more; see --failed\n", group.runs.size() - shown);
  for (const RunSummary& run : std::span(group.runs).first(shown)) {
    if (!run.diagnoses.empty())
      return text + DescribeWhy(&*std::ranges::max_element(run.diagnoses, {}, &Diagnosis::is_known));
  }
  return text;
}

std::string Describe(const TestGroup& group, const Flags& flags, const Console& console) {
  std::string text = fmt::format("\n{} {}\n", console.Paint(kStdout, RunStatus::kFailed, CountGroup(group) + ":"),
                                 OneLine(FirstErrorOf(*group.members.front().test)));
  const std::size_t count = group.members.size();
  const std::size_t shown = flags.failed ? count : std::min(count, kExamplesInGroup);
  for (const TestGroup::Member& member : std::span(group.members).first(shown)) {
    text += DescribeMember(member, ClusterFlag(flags.cluster), Whose(*member.run)) + "\n";
  }
  if (shown < count) text += fmt::format("  and {} more; see --failed\n", count - shown);
  return text + DescribeWhy(DiagnosisFor(group));
}

// Whether a run has been removed since it was listed, as a replay is when it ends. One that is lost is still listed.
bool HasGone(RunService& service, RunId run, std::optional<Result<std::vector<RunSummary>>>& listed_again) {
  if (!listed_again) listed_again = service.List();
  return *listed_again && std::ranges::count(**listed_again, run, &RunSummary::id) == 0;
}

// Nothing for those that were not tried.
std::vector<std::optional<Result<RunDigest>>> ReadDigests(RunService& service, std::span<const RunSummary> runs,
                                                          const Flags& flags, std::atomic<unsigned>& unavailable) {
  std::set<RunId> out_of_reach;
  std::map<RunId, RunDigest> digests = FetchDigests(service, runs, &out_of_reach);
  std::vector<std::optional<Result<RunDigest>>> read(runs.size());
  std::vector<std::size_t> others;
  for (std::size_t i = 0; i < runs.size(); ++i) {
    if (auto digest = digests.extract(runs[i].id)) {
      read[i] = std::move(digest.mapped());
    } else if (NeedsDigest(runs[i])) {
      if (!out_of_reach.contains(runs[i].id)) others.push_back(i);
    } else {
      read[i] = RunDigest{.tests = {runs[i]}};
    }
  }
  ForEachWithService(service, flags.cluster, others.size(), 32, [&](RunService& own, std::size_t place) {
    if (unavailable >= kMostUnavailable) return;
    const Result<RunDigest>& one = read[others[place]].emplace(ReadDigest(own, runs[others[place]]));
    if (!one && one.error().kind == ErrorKind::kUnavailable) ++unavailable;
  });
  return read;
}

Findings ReadFailures(RunService& service, std::span<const RunSummary> runs, const Baseline& baseline,
                      const Flags& flags, Console& console) {
  std::atomic<unsigned> unavailable = 0;
  Findings found;
  std::optional<Result<std::vector<RunSummary>>> listed_again;
  for (std::size_t i = 0; std::optional<Result<RunDigest>> & one : ReadDigests(service, runs, flags, unavailable)) {
    const RunSummary& run = runs[i++];
    if (one && *one) {
      if ((*one)->may_have_gone_back) console.Say(WarnOfNewLead(run.id));
      found.runs.push_back(std::move((*one)->tests));
      continue;
    }
    if (one && one->error().kind == ErrorKind::kNotFound && HasGone(service, run.id, listed_again)) continue;
    if (one)
      console.Say(fmt::format("tine: cannot read the tests of run {}: {}", ToString(run.id), one->error().message));
    found.runs.push_back({run});
    found.unread.insert(run.id);
  }
  if (flags.failed) std::erase_if(found.runs, [&](const RunTests& one) { return !found.HasGoneWrong(one); });
  for (RunTests& one : found.runs) baseline.Apply(one.run, /*is_alone=*/false);
  const Result<> marked = unavailable < kMostUnavailable
                              ? MarkNewFailures(service, found.runs)
                              : Fail(ErrorKind::kUnavailable, "too many runs cannot be read");
  if (!marked) console.Say("tine: cannot tell which failures are new: " + marked.error().message);
  return found;
}

std::string DescribeRunning(std::span<const RunTests> runs) {
  std::string text;
  std::vector<std::optional<std::chrono::nanoseconds>> times;
  for (const auto& [run, tests, time_left] : runs) {
    if (IsFinished(run.status)) continue;
    times.push_back(time_left);
    if (tests.empty() && run.gist.failed_tasks > 0) {
      text += fmt::format("\n{}, {}, has {} so far\n", ToString(run.id), Whose(run),
                          Counted(run.gist.failed_tasks, "failed task"));
    }
    if (tests.empty()) continue;
    text += fmt::format("\n{}, {}, has {}{}\n", ToString(run.id), Whose(run), CountTests(tests),
                        time_left ? "; " + DescribeTimeLeft(*time_left) : "");
    if (const std::string names = NameRunning(tests); !names.empty()) text += fmt::format("  running: {}\n", names);
  }
  if (times.size() < 2) return text;
  const auto [least, most] = std::ranges::minmax(times);
  return least && most ? fmt::format("{}\nIn all, {}\n", text, DescribeTimeLeft(*most)) : text;
}

std::string Report(const Findings& found, const Flags& flags, const Console& console) {
  const std::vector<RunTests>& failures = found.runs;
  std::vector<RunSummary> untold;  // By their tests.
  for (const auto& [run, tests, time_left] : failures) {
    if (run.status != RunStatus::kFailed || std::ranges::none_of(tests, HasFailed)) untold.push_back(run);
  }
  std::string text = DescribeRunning(failures);
  for (const TestGroup& group : GroupFailedTests(failures)) text += Describe(group, flags, console);
  for (const FailureGroup& group : GroupFailures(untold)) text += Describe(group, flags, console);
  for (const auto& [run, tests, time_left] : failures) {
    for (const std::string& line : DescribeWaivers(tests)) {
      text += fmt::format("\n{}, {}, has {}\n", ToString(run.id), Whose(run), line);
    }
    const std::string names = NameUnfinished(tests);
    if (!names.empty()) text += fmt::format("\n{}, {}, left {}\n", ToString(run.id), Whose(run), names);
    if (found.unread.contains(run.id)) {
      text += fmt::format("\n{}, {}, could not be read, and may have failures that are not shown\n", ToString(run.id),
                          Whose(run));
    }
  }
  return text.empty() ? text : Totals(failures, console) + text;
}

Json ReportJson(const Findings& found) {
  Signatures signatures;
  for (const RunTests& one : found.runs) AddFirstErrors(one.tests, signatures);
  std::vector<RunSummary> runs;
  std::ranges::transform(found.runs, std::back_inserter(runs), &RunTests::run);
  Json list = RunsJson(runs);
  for (std::size_t i = 0; const auto& [run, tests, time_left] : found.runs) {
    Json& unpassed = list[i++]["unpassed_tests"];
    if (!found.unread.contains(run.id)) unpassed = Json::array();
    for (const TestCase& test : tests) {
      if (!test.is_green()) unpassed.push_back(MorningTestJson(test, signatures));
    }
  }
  return list;
}

void MentionOtherHomes(Console& console) {
  const std::vector<OtherHome> homes = OtherHomes();
  if (homes.empty()) return;
  console.Say(fmt::format("tine: these are this host's runs; `tine ls` on {}{} lists others", homes.front().host,
                          homes.size() > 1 ? ", or on " + Counted(homes.size() - 1, "more host") + "," : ""));
}

Result<ExitCode> List(const Flags& flags) {
  // A script that asks for all the runs should get them.
  const std::string age = flags.since.value_or(flags.json || !flags.night.empty() ? "all" : "24h");
  const RunFilter filter{TRY(ParseSince(age)), flags.user, flags.night};
  const std::unique_ptr<RunService> service = TRY(OpenService(flags.cluster));
  const Baseline baseline = TRY(Baseline::Find(*service, flags.baseline));
  RunService::Listing listing =
      TRY(service->ListSome({.since = filter.since, .user = filter.user, .night = filter.night}));
  const std::vector<RunSummary> all = RunFilter{.user = flags.user}.Apply(std::move(listing.runs));
  const std::vector<RunSummary> runs = filter.Apply(all);
  const std::size_t older = flags.night.empty() ? listing.left_out + all.size() - runs.size() : 0;

  Console console;
  const Findings found =
      flags.json && !flags.failed ? Findings() : ReadFailures(*service, runs, baseline, flags, console);
  if (flags.json) {
    console.Print(kStdout, Dump(flags.failed ? ReportJson(found) : RunsJson(runs), 2));
  } else {
    if (!flags.failed) console.Print(kStdout, Table(found, console));
    console.Print(kStdout, Report(found, flags, console));
    if (older > 0 && !flags.since) console.Say(fmt::format("tine: --since all adds {}", Counted(older, "older run")));
    if (flags.cluster.empty()) MentionOtherHomes(console);
  }
  TRY(console.status());
  if (flags.failed && !found.unread.empty()) {
    return Fail(ErrorKind::kUnavailable, "this may not be every failure, since {} could not be read",
                Counted(found.unread.size(), "run"));
  }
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
  AddNightOption(command, flags->night, "Only those that were submitted with this --night, however old");
  AddBaselineOption(command, flags->baseline);
  command.add_flag("--failed", flags->failed, "Only those that went wrong, and every one of them");
  command.add_flag("--json", flags->json, "As a JSON array, oldest first");
  AddClusterOption(command, flags->cluster);
}

}  // namespace tine
