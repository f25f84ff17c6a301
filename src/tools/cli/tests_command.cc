// `tine tests`.
#include "tools/cli/baseline.h"
#include "tools/cli/command_line.h"
#include "tools/cli/console.h"
#include "tools/cli/open_service.h"
#include "tools/report/json.h"
#include "tools/report/live_tests.h"
#include "tools/report/outcome_text.h"
#include "tools/report/test_text.h"

namespace tine {
namespace {

using abi::Stream::kStdout;

struct Flags {
  std::string cluster;
  std::string run;
  std::optional<std::string> baseline;
  bool json = false;
};

std::string NoteOn(const TestCase& test) {
  if (test.running_for) return "for " + DescribeDuration(*test.running_for);
  if (test.waived) return OneLine(fmt::format("{}: {}", test.waived->reason, FirstErrorOf(test)));
  if (!test.unneeded_waiver.empty()) return "no longer needs its waiver: " + OneLine(test.unneeded_waiver);
  return (test.is_new() ? "new: " : "") + OneLine(FirstErrorOf(test));
}

std::string Table(const TestCases& tests, const Console& console) {
  constexpr std::size_t kWidestName = 48;
  std::size_t width = 4;
  for (const TestCase& test : tests) width = std::clamp(test.label().size(), width, kWidestName);
  std::string text;
  const auto add_row = [&](const std::string& name, const auto&... cells) {
    text += fmt::format("{:{}}  {:8}  {:>10}  {}  {:>11}  {}", name, width, cells...);
    text.erase(text.find_last_not_of(' ') + 1) += '\n';
  };
  add_row("NAME", "TASK", "SEED", "VERDICT   ", "CPU", "");
  for (const TestCase& test : tests) {
    add_row(OneLine(test.label()), test.task.ToString(), test.seed ? std::to_string(*test.seed) : "",
            console.Paint(kStdout, StatusLike(test.verdict()), fmt::format("{:10}", ToString(test.verdict()))),
            test.cpu_time ? DescribeDuration(*test.cpu_time) : "", NoteOn(test));
  }
  return text;
}

Result<ExitCode> ListTests(const Flags& flags) {
  const std::unique_ptr<RunService> service = TRY(OpenService(flags.cluster));
  const LiveRun live = TRY(ReadLiveRun(*service, TRY(ResolveRun(*service, flags.run))));
  RunTests run = TRY(ReadCurrentTests(*service, live));
  TRY(Baseline::Find(*service, flags.baseline)).Apply(run.run, /*is_alone=*/true);
  Console console;
  if (live.may_have_gone_back()) console.Say(WarnOfNewLead(run.run.id));
  if (flags.json) {
    std::string lines;
    if (flags.baseline) TRY(MarkNewFailures(*service, {&run, 1}));
    Signatures signatures;
    if (flags.baseline) AddFirstErrors(run.tests, signatures);
    for (const TestCase& test : run.tests) {
      lines += Dump(flags.baseline ? MorningTestJson(test, signatures) : TestJson(test));
    }
    console.Print(kStdout, lines);
  } else {
    CompareWithLastRun(*service, live, run);
    console.Print(kStdout, fmt::format("{}\n{}{}\n", Table(run.tests, console), CountTests(run.tests),
                                       run.time_left ? "; " + DescribeTimeLeft(*run.time_left) : ""));
  }
  TRY(console.status());
  return ExitCode::kOk;
}

}  // namespace

void AddTestsCommand(CommandLine& command_line) {
  const auto flags = std::make_shared<Flags>();
  CLI::App& command = command_line.Add(command_line.root(), "tests", "List a run's tests, and how each stands",
                                       [flags] { return ListTests(*flags); });
  AddRunArgument(command, flags->run);
  AddBaselineOption(command, flags->baseline);
  command.add_flag("--json", flags->json, "One JSON object a line");
  AddClusterOption(command, flags->cluster);
}

}  // namespace tine
