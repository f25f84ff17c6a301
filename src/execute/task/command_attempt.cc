#include "execute/task/command_attempt.h"

#include <csignal>

#include "base/error_code.h"
#include "execute/command/command_debugger.h"
#include "execute/command/command_run.h"
#include "execute/command/image_index.h"
#include "execute/task/command_line.h"
#include "execute/task/output_modes.h"
#include "execute/task/task_fault.h"
#include "execute/task/test_window.h"
#include "execute/task/timeout.h"
#include "execute/task/unfinished_files.h"

namespace tine {
namespace {

using namespace std::chrono_literals;
using abi::command::Ending;

static_assert(CommandSetup::kMostImages < abi::command::kMostImages);
static_assert(CommandSetup::kMostCpus <= abi::command::kMostCpus);

constexpr std::uint64_t kNsPerSecond = 1'000'000'000;
constexpr std::uint64_t kChunksReadAhead = 16;
constexpr int kMostSlowdown = 10;

bool IsDecided(const TimeoutMark& mark) { return mark.stops_at_next || mark.slices == abi::kNoLimit; }

// As a shell would give it.
std::int32_t ExitCodeOf(const CommandOutcome& outcome) {
  switch (outcome.ending) {
    case Ending::kExited:
      return outcome.status;
    case Ending::kSignalled:
      return 128 + outcome.status;
    case Ending::kOutOfTicks:
    case Ending::kTimedOut:
      return 128 + SIGXCPU;
    case Ending::kFailed:
      break;
  }
  return 1;
}

}  // namespace

CommandAttempt::CommandAttempt(const RunContext& context, const TaskSpec& task, TaskBlobs& blobs, TaskHost& host,
                               const CommandStep* step)
    : context_(context),
      id_(task.id()),
      blobs_(blobs),
      host_(host),
      step_(step),
      files_(/*fork=*/nullptr, blobs, context.program->descriptor().rules_version, /*tables=*/nullptr,
             step == nullptr ? context.cache.spool() : nullptr) {}

Result<TaskResult> CommandAttempt::Run(const std::stop_token& stop, CommandCheckpoints* checkpoints) {
  checkpoints_ = checkpoints;
  stop_ = stop;
  const auto from = checkpoints != nullptr ? TRY(checkpoints->Resume(files_, transcriber_)) : nullptr;
  if (from) usage_.processor_time = earlier_time_ = from->state.processor_time;
  TRY(test_.Find(blobs_));
  if (step_ != nullptr) test_.Become(*step_);
  if (!from) TRY(test_.Start());
  Result<TaskResult> result = RunAndJudge(from);
  if (result || window_ == nullptr) return result;
  test_.StopJudging();
  if (delivering_ && !is_judged_ && output_->size() < delivering_->second) files_.Forget(delivering_->first);
  window_->Leave(std::bind_front(&CommandAttempt::View, this, std::nullopt), /*is_step=*/step_ != nullptr);
  return result;
}

Result<TaskResult> CommandAttempt::RunAndJudge(std::shared_ptr<const CommandResumption> from) {
  CommandSpec spec = TRY(Describe());
  spec.from = std::move(from);
  TRY(PlanTimeout(spec));
  TRY(host_.AwaitTurn());  // While this thread waits later, the command runs on and is not measured.
  if (window_ != nullptr) window_->set_outlasts_stop(true);
  const Result<CommandOutcome> ran = RunToEnd(std::move(spec));
  if (window_ != nullptr) window_->set_outlasts_stop(false);
  unowned_.reset();
  if (failure_) return std::unexpected(*failure_);
  const CommandOutcome outcome = TRY(ran);
  if (is_parting_ && outcome.ending == Ending::kTimedOut) {
    return Fail(ErrorKind::kUnavailable, ErrorCode::kGaveWay, "it was stopped for a cancel that did not come about");
  }
  TRY(LogTimeout(outcome));
  is_judged_ = true;
  test_.WatchWhileJudged(window_, std::bind_front(&CommandAttempt::View, this, std::nullopt), stop_);
  TaskResult result = TRY(Conclude(outcome));
  TRY(host_.log().Commit());
  return result;
}

CommandDebugger* CommandAttempt::debugger() const {
  CommandDebugger* const debugger = context_.command_debugger;
  return debugger != nullptr && debugger->part() == (step_ != nullptr ? step_->name : "") ? debugger : nullptr;
}

Result<CommandSpec> CommandAttempt::Describe() {
  const CommandPlace& place = *test_.list()->commands;
  kernel_ = TRY(context_.images->ReadKernel(place.kernel, blobs_));
  CommandSpec spec = {.kernel = *kernel_,
                      .arguments = CommandLineOf(test_),
                      .environment = EnvironmentOf(test_, place.folder),
                      .folder = place.folder,
                      .seed = test_.Describe().seed,
                      .cpus = command().cpus,
                      .max_ticks = test_.setup().max_ticks,
                      .outputs = OutputGlobsOf(test_, command())};
  if (step_ != nullptr) spec.options = abi::command::kPassesFilesOn;
  if (step_ != nullptr && step_->name == "after") spec.options |= abi::command::kIsAfterBench;
  if (keeps_trees()) spec.options |= abi::command::kTellsOfTree;
  if (step_ == nullptr) spec.named_files = NamedGlobsOf(test_, command());
  if (test_.rules_version() >= kRulesOfFindings) {
    spec.options |= abi::command::kMayObject;
    if (step_ == nullptr && HasSeedOnlyInPlusargs(test_)) spec.options |= abi::command::kHasSeedInPlusargs;
    if (step_ == nullptr && HasSeedOnlyInWords(test_)) spec.options |= abi::command::kHasSeedInWords;
    if (!test_.HasOwnEvidence() && !test_.Excuses("vvp ended at $stop")) spec.options |= abi::command::kSeesStops;
  }
  if (context_.on_opened) spec.options |= abi::command::kTraceOpens;
  spec.debugger = debugger();
  TRY(AddImages(spec));
  return spec;
}

Result<> CommandAttempt::AddImages(CommandSpec& spec) {
  for (const FileRef& image : command().images) spec.images.push_back(TRY(context_.images->MemoryOf(image)));
  const CommandPlace& place = *test_.list()->commands;
  std::vector<FilesImage::Given> sets;
  if (!context_.job.inputs.empty())
    sets.push_back({&context_.job.inputs, keeps_trees() ? &place.input_traits : nullptr});
  for (const std::uint32_t set : test_.setup().file_sets) {
    const bool has_traits = keeps_trees() && place.file_traits.contains(set);
    sets.push_back({&test_.list()->file_sets[set], has_traits ? &place.file_traits.at(set) : nullptr});
  }
  if (sets.empty() && step_ == nullptr) return {};
  // They are the newest, so that make builds again whatever the images have that was made from others of their names.
  std::uint64_t newest_ns = 0;
  for (const FileRef& image : command().images) {
    const Blob start = TRY(FileReader(blobs_, image).Chunk(0));
    const Result<abi::ImageHeader> header = ReadImageHeader(start.bytes(), image.size);
    if (header) newest_ns = std::max(newest_ns, header->newest_time_ns);  // CommandRun refuses a bad one.
  }
  ImageStack below;
  for (std::size_t number = 0; keeps_trees() && number < spec.images.size(); ++number) {
    TRY(spec.images[number]->LoadIndex(std::bind_front(&CommandAttempt::ReadImage, this, number)));
    below.Add(spec.images[number]->bytes());
  }
  files_image_ =
      TRY(FilesImage::Make(sets, spec.folder, newest_ns + kNsPerSecond,
                           step_ != nullptr ? step_->earlier : PassedFiles(), keeps_trees() ? &below : nullptr));
  files_memory_ = spec.images.emplace_back(TRY(ImageMemory::Make(files_image_->image_bytes())));
  return {};
}

Result<CommandOutcome> CommandAttempt::RunToEnd(CommandSpec spec) try {
  CommandRun run(std::move(spec), *this);
  const GracefulStop interrupt(window_, stop_, [&] { run.Stop(); });
  CommandOutcome outcome = TRY(run.Run());
  usage_ = outcome.usage;
  memory_.Resize(0);
  context_.images->Recount();
  return outcome;
} catch (const TaskFault& fault) {
  return CommandOutcome{.ending = Ending::kFailed, .reason = fault.reason};
}

Result<> CommandAttempt::PlanTimeout(CommandSpec& spec) {
  if (!test_.setup().timeout) return {};
  TRY(FollowTimeout(std::nullopt));
  is_timeout_open_ = !IsDecided(logged_) && debugger() == nullptr;
  if (is_timeout_open_) spec.timeout = *test_.setup().timeout - (step_ != nullptr ? step_->spent : 0ns);
  // A rerun may be of another command, which hangs. That makes no call by which to tell it from a slow replay.
  if (!is_timeout_open_ && debugger() == nullptr) spec.timeout = kMostSlowdown * (*test_.setup().timeout + 1s);
  if (logged_.stops_at_next) spec.stop_at_call = logged_.slices;
  if (spec.from && spec.from->state.calls > spec.stop_at_call.value_or(abi::kNoLimit)) {
    return std::unexpected(BadCheckpoint("is past the call at which the input log has it time out"));
  }
  return {};
}

Result<> CommandAttempt::LogTimeout(const CommandOutcome& outcome) {
  const bool is_stopped = outcome.ending == Ending::kTimedOut;
  const bool has_outrun_log = is_stopped && outcome.calls != logged_.slices && debugger() == nullptr;
  if (!is_timeout_open_) return has_outrun_log ? LogLacksTimeout(id_) : Result<>();
  const TimeoutMark own = {.slices = is_stopped ? outcome.calls : abi::kNoLimit, .stops_at_next = is_stopped};
  TRY(FollowTimeout(own));
  if (IsDecided(logged_) ? logged_.slices == own.slices : !is_stopped) return {};
  TRY(host_.log().Commit());  // If text of later calls has been shown, the next attempt stops after those.
  return Fail(ErrorKind::kUnavailable, "the input log does not have task {} stopped where it was", id_.ToString());
}

// Takes the marks that the log has, and then logs its `own`, as far as those allow.
Result<> CommandAttempt::FollowTimeout(std::optional<TimeoutMark> own) {
  const auto decide = [&]() -> std::optional<TimeoutMark> {
    if (!own || (!own->stops_at_next && own->slices <= logged_.slices)) return std::nullopt;
    return TimeoutMark{.slices = std::max(own->slices, logged_.slices), .stops_at_next = own->stops_at_next};
  };
  while (!IsDecided(logged_)) {
    const std::optional<TimeoutMark> mark = TRY(host_.log().NextTimeout(decide));
    if (!mark) break;
    logged_ = *mark;
  }
  return {};
}

// Once the log has that it is not timed out sooner, every attempt prints just that.
Result<ViewOfTest> CommandAttempt::View(std::optional<std::uint64_t> is_paused_at, const TestLook& look) {
  UnfinishedFiles files(test_, files_, blobs_, context_.cache, step_ != nullptr ? step_->earlier_text : EarlierText());
  if (step_ != nullptr) files.SetFolderOfStep(WorkingFolder(test_.list()->commands->folder).PathOf("").substr(1));
  ViewOfTest view = TRY(files.View(look));
  if (!is_timeout_open_ || !NeedsCommit(view)) return view;
  if (is_paused_at) TRY(FollowTimeout(TimeoutMark{.slices = *is_paused_at}));
  if (!is_judged_ && (!is_paused_at || (logged_.stops_at_next && logged_.slices < *is_paused_at))) {
    return Fail(ErrorKind::kUnavailable, "it may be timed out sooner");
  }
  TRY(host_.log().Commit());
  return view;
}

Result<> CommandAttempt::EndSoonIfFailed(Result<> going) {
  if (going || window_ == nullptr) return going;
  if (!failure_) failure_ = std::move(going).error();
  if (!unowned_) unowned_.emplace(nullptr);
  return {};
}

void CommandAttempt::NoticeStop() {
  if (!stop_.stop_requested() || failure_) return;
  std::ignore = EndSoonIfFailed(Fail(ErrorKind::kCancelled, "the command was stopped"));
}

Result<TaskResult> CommandAttempt::Conclude(const CommandOutcome& outcome) {
  const bool has_timed_out = outcome.ending == Ending::kTimedOut;
  TaskResult result = {.outcome = outcome.reason.empty() ? Outcome::kOk : Outcome::kFailed,
                       .exit_code = ExitCodeOf(outcome),
                       .reason = has_timed_out ? test_.DescribeTimeout("call", outcome.calls) : outcome.reason,
                       .test = TestEnd{.timed_out = has_timed_out, .cpu_time = usage_.processor_time}};
  const auto warn = [&](abi::Warn::Kind kind, const std::vector<std::string>& texts) {
    for (const std::string& text : texts) test_.AddWarning(kind, text.substr(0, Warning::kMostBytes));
  };
  warn(abi::Warn::Kind::kCall, outcome.warnings);
  passed_names_ = outcome.passed_names;
  has_met_seed_ = !LacksItsSeed(test_) || outcome.has_met_chance;
  if (result.outcome == Outcome::kOk && !has_met_seed_ && step_ == nullptr) {
    result.outcome = Outcome::kFailed;
    result.reason =
        R"(its seed did not reach the command; put {seed} in `command`, `args` or `env`, as in args = ["+seed={seed}"])";
    result.reason +=
        test_.rules_version() >= kRulesOfFindings
            ? "\nentropy does not count if Python, Perl or a driver draws it, or once a known simulator has run"
            : "\nit asked for no entropy, and no thread was preempted by another of its process";
    result.reason += "; a test that needs no seed needs no seeds";
  }
  std::vector<JudgedPart::Objection> objections;
  const std::string in_folder = fmt::format(">{}/", test_.list()->commands->folder);
  for (const auto& [subject, sentence] : outcome.objections) {
    objections.push_back({subject.starts_with(in_folder) ? ">" + subject.substr(in_folder.size()) : subject, sentence});
  }
  given_bytes_ = outcome.given_bytes;
  if (step_ == nullptr) test_.set_given_bytes(given_bytes_);
  test_.set_objections(std::move(objections));
  TRY(test_.Conclude(result, blobs_));
  AddOutputModes(outcome.modes, test_.name(), blobs_.task(), result);
  if (result.outcome != Outcome::kOk) warn(abi::Warn::Kind::kFile, outcome.missing_files);
  result.transcript = std::move(transcriber_).Finish();
  return result;
}

Result<> CommandAttempt::ReadImage(std::size_t image, std::uint64_t offset, MutableByteView bytes) {
  TRY(MakeRoom(bytes.size()));
  if (image == command().images.size()) return files_image_->Read(offset, bytes, blobs_);
  const FileReader reader(blobs_, command().images[image]);
  std::ranges::copy(TRY(reader.ReadRange(offset, bytes.size(), kChunksReadAhead)), bytes.begin());
  loaded_bytes_ += bytes.size();
  context_.images->Recount();
  return {};
}

std::array<std::uint8_t, 32> CommandAttempt::DrawEntropy() { return test_.RandomSource(/*calls=*/0).bytes; }

Result<> CommandAttempt::AddText(abi::Stream stream, ByteView text) {
  NoticeStop();
  if (debugger() != nullptr) debugger()->OnText(stream, text);
  return test_.AddOwnText(stream, text);
}

Result<> CommandAttempt::StartOutput(const std::string& name, std::uint64_t size) {
  TRY(EndSoonIfFailed(MakeRoom(name.size())));
  output_ = TRY(files_.Make(name, size));
  delivering_ = {name, size};
  return {};
}

Result<> CommandAttempt::AddToOutput(ByteView bytes) {
  NoticeStop();
  TRY(host_.AwaitTurn());
  return output_->Write(output_->size(), bytes);
}

Result<> CommandAttempt::Observe(const CommandUsage& usage) {
  usage_ = usage;
  memory_.Resize(usage.memory_bytes + (files_memory_ ? files_memory_->loaded_bytes() : 0));
  NoticeStop();
  return EndSoonIfFailed(MakeRoom());
}

bool CommandAttempt::WantsPause() {
  NoticeStop();
  return !WantsEnd() && (IsCheckpointDue() || host_.IsParked() || (window_ != nullptr && window_->is_asked()));
}

Result<> CommandAttempt::WhilePaused(PausedCommand& command) {
  const auto serve = [&]() -> Result<> {
    if (window_ != nullptr && window_->is_asked()) {
      is_parting_ |= window_->Answer(std::bind_front(&CommandAttempt::View, this, command.calls()), /*has_more=*/true);
    }
    if (is_parting_) return Fail(ErrorKind::kCancelled, "it needs no slot to end");
    return IsCheckpointDue() ? checkpoints_->Take(command, files_, transcriber_) : Result<>();
  };
  Result<> going = serve();
  if (going && host_.IsParked()) going = host_.AwaitSlot(serve);
  return is_parting_ ? Result<>() : EndSoonIfFailed(std::move(going));
}

}  // namespace tine
