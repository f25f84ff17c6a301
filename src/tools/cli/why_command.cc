// `tine why`.
#include <set>

#include "base/process.h"
#include "tools/cli/command_line.h"
#include "tools/cli/console.h"
#include "tools/cli/open_service.h"
#include "tools/client/interruption.h"
#include "tools/report/diagnosis_text.h"
#include "tools/report/outcome_text.h"
#include "tools/report/test_groups.h"
#include "tools/why/inquiry.h"

namespace tine {
namespace {

using abi::Stream::kStdout;

constexpr std::size_t kMostShownItems = 12;
constexpr std::size_t kMostSectionsTried = 3;
constexpr const char* kFirstTest = "0.0";  // It stands for a shared boot that failed.

struct Flags {
  std::string cluster;
  std::string run;
  std::string night;
  std::optional<std::string> task;
  bool json = false;
};

std::string FlagsOf(const Variant& variant) {
  return (variant.program_of ? " --program-of " + ToString(*variant.program_of) : "") +
         (variant.inputs_of ? " --inputs-of " + ToString(*variant.inputs_of) : "");
}

Json TrialJson(const Trial& trial) {
  constexpr std::array kVerdicts = {"passes", "fails", "unclear"};
  const Variant& variant = trial.variant;
  return {{"seed_of", ToString(variant.run)},
          {"program_of", ToString(variant.program_of.value_or(variant.run))},
          {"inputs_of", ToString(variant.inputs_of.value_or(variant.run))},
          {"verdict", kVerdicts.at(std::to_underlying(trial.verdict))},
          {"error", trial.error.empty() ? Json() : Json(trial.error)}};
}

class Asker {
 public:
  Asker(RunService& service, const Flags& flags) : service_(service), flags_(flags) {}

  Result<ExitCode> AboutRun() {
    const RunId run = TRY(ResolveRun(service_, flags_.run));
    const RunSummary summary = TRY(service_.Describe(run)).Summary();
    if (summary.test_count > 0 && !flags_.task && !HasFailedBoot(summary))
      return Fail(ErrorKind::kBadInput, "give --task; `tine tests {}` lists them", ToString(run));
    TRY(Show(summary, TRY(Ask(summary, flags_.task.value_or(summary.test_count > 0 ? kFirstTest : "0")))));
    return Finish(answers_.front());
  }

  Result<ExitCode> AboutNight() {
    Result<> last_error;  // One damaged run must not keep back the others' causes.
    const auto note = [&](const std::string& what, const Error& error) {
      if (!last_error) console_.Say("tine: " + last_error.error().message);
      last_error = Fail(ErrorKind::kAbort, "{}: {}", what, error.message);
    };
    std::vector<RunTests> runs;
    for (const RunSummary& run : TRY(ResolveNight(service_, flags_.night))) {
      if (!IsFinished(run.status))
        console_.Say(fmt::format("tine: run {} is left out, since it has not ended", ToString(run.id)));
      Result<RunTests> read = ReadUnpassedTests(service_, run);
      read ? runs.push_back(*std::move(read)) : note("cannot read run " + ToString(run.id), read.error());
    }
    TRY(MarkNewFailures(service_, runs));
    for (const TestGroup& group : GroupFailedTests(runs)) {
      const Result<> asked = group.is_new_error ? AboutGroup(group) : Result<>();
      if (!asked && asked.error().kind == ErrorKind::kCancelled) return std::unexpected(asked.error());
      if (!asked) note("cannot look into " + OneLine(FirstErrorOf(*group.members.front().test)), asked.error());
    }
    for (const RunTests& each : runs) {
      const Result<> asked = HasFailedBoot(each.run) ? AboutBoot(each.run) : Result<>();
      if (!asked && asked.error().kind == ErrorKind::kCancelled) return std::unexpected(asked.error());
      if (!asked) note("cannot look into the boot of run " + ToString(each.run.id), asked.error());
    }
    if (answers_.empty() && last_error) console_.Say("tine: the night has no new error");
    const Result<ExitCode> code = Finish(answers_);
    TRY(last_error);
    return code;
  }

 private:
  // By the member that failed soonest, unless the cause of one is known. If that shows none, as when it was already
  // failing for another reason, a member of another section may.
  Result<> AboutGroup(const TestGroup& group) {
    for (const auto& [run, test] : group.members) {
      const Diagnosis* kept = DiagnosisFor(*run, test->task);
      if (kept != nullptr && kept->kind != Diagnosis::Kind::kUnknown) return Show(*run, {*test, *kept});
    }
    std::vector members = group.members;
    std::ranges::stable_sort(members, {}, [](const auto& each) { return each.test->cpu_time; });
    std::set<std::pair<RunId, std::string_view>> sections;
    std::optional<std::pair<const RunSummary*, Explanation>> last;
    for (const auto& [run, test] : members) {
      if (!sections.emplace(run->id, test->section()).second) continue;
      last.emplace(run, TRY(Ask(*run, test->task.ToString())));
      if (last->second.diagnosis.kind != Diagnosis::Kind::kUnknown || sections.size() == kMostSectionsTried) break;
    }
    return Show(*last->first, last->second);
  }

  Result<> AboutBoot(const RunSummary& run) {
    const auto is_known = [](const Diagnosis& kept) { return kept.kind != Diagnosis::Kind::kUnknown; };
    const auto kept = std::ranges::find_if(run.diagnoses, is_known);
    if (kept == run.diagnoses.end()) return Show(run, TRY(Ask(run, kFirstTest)));
    return Show(run, {TRY(TRY(SavedJob::Read(service_, run.id))->Find(kept->task.ToString())), *kept});
  }

  Result<Explanation> Ask(const RunSummary& run, const std::string& test) {
    const auto say = [&](const Trial& trial) {
      const Variant& variant = trial.variant;
      const std::string how = variant.run != run.id      ? " as in run " + ToString(variant.run)
                              : FlagsOf(variant).empty() ? " as it was"
                                                         : " with" + FlagsOf(variant);
      console_.Say(OneLine(fmt::format("tine: tried{}, it {}", how, DescribeVerdict(trial))));
    };
    Explanation explanation = TRY(Explain(
        service_, run.id, test, {{ThisProgram(), "rerun", "--cluster", flags_.cluster}, interruption_.token(), say}));
    if (const Result<> kept = service_.Keep(run.id, Shortened(explanation.diagnosis)); !kept)
      console_.Say("tine: warning: the morning report will not show this: " + kept.error().message);
    return explanation;
  }

  Result<> Show(const RunSummary& run, const Explanation& explanation) {
    const auto& [test, diagnosis, passing, trials] = explanation;
    has_every_cause_ = has_every_cause_ && diagnosis.kind != Diagnosis::Kind::kUnknown;
    const std::string task = run.test_count > 0 ? " --task " + test.task_word() : "";
    const std::string rerun = passing ? fmt::format("tine rerun {}{}{}{}", ToString(run.id), task, FlagsOf(*passing),
                                                    ClusterFlag(flags_.cluster))
                                      : "";
    Json json = {{"run", ToString(run.id)}, {"test", TestJson(test)}};
    json.update(DiagnosisJson(diagnosis));
    json.update({{"passes_with", passing ? Json(rerun) : Json()}, {"trials", Json::array()}});
    for (const Trial& trial : trials) json["trials"].push_back(TrialJson(trial));
    answers_.push_back(std::move(json));
    if (flags_.json) return {};
    console_.Print(kStdout, fmt::format("{}{} of {}'s {} failed: {}\n{}", answers_.size() > 1 ? "\n" : "",
                                        OneLine(test.name.empty() ? "task " + test.label() : test.name),
                                        OneLine(run.user), OneLine(run.name), OneLine(FirstErrorOf(test)),
                                        DescribeDiagnosis(diagnosis, "", kMostShownItems)));
    if (passing) console_.Print(kStdout, fmt::format("To see it pass: {}\n", rerun));
    return console_.status();
  }

  Result<ExitCode> Finish(const Json& json) {
    if (flags_.json) console_.Print(kStdout, Dump(json, 2));
    TRY(console_.status());
    return has_every_cause_ ? ExitCode::kOk : ExitCode::kFailed;
  }

  RunService& service_;
  const Flags& flags_;
  const Interruption interruption_;
  Console console_;
  Json answers_ = Json::array();
  bool has_every_cause_ = true;
};

Result<ExitCode> Why(const Flags& flags) {
  TRY(CheckRunOrNight(flags.run, flags.night));
  const std::unique_ptr<RunService> service = TRY(OpenService(flags.cluster));
  Asker asker(*service, flags);
  return flags.night.empty() ? asker.AboutRun() : asker.AboutNight();
}

}  // namespace

void AddWhyCommand(CommandLine& command_line) {
  const auto flags = std::make_shared<Flags>();
  CLI::App& why =
      command_line.Add(command_line.root(), "why", "Find the run that broke a test, and the first signals that differ",
                       [flags] { return Why(*flags); });
  AddRunOrNight(why, flags->run, flags->night);
  why.get_option("--night")->description("In place of RUN: one test for each of that night's new errors");
  why.add_option("--task", flags->task, "The test that failed")->type_name("NAME|ID")->excludes("--night");
  why.add_flag("--json", flags->json, "As JSON; for a night, an array");
  AddClusterOption(why, flags->cluster);
}

}  // namespace tine
