// `tine peek`, `blame`, `diff` and `wave`: their flags, and what they say of steps.
#include "execute/dwarf/sequence.h"
#include "runs/run/run_id.h"
#include "tools/cli/command_line.h"
#include "tools/cli/console.h"
#include "tools/cli/going_run.h"
#include "tools/cli/incomplete_answer.h"
#include "tools/cli/memory_text.h"
#include "tools/cli/open_past.h"
#include "tools/cli/open_service.h"
#include "tools/cli/signal_commands.h"
#include "tools/cli/unlike_seeds.h"
#include "tools/replay/blame.h"
#include "tools/report/json.h"

namespace tine {
namespace {

using enum abi::Stream;

constexpr std::size_t kMostChanges = 24;
constexpr std::uint64_t kRawBytesAtOnce = 16 << 20;

struct Flags : SignalFlags {
  std::string run;
  std::string other_run;
  std::optional<StepNumber> step;
};

Result<Destination> AfterStep(const SavedRun& saved, StepNumber number) {
  const TaskId child = TRY(saved.StepAt(number)).task;
  return Destination{child.Parent(), child.number()};
}

// Under those rules a child's changes to a stream came in its will, which the parent carried out after the step.
bool LacksChangesToStreams(const PastRun& past) { return past.context().program->descriptor().rules_version <= 10; }
constexpr const char* kChangesToStreams =
    "a step of a program that Tine 0.1.0 linked lacks its child's changes to a C++ stream; link it and run it again";

// With --raw, it goes on after the `printed_bytes` of an earlier try.
Result<Omissions> PrintPlace(PastRun& past, const Flags& flags, std::uint64_t& printed_bytes, Console& console) {
  const Places places(past.context().program->elf());
  const std::unique_ptr<PastMemory> memory = TRY(PastMemory::At(past, *flags.step));
  const Result<Place> found = places.Find(flags.place, ReaderOf(*memory));
  const bool may_be_stale = LacksChangesToStreams(past) && found && found->type && HasStream(*found->type);
  const Omissions omissions = may_be_stale ? Omissions{kChangesToStreams} : Omissions();
  if (!flags.raw) {
    console.Print(kStdout, TRY(DescribePlace(places, *memory, flags.place)));
    return omissions;
  }
  const Range place = TRY(found).range;
  for (; printed_bytes < place.size(); printed_bytes += kRawBytesAtOnce) {
    const Address at = place.begin + printed_bytes;
    console.Print(kStdout, AsText(TRY(memory->Read({at, std::min(place.end, at + kRawBytesAtOnce)}))));
  }
  return omissions;
}

Result<ExitCode> Peek(RunService& /*service*/, SavedRun& saved, const Flags& flags, Console& console) {
  if (flags.step.has_value() == flags.when().has_value() || (flags.step && flags.task)) {
    return Fail(ErrorKind::kBadInput, "give either --step K, or --task ID with --time T or --end");
  }
  if (flags.when()) return PeekInTask(saved, flags, console);
  std::uint64_t printed_bytes = 0;
  Omissions omissions;
  TRY(OpenPast(saved, flags.cluster, TRY(AfterStep(saved, *flags.step)), console, [&](PastRun& past) -> Result<> {
    omissions = TRY(PrintPlace(past, flags, printed_bytes, console));
    return {};
  }));
  return Conclude(ExitCode::kOk, omissions, console);
}

struct BlamedBytes {
  std::vector<Range> ranges;  // The place, and then its elements if it is a vector or a string.
  bool has_more = false;      // Whether `peek` shows others too.
  bool may_move = false;      // Whether a pointer was followed.
  bool may_have_stream = false;
};

Result<BlamedBytes> FindBytes(const Places& places, std::string_view text, const ReadMemory& read, bool with_elements) {
  const auto [found, type] = TRY(places.Find(text, read));
  const Range range = found;
  if (!range.Valid()) return Fail(ErrorKind::kBadInput, "{} is outside a task's memory", text);
  BlamedBytes blamed = {{range}, type && HasBuffersWithin(*type)};
  blamed.may_have_stream = !type || HasStream(*type);
  if (!type || !HasBuffer(*type) || !with_elements) return blamed;
  const std::optional<Sequence> elements = TRY(ElementsOf(*type, range.begin, read));
  const Range buffer = elements ? Range(elements->begin, elements->AddressOf(elements->count)) : Range();
  if (!buffer.empty() && buffer.Valid()) blamed.ranges.push_back(buffer);
  blamed.has_more |= !elements;
  return blamed;
}

Result<BlamedBytes> FindBytesAfterLastJoin(PastRun& past, const TaskId& task, std::string_view text) {
  const std::span<const TaskId> joins = past.saved().JoinsOf(task);
  bool has_read = false;
  const auto read = [&](Address address, MutableByteView bytes) -> Result<> {
    if (joins.empty()) return Fail(ErrorKind::kBadInput, "task {} has no steps", task.ToString());
    has_read = true;
    return ReaderOf(*TRY(PastMemory::At(past, *past.saved().StepOf(joins.back()))))(address, bytes);
  };
  BlamedBytes blamed = TRY(FindBytes(Places(past.context().program->elf()), text, read, !joins.empty()));
  blamed.may_move = has_read;
  return blamed;
}

Result<ExitCode> PrintBlame(RunService& /*service*/, SavedRun& saved, const Flags& flags, Console& console) {
  if (flags.when()) return BlameInTask(saved, flags, console);
  const std::string name = flags.task.value_or("0");
  const TaskId task = saved.TaskNamed(TRY(FindTask(saved.manifest(), saved, name)));
  if (!task.is_root() && !saved.StepOf(task)) {
    return Fail(ErrorKind::kNotFound, "run {} joined no task {}", ToString(saved.manifest().id), name);
  }
  BlamedBytes blamed;
  // Looking into children that have joins of their own is left out of this, since no trail would spare it.
  const auto prepare = [&](PastRun& past) -> Result<> {
    blamed = TRY(FindBytesAfterLastJoin(past, task, flags.place));
    if (!saved.JoinsOf(task).empty()) TRY(past.AwaitJoinOf(saved.JoinsOf(task).back()));
    return {};
  };
  const std::unique_ptr<PastRun> past = TRY(OpenPast(saved, flags.cluster, {task}, console, prepare));
  const Places places(past->context().program->elf());
  BlamedPlace followed = {.at_end = blamed.ranges};
  if (blamed.may_move) {
    followed.follow = [&](const ReadMemory& read) -> Result<std::vector<Range>> {
      return TRY(FindBytes(places, flags.place, read, /*with_elements=*/true)).ranges;
    };
  }
  const auto [found, unsure] = TRY(FindBlame(*past, task, followed));
  const Range place = blamed.ranges.back();
  std::string text;
  for (const Blame& blame : found) {
    text += flags.json ? Dump(BlameJson(blame))
                       : fmt::format("{:>7}  {:12}  {}\n", blame.step, blame.task.ToString(), ToString(blame.effect));
  }
  console.Print(kStdout, text);
  Omissions omissions;
  if (LacksChangesToStreams(*past) && blamed.may_have_stream) omissions.emplace_back(kChangesToStreams);
  if (!unsure.empty()) {
    omissions.push_back(fmt::format(
        "the bytes that {0} has in the end were also written while it did not have them, last at step {1} by "
        "task {2}; if they came to it by a move or a swap, blame {3:#x}:{4} too",
        flags.place, unsure.back().step, unsure.back().task.ToString(), place.begin, place.size()));
  }
  if (blamed.has_more) {
    omissions.push_back(
        fmt::format("{} holds elements elsewhere, and writes to those are not listed; name the vector or "
                    "string itself, or an address",
                    flags.place));
  } else if (found.empty() && unsure.empty()) {
    console.Say(fmt::format("tine: no step wrote {} ({:#x}:{}); task {} itself may have", flags.place, place.begin,
                            place.size(), name));
  }
  return Conclude(ExitCode::kOk, omissions, console);
}

std::string DescribeSide(const SavedRun& saved, StepNumber number) {
  const std::string run = ToString(saved.manifest().id);
  const Result<Step> step = saved.StepAt(number);
  if (!step) return fmt::format("  {}: has ended, {}\n", run, ToString(saved.manifest().record.status));
  return fmt::format("  {}: joins task {}, digest {:.16}{}\n", run, step->task.ToString(), step->digest.Hex(),
                     step->failure ? ", failed: " + Printable(*step->failure) : "");
}

// Of runs that have no output hash to cover these.
Result<bool> KeptTheSame(SavedRun& first, SavedRun& second) {
  const RunRecord &one = first.manifest().record, &other = second.manifest().record;
  const auto verdicts = [](const Leftover& each) {
    return std::tie(each.first, each.count, each.verdict, each.reason);
  };
  const std::vector<Leftover> ones = TRY(ReadLeftovers(one, first)), others = TRY(ReadLeftovers(other, second));
  return one.files == other.files && std::ranges::equal(ones, others, {}, verdicts, verdicts);
}

Result<ExitCode> DiffSteps(SavedRun& first, SavedRun& second, const Flags& flags, Console& console) {
  const std::optional<StepNumber> number = FirstDifference(first.steps(), second.steps());
  if (!number) {
    bool same = HaveSameOutput(first.manifest().record, second.manifest().record);
    if (same && !IsAnswer(first.manifest().record.status)) {
      same = TRY(KeptTheSame(first, second));
      if (same && !AreOneExecution(first.manifest(), second.manifest())) {
        return Fail(ErrorKind::kBadInput,
                    "neither run has an answer; what they kept does not differ, but what had not ended cannot be "
                    "compared; give --task");
      }
    }
    console.Print(kStdout,
                  fmt::format("every step is the same{}\n", same ? "" : ", but the status, text or files differ"));
    return same ? ExitCode::kOk : ExitCode::kFailed;
  }
  console.Print(kStdout, fmt::format("the runs first differ at step {}\n{}{}", *number, DescribeSide(first, *number),
                                     DescribeSide(second, *number)));
  const Result<Step> one = first.StepAt(*number);
  const Result<Step> other = second.StepAt(*number);
  if (!one || !other || one->task.Parent() != other->task.Parent()) return ExitCode::kFailed;
  Changes changes;
  TRY(OpenPast(first, flags.cluster, TRY(AfterStep(first, *number)), console, [&](PastRun& first_past) -> Result<> {
    TRY(OpenPast(second, flags.cluster, TRY(AfterStep(second, *number)), console, [&](PastRun& past) -> Result<> {
      changes = TRY(ChangesBetweenRuns(first_past, past, *number, kMostChanges));
      return {};
    }));
    return {};
  }));
  console.Print(kStdout,
                fmt::format("the memory of task {} after it{}\n{}", one->task.Parent().ToString(),
                            changes.first.empty() ? " is the same; the child returned or failed otherwise" : ":",
                            DescribeChanges(changes, "|")));
  return ExitCode::kFailed;
}

Result<ExitCode> Diff(RunService& service, SavedRun& first, const Flags& flags, Console& console) {
  const std::unique_ptr<SavedRun> second =
      TRY(OpenRunOfTask(service, TRY(ResolveRun(service, flags.other_run)), flags.task, &first));
  const ExitCode code =
      TRY(flags.task ? DiffTasks(first, *second, flags, console) : DiffSteps(first, *second, flags, console));
  if (code != ExitCode::kFailed) return code;
  // Then the difference may say nothing of what the user changed.
  const std::optional<std::string> seeds = TRY(DescribeUnlikeSeeds(service, first, *second, flags.task));
  return seeds ? Conclude(ExitCode::kOk, {*seeds}, console) : code;
}

void AddPlaceArgument(CLI::App& command, std::string& place) {
  command.add_option("PLACE", place, "A variable, such as table[3]; 0xADDRESS:LENGTH; or, at a time, an RTL name")
      ->required()
      ->type_name("");
}

}  // namespace

void AddInspectCommands(CommandLine& command_line) {
  const auto flags = std::make_shared<Flags>();
  const auto add = [&](const std::string& name, const std::string& description, auto action) -> CLI::App& {
    CLI::App& command = command_line.Add(command_line.root(), name, description, [flags, action]() -> Result<ExitCode> {
      const std::unique_ptr<RunService> service = TRY(OpenService(flags->cluster));
      const std::unique_ptr<SavedRun> saved =
          TRY(OpenRunOfTask(*service, TRY(ResolveRun(*service, flags->run)), flags->task));
      Console console;
      const ExitCode code = TRY(action(*service, *saved, *flags, console));
      TRY(console.status());
      return code;
    });
    AddRunArgument(command, flags->run);
    AddClusterOption(command, flags->cluster);
    return command;
  };

  const auto add_task = [&](CLI::App& command, const std::string& description) {
    return command.add_option("--task", flags->task, description)->type_name("NAME|ID");
  };
  const auto add_scope = [&](CLI::App& command) {
    return command.add_option("--scope", flags->scope, "Only the signals in or below this, such as tb.cpu")
        ->type_name("PATH");
  };

  CLI::App& peek = add("peek", "Show a signal or variable at a time, or after a step", Peek);
  AddPlaceArgument(peek, flags->place);
  add_task(peek, "The task to look into");
  AddWhenOptions(peek, *flags);
  peek.add_option("--step", flags->step, "In the joining task, after this join")->type_name("K");
  peek.add_flag("--raw", flags->raw, "Write just the bytes");

  CLI::App& blame = add("blame", "Find a place's last change until a time, or the steps that wrote it", PrintBlame);
  AddPlaceArgument(blame, flags->place);
  add_task(blame, "The task to look into");
  AddWhenOptions(blame, *flags);
  blame.add_flag("--json", flags->json, "One JSON object a line");

  CLI::App& diff = add("diff", "Find the first step at which two runs differ, or one test's first signals", Diff);
  diff.add_option("OTHER", flags->other_run, "Another run")->required()->type_name("RUN");
  CLI::Option* task = add_task(diff, "Compare this test's signals");
  AddTimeOption(diff, "--from", flags->from, "Only from this time on")->needs(task);
  add_scope(diff)->needs(task);
  AddEvaluationsFlag(diff, flags->evaluations)->needs(task);
  diff.add_flag("--json", flags->json, "One JSON object")->needs(task);

  CLI::App& wave = add("wave", "Write a waveform of one task",
                       [](RunService&, SavedRun& saved, const Flags& given, Console& console) {
                         return WriteWave(saved, given, console);
                       });
  add_task(wave, "The task to look into");
  AddTimeOption(wave, "--from", flags->from, "By default, 20,000 evaluations before its end");
  AddTimeOption(wave, "--to", flags->to, "By default, the task's end");
  add_scope(wave);
  AddEvaluationsFlag(wave, flags->evaluations);
  wave.add_flag("--here", flags->here, "Never have the cluster run the job again to reach the task");
  wave.add_option("-o,--output", flags->output, "A .vcd or .fst")->required()->type_name("FILE");
}

}  // namespace tine
