#include "tools/cli/signal_commands.h"

#include <fstream>

#include "base/scratch_folder.h"
#include "runs/run/run_id.h"
#include "tools/cli/incomplete_answer.h"
#include "tools/cli/open_past.h"
#include "tools/cli/user_file.h"
#include "tools/report/json.h"
#include "tools/signals/parting.h"
#include "tools/signals/signal_names.h"
#include "tools/signals/task_signals.h"
#include "tools/signals/wave.h"

namespace tine {
namespace {

using enum abi::Stream;

constexpr std::uint64_t kMostWordsInWave = 65'536;
constexpr std::size_t kMostShownDifferences = 24;
constexpr std::uint64_t kRulesThatNameAllState = 14;

struct OpenTask {
  std::unique_ptr<PastRun> past;
  std::unique_ptr<TaskTimeline> timeline;
  std::unique_ptr<TaskSignals> signals;
  TaskId id;
  Omissions doubts;  // Of the moment.

  Result<When> TimeOrFailure(std::optional<std::uint64_t> time, Console& console) {
    return time ? When{time} : WhereItFailed(past->saved(), id, *timeline, doubts, console);
  }
};

Result<OpenTask> Open(SavedRun& saved, const SignalFlags& flags, Console& console) {
  const TaskId id = saved.TaskNamed(TRY(FindTask(saved.manifest(), saved, flags.task.value_or("0"))));
  if (id.is_root() && saved.manifest().spec.job.tests && !flags.task) {
    return Fail(ErrorKind::kBadInput, "give --task; `tine tests {}` lists them", ToString(saved.manifest().id));
  }
  OpenTask task = {TRY(OpenPast(saved, flags.here ? "" : flags.cluster, {id}, console))};
  task.id = id;
  task.timeline = TRY(TaskTimeline::Open(*task.past, id, flags.evaluations));
  task.signals = std::make_unique<TaskSignals>(*task.timeline);
  return task;
}

std::string SomeOf(std::vector<std::string> names) {
  constexpr std::size_t kMostNamed = 4;
  std::ranges::transform(names, names.begin(), Printable);
  if (names.size() > kMostNamed) {
    names[kMostNamed] = fmt::format("and {} more", names.size() - kMostNamed);
    names.resize(kMostNamed + 1);
  }
  return fmt::format("{}", fmt::join(names, ", "));
}

std::string DescribeLeftOut(const std::vector<std::string>& memories, std::uint64_t most_words) {
  return fmt::format("memories of over {} words are left out, unless one is the --scope: {}", most_words,
                     SomeOf(memories));
}

// What lies in `scope` that no probe can watch. A string counts as compared if it ends alike.
std::vector<std::string> Unwatched(const std::array<const OpenTask*, 2>& tasks,
                                   const std::array<ComparedTest, 2>& tests, std::string_view scope) {
  std::set<std::string> names;
  std::set<std::string> strings;
  for (const std::size_t side : {0, 1}) {
    const RtlModel& model = *tests[side].model.model;
    if (model.has_unread_trace) names.insert("the traced signals of " + model.name);
    const SignalList list = ListSignals(model, scope, kMostComparedWords);
    names.insert(list.lost_outputs.begin(), list.lost_outputs.end());
    if (!model.outputs && model.trace.signals.empty() && scope.contains('.') && !FindSignal(model, scope))
      names.insert(fmt::format("any outputs of {} that go by other names", scope));
    for (const Signal& each : list.unwatchable)
      (each.variable->kind == RtlVariable::Kind::kString && each.variable->words.empty() ? strings : names)
          .insert(each.name);
    for (const ChosenModel& other : tasks[side]->signals->Models()) {
      if (scope.empty() && other.model != &model && !other.model->is_block)
        names.insert("the model " + other.model->name);
    }
  }
  for (const std::string& name : strings) {
    const auto one = tasks[0]->signals->Peek(name, {}, /*is_raw=*/true);
    const auto other = tasks[1]->signals->Peek(name, {}, /*is_raw=*/true);
    if (!one || !other || one->text != other->text) names.insert(name);
  }
  return {names.begin(), names.end()};
}

Omissions OmissionsOf(const Parting& parting, std::uint64_t from) {
  Omissions omissions;
  if (!parting.uncompared.empty()) {
    omissions.push_back(
        fmt::format("not compared, since the models do not have them alike or they cannot be watched: {}; a --scope "
                    "can leave them out",
                    SomeOf(parting.uncompared)));
  }
  if (!parting.unsettled.empty()) {
    omissions.push_back("these differ within the evaluation in which a test ends, but may not have settled: " +
                        SomeOf(parting.unsettled));
  }
  if (!parting.left_out.empty()) omissions.push_back(DescribeLeftOut(parting.left_out, kMostComparedWords));
  if (!parting.unlike_from_start.empty()) {
    omissions.push_back(fmt::format("large memories that already differ at time {} are left out: {}", from,
                                    SomeOf(parting.unlike_from_start)));
  }
  return omissions;
}

std::string Describe(const Parting& parting, bool is_complete, std::uint64_t from,
                     const std::array<std::string, 2>& runs) {
  if (!parting.time && !is_complete)
    return fmt::format("the {} signals that could be compared do not differ, but others may\n", parting.compared);
  if (!parting.time) return fmt::format("all {} signals are the same to the end\n", parting.compared);
  if (parting.differences.empty()) {
    return fmt::format("{} {} signals{} are the same until time {}, where it ends in {} and goes on in {}\n",
                       is_complete ? "all" : "the", parting.compared, is_complete ? "" : " that were compared",
                       *parting.time, runs[parting.ends_first], runs[1 - parting.ends_first]);
  }
  const char* const verb = from > 0 && parting.time == from ? "already differ at"
                           : parting.left_out.empty()       ? "part at"
                                                            : "part at or before";
  std::string text = fmt::format("the runs {} time {}, in {} of {} signals ({} | {})\n", verb, *parting.time,
                                 parting.differences.size(), parting.compared, runs[0], runs[1]);
  for (const auto& [signal, values, drive_rank] :
       std::span(parting.differences).first(std::min(parting.differences.size(), kMostShownDifferences))) {
    text += fmt::format("  {}  {} | {}\n", Printable(signal), values[0], values[1]);
  }
  return parting.differences.size() > kMostShownDifferences ? text + "  and more, which --json lists\n" : text;
}

}  // namespace

bool AreOneExecution(const Manifest& one, const Manifest& other) {
  JobSpec job = one.spec.job;
  job.submitters_variables = other.spec.job.submitters_variables;  // No task sees them.
  job.submitters_files = other.spec.job.submitters_files;
  return Encode(job) == Encode(other.spec.job) && one.input_log == other.input_log;
}

Result<ExitCode> PeekInTask(SavedRun& saved, const SignalFlags& flags, Console& console) {
  OpenTask task = TRY(Open(saved, flags, console));
  const When when = TRY(task.TimeOrFailure(flags.time, console));
  const auto [moment, text] = TRY(task.signals->Peek(flags.place, when, flags.raw));
  if (!flags.raw && moment.evaluation > 0 && when.time != moment.time) {
    console.Say(fmt::format("tine: at time {}", moment.time));
  }
  console.Print(kStdout, flags.raw ? text : text + "\n");
  return Conclude(ExitCode::kOk, task.doubts, console);
}

Result<ExitCode> BlameInTask(SavedRun& saved, const SignalFlags& flags, Console& console) {
  OpenTask task = TRY(Open(saved, flags, console));
  auto [time, old_value, new_value, assignments, code, omissions] =
      TRY(task.signals->Blame(flags.place, TRY(task.TimeOrFailure(flags.time, console))));
  std::ranges::move(task.doubts, std::back_inserter(omissions));
  std::vector<std::string> source;
  if (!assignments.empty()) source.push_back("assigned at " + assignments);
  if (!code.empty()) source.push_back("stored by " + code);
  if (source.empty()) source.emplace_back(old_value ? "no assignment or store was found" : "its first value");
  if (flags.json) {
    const Json json = {{"time", time},
                       {"old", old_value ? Json(*old_value) : Json()},
                       {"new", new_value},
                       {"source", fmt::format("{}", fmt::join(source, "; "))}};
    console.Print(kStdout, Dump(json));
    return Conclude(ExitCode::kOk, omissions, console);
  }
  const std::string change = old_value ? fmt::format("changed at time {} from {} to {}", time, *old_value, new_value)
                                       : fmt::format("has been {} from the start, at time {}", new_value, time);
  console.Print(kStdout, fmt::format("{} {}\n  {}\n", flags.place, change, fmt::join(source, "\n  ")));
  return Conclude(ExitCode::kOk, omissions, console);
}

Result<ExitCode> WriteWave(SavedRun& saved, const SignalFlags& flags, Console& console) {
  const std::string ending = flags.output.extension();
  if (ending != ".vcd" && ending != ".fst")
    return Fail(ErrorKind::kBadInput, "{}: the name must end in .vcd or .fst", flags.output.native());
  if (flags.to && flags.from > flags.to) return Fail(ErrorKind::kBadInput, "--from is after --to");
  OpenTask task = TRY(Open(saved, flags, console));
  const When to = flags.from ? When{flags.to} : TRY(task.TimeOrFailure(flags.to, console));
  const ChosenModel model = TRY(task.signals->ModelWith(flags.scope, to));
  const SignalList list = ListSignals(*model.model, flags.scope, kMostWordsInWave);
  if (list.signals.empty())
    return Fail(ErrorKind::kBadInput, "there are no signals there, but for memories of over {} words",
                kMostWordsOfScope);

  // It gets its name only once it is whole.
  TRY(MakeUserFolder(flags.output.parent_path()));
  const ScratchFolder scratch = TRY(ScratchFolder::In(std::filesystem::absolute(flags.output).parent_path()));
  const std::filesystem::path draft = scratch.path() / flags.output.filename();
  const auto file = TRY(WaveFile::Create(draft, ending == ".vcd" ? WaveFile::Format::kVcd : WaveFile::Format::kFst,
                                         list.signals, model.model->time_exponent));
  const TimeSpan covered = TRY(RecordWave(*task.timeline, model, list.signals, flags.from, to, *file));
  TRY(file->Close());
  if (std::rename(draft.c_str(), flags.output.c_str()) != 0) return FailWithErrno(flags.output.native());

  std::vector<std::string> left_out;
  for (const Signal& memory : list.large_memories) left_out.push_back(memory.name);
  if (!left_out.empty()) console.Say("tine: " + DescribeLeftOut(left_out, kMostWordsInWave));
  std::vector<std::string> forced;
  for (const Signal& signal : list.unwatchable) {
    if (signal.variable->is_forced) forced.push_back(signal.name);
  }
  if (!forced.empty()) console.Say("tine: signals that can be forced are left out, without --trace: " + SomeOf(forced));
  if (model.model->has_unread_trace) console.Say(fmt::format("tine: wires are left out: {}", kUnreadTrace));
  console.Say(fmt::format("tine: {} has {} signals, from time {} to {}", flags.output.native(), list.signals.size(),
                          covered.from, covered.to));
  return Conclude(ExitCode::kOk, task.doubts, console);
}

Result<ExitCode> DiffTasks(SavedRun& first, SavedRun& second, const SignalFlags& flags, Console& console) {
  const OpenTask one = TRY(Open(first, flags, console)), other = TRY(Open(second, flags, console));
  const std::array tests = {ComparedTest{*one.timeline, TRY(one.signals->ModelWith(flags.scope, {}))},
                            ComparedTest{*other.timeline, TRY(other.signals->ModelWith(flags.scope, {}))}};
  constexpr std::chrono::seconds kTimeBetweenNotices(10);
  auto last_notice = std::chrono::steady_clock::now();
  const auto on_alike = [&](std::uint64_t time) {
    if (std::chrono::steady_clock::now() - last_notice < kTimeBetweenNotices) return;
    last_notice = std::chrono::steady_clock::now();
    console.Say(fmt::format("tine: no difference up to time {}; still comparing", time));
  };
  const bool are_one_execution = AreOneExecution(first.manifest(), second.manifest());
  Parting parting = TRY(FindParting(tests, flags.scope, flags.from.value_or(0), are_one_execution, on_alike));
  if (!parting.time && !are_one_execution)
    std::ranges::move(Unwatched({&one, &other}, tests, flags.scope), std::back_inserter(parting.uncompared));
  Omissions omissions = OmissionsOf(parting, flags.from.value_or(0));
  const auto is_old = [](const OpenTask* task) {
    return task->timeline->program().descriptor().rules_version < kRulesThatNameAllState;
  };
  if (!are_one_execution && (is_old(&one) || is_old(&other))) {
    omissions.emplace_back(
        "a program that Tine 0.5.0 or earlier linked has no names for a netlist's cells or a function's static "
        "variables; link it again, and rerun the test");
  }
  Json json = {{"time", parting.time ? Json(*parting.time) : Json()}, {"signals", Json::array()}};
  for (const Parting::Difference& difference : parting.differences) json["signals"].push_back(difference.signal);
  if (!parting.time && !parting.uncompared.empty()) json["uncompared"] = parting.uncompared;
  if (!parting.unlike_from_start.empty()) json["already_differ"] = parting.unlike_from_start;
  if (!parting.left_out.empty()) json["left_out"] = parting.left_out;
  parting.PutDriversFirst();
  console.Print(kStdout, flags.json ? Dump(json)
                                    : Describe(parting, omissions.empty(), flags.from.value_or(0),
                                               {ToString(first.manifest().id), ToString(second.manifest().id)}));
  return Conclude(parting.time ? ExitCode::kFailed : ExitCode::kOk, omissions, console);
}

}  // namespace tine
