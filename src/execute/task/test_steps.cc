#include "execute/task/test_steps.h"

#include <ranges>

#include "base/glob.h"
#include "execute/command/image_stack.h"
#include "execute/command/linked_folders.h"
#include "execute/command/waveforms.h"
#include "execute/task/command_attempt.h"
#include "execute/task/command_line.h"
#include "execute/task/task_fault.h"
#include "execute/task/unfinished_files.h"

namespace tine {
namespace {

using enum abi::PassedName::Kind;
using enum abi::Stream;

constexpr std::size_t kMostFilesOfStep = 100'000;

const FileRef& TextOf(const StepRecord& step, abi::Stream stream) {
  return stream == kStdout ? step.stdout_text : step.stderr_text;
}

// Each part's text starts on a line of its own.
Result<> AppendPart(DraftFile& text, const OutputFile& part, BlobSource& blobs) {
  if (part.contents.size == 0) return {};
  if (text.size() > 0 && TRY(text.Chunk((text.size() - 1) / kChunkBytes)).bytes().back() != '\n') {
    TRY(text.Write(text.size(), AsBytes("\n")));
  }
  return FileReader(blobs, part.contents, part.maker).ForEachChunk([&](ByteView chunk) {
    return text.Write(text.size(), chunk);
  });
}

Result<std::uint64_t> CountLines(const OutputFile& text, BlobSource& blobs) {
  std::uint64_t count = 0;
  bool is_ended = true;
  TRY(FileReader(blobs, text.contents, text.maker).ForEachChunk([&](ByteView chunk) -> Result<> {
    count += std::ranges::count(chunk, '\n');
    is_ended = chunk.back() == '\n';
    return {};
  }));
  return count + (is_ended ? 0 : 1);
}

// A reason that ends with a place in a log names it as the test's outputs do.
std::string WithPlaceBelow(const std::string& folder, std::string reason) {
  constexpr std::string_view kAt = "\nat ";
  const std::size_t place = reason.rfind(fmt::format("{}{}", kAt, folder));
  return place == std::string::npos ? reason : reason.erase(place + kAt.size(), folder.size());
}

StepFailure FailureOf(std::string_view step, std::string_view reason) {
  return {.reason = fmt::format("{} failed: {}", step, reason)};
}

// Each name is passed on as a file of its own, so a write to one would miss the others.
std::optional<std::string> FindWrittenHardLink(const StepRecord& before, const auto& is_written) {
  std::optional<std::string> reason;
  ForEachPassedName(before.names, [&](const abi::PassedName& name) {
    if (reason || name.kind != kHardLink || !is_written(std::string(name.path))) return;
    reason = fmt::format("wrote {}, which `before` left with a hard link that is not passed on\nuse `ln -s` or `cp`",
                         name.path);
  });
  return reason;
}

// A bench reads zero as each file's time, so one that copies a time would make a file older than it is on Linux.
std::optional<std::string> FindZeroTime(std::string_view of_bench, const PassedFiles& passed) {
  const std::string zero = {abi::PassedName::kPast, '0'};
  std::optional<std::string> reason;
  ForEachPassedName(of_bench, [&](const abi::PassedName& name) {
    if (reason || name.kind != kDated || name.target != zero || !passed.files.contains(std::string(name.path))) return;
    reason = fmt::format(
        "set the time of {} to the start of 1970, which it reads as every file's, so `after` cannot tell its age\n"
        "do not copy one file's time to another",
        name.path);
  });
  return reason;
}

}  // namespace

TestSteps::TestSteps(const RunContext& context, const TaskSpec& task, TaskBlobs& blobs, TaskHost& host, OutFiles& files,
                     TestPart& test, std::stop_token stop)
    : context_(context),
      task_(task),
      blobs_(blobs),
      host_(host),
      files_(files),
      test_(test),
      stop_(std::move(stop)),
      folder_(test.list()->commands->folder) {}

Result<std::optional<std::string>> TestSteps::Begin() {
  TRY(files_.AddText(std::string(abi::kPassedNamesFile), {}));
  if (!test_.setup().before) return std::nullopt;
  std::optional<StepRecord> before = TRY(RestoreKept());
  if (!before) {
    before = TRY(Run({.name = "before"}, *test_.setup().before));
    TRY(SaveBefore(*before, files_, blobs_, blobs_.task()));
  }
  TRY(Adopt(*before));
  const LinksToFiles lent = LentLinks(*before);
  for (const auto& [path, link] : lent) {
    TRY(CopyInto(files_, *folder_.NameOf(path), {blobs_.task(), link.contents}, blobs_));
  }
  std::string names;
  ForEachPassedName(before->names, [&](const abi::PassedName& name) {
    const bool is_known = name.kind == kGone || name.kind == kFolder || name.kind == kMode;
    if (is_known || (name.kind == kLink && !lent.contains(std::string(name.path)))) name.AppendTo(names);
  });
  TRY(files_.AddText(std::string(abi::kPassedNamesFile), AsBytes(folder_.ForBench(names))));
  return before->failure && !before->failure->may_go_on ? std::optional(before->failure->reason) : std::nullopt;
}

LinksToFiles TestSteps::LentLinks(const StepRecord& before) const {
  if (LinksOf(before).empty()) return {};
  std::vector<const FileSet*> sets = test_.FileSets();
  sets.push_back(&context_.job.inputs);
  std::set<std::string> inputs;
  for (const FileSet* set : sets) {
    for (const auto& [name, file] : *set) inputs.insert(name);
  }
  return LentLinksOf(before, folder_, inputs);
}

Result<std::optional<StepRecord>> TestSteps::RestoreKept() {
  const std::optional<FileRef> file =
      context_.saved_output ? context_.saved_output(task_.id(), NameOfBeforeRecord(test_.name())) : std::nullopt;
  if (!file) return std::nullopt;
  const auto restore = [&]() -> Result<StepRecord> {
    StepRecord before = TRY(DecodeStepRecord(TRY(FileReader(blobs_, *file).ReadAll())));
    TRY(SaveBefore(before, files_, blobs_, TaskId()));
    return before;
  };
  // It only saves time, so whatever is wrong with it, the step can run again.
  Result<StepRecord> before = restore();
  if (!before) return std::nullopt;
  while (test_.setup().timeout) {
    const std::optional<TimeoutMark> mark = TRY(host_.log().NextTimeout([] { return std::optional<TimeoutMark>(); }));
    if (!mark || mark->slices == abi::kNoLimit) break;
  }
  return *std::move(before);
}

Result<StepRecord> TestSteps::Run(CommandStep step, const CommandSetup& command) {
  step.setup = WithoutEvidence(test_.setup());
  const std::string folder = folder_.PathOf("").substr(1);  // A step names its files from the root.
  step.setup.logs = LogGlobsOf(test_, folder);
  step.setup.command = command;
  step.setup.command->outputs.reset();
  step.lines_before = lines_;
  CommandAttempt attempt(context_, task_, blobs_, host_, &step);
  TaskResult result = TRY(attempt.Run(stop_));
  usage_.processor_time += attempt.usage().processor_time;
  usage_.peak_bytes = std::max(usage_.peak_bytes, attempt.usage().peak_memory_bytes);
  // What the earlier parts wrote comes to it as an image too.
  ByteCounts given_bytes;
  for (const auto& [path, size] : attempt.given_bytes()) {
    const std::optional<std::string> name = folder_.NameOf("/" + path);
    if (name && step.name == "after" && !step.earlier.files.contains("/" + path)) given_bytes[*name] = size;
  }
  test_.set_given_bytes(std::move(given_bytes));

  StepRecord record = {.names = attempt.passed_names(), .has_seed = attempt.has_met_seed()};
  for (const auto& [name, file] : result.files) {
    record.files[name.substr(test_.name().size())] = file.contents;
  }
  record.stdout_text = record.files.extract(TestText::ScratchFileOf(kStdout)).mapped();
  record.stderr_text = record.files.extract(TestText::ScratchFileOf(kStderr)).mapped();
  for (Warning& warning : record.warnings = std::move(result.transcript.warnings)) {
    warning.task = {};  // Its outputs must not depend on the test's place in the list.
    warning.text = fmt::format("{}: {}", step.name, warning.text).substr(0, Warning::kMostBytes);
  }
  if (result.outcome != Outcome::kOk) {
    record.failure = {WithPlaceBelow(folder, result.reason), result.exit_code, result.test->timed_out,
                      std::move(result.test->findings), result.test->may_go_on};
    for (Finding& finding : record.failure->findings) {
      if (finding.file.starts_with(folder)) finding.file.erase(0, folder.size());
    }
  }
  if (record.files.size() <= kMostFilesOfStep) return record;
  record.files.clear();
  const std::string reason =
      fmt::format("it left more than {} files; remove those that are not needed", kMostFilesOfStep);
  if (!record.failure) record.failure = FailureOf(step.name, reason);
  return record;
}

Result<> TestSteps::Adopt(const StepRecord& step) {
  for (const Warning& warning : step.warnings) test_.AddWarning(warning.kind, warning.text);
  ForEachPassedName(step.names, [&](const abi::PassedName& changed) {
    if (const auto name = folder_.NameOf(changed.path); name && (changed.kind == kGone || changed.kind == kLink)) {
      files_.Forget(*name);
    }
  });
  for (const auto& [path, contents] : FilesOf(step)) {
    const std::optional<std::string> name = folder_.NameOf(path);
    if (!name) continue;
    files_.Forget(*name);
    TRY(CopyInto(files_, *name, {blobs_.task(), contents}, blobs_));
  }
  return {};
}

Result<> TestSteps::Conclude(TaskResult& result, std::chrono::nanoseconds spent) {
  const std::optional<StepRecord> kept = TRY(LoadBefore(files_, blobs_));
  const StepRecord& before = kept ? *kept : StepRecord();
  for (const abi::Stream stream : {kStdout, kStderr}) {
    lines_[LogOf(stream)] = TRY(CountLines({blobs_.task(), TextOf(before, stream)}, blobs_));
  }
  test_.set_lines_before(lines_);
  std::optional<StepFailure> failure = before.failure;
  Judgement judged;
  if (failure && failure->may_go_on) {
    judged = {.findings = failure->findings, .reason = failure->reason};
    failure.reset();
  }
  std::optional<std::string> misuse;
  PassedFiles passed = TRY(FilesForAfter(before, misuse));
  TRY(CopyLinkedFiles(passed));
  names_ = passed.names;
  TRY(CopyFilesOfLinkedFolders({}));
  test_.set_files_of_before(LogsOfBefore(before));
  if (!failure && misuse && result.outcome == Outcome::kOk) failure = {.reason = *misuse};
  if (!failure && (test_.setup().after || judged.reason)) {
    judged.Add(TRY(test_.FindErrors(result, blobs_)));
    if (judged.may_go_on) result = {.test = result.test};
    if (judged.may_go_on && test_.setup().after) failure = TRY(RunAfter(before, std::move(passed), spent));
  }
  if (failure) {
    judged.Add(failure->findings.empty() ? JudgementOf(FindingOfReason(failure->reason), test_.waivers(), test_.name())
                                         : Judgement{failure->findings, failure->reason, failure->may_go_on});
    result.exit_code = failure->exit_code;
    result.test->timed_out = failure->timed_out;
  }
  TRY(DropUnlistedOutputs());
  test_.set_files_of_before(LogsOfBefore(before));
  TRY(test_.Conclude(result, blobs_, std::move(judged)));
  TRY(PutTextFirst(before, result));
  AddOutputModes(ModesOfOutputs(), test_.name(), blobs_.task(), result);
  return kept && !kept->failure ? KeepBefore(*kept, test_.name(), result.files, blobs_) : Result<>();
}

Result<std::optional<StepFailure>> TestSteps::RunAfter(const StepRecord& before, PassedFiles earlier,
                                                       std::chrono::nanoseconds spent) try {
  EarlierText earlier_text = TextOfBefore(before);
  for (const abi::Stream stream : {kStdout, kStderr}) {
    const OutputFile text = TRY(files_.SealWithMaker(TestText::ScratchFileOf(stream)));
    earlier_text[LogOf(stream)].push_back(text.contents);
    lines_[LogOf(stream)] += TRY(CountLines(text, blobs_));
    if (RivalIn(earlier.files, folder_.PathOf(LogOf(stream))) == nullptr) {
      earlier.files[folder_.PathOf(LogOf(stream))] = text;
      abi::PassedName{kDated, folder_.PathOf(LogOf(stream)), abi::PassedName::kNext}.AppendTo(earlier.names);
    }
  }
  const StepRecord after =
      TRY(Run({.name = "after", .earlier = earlier, .spent = spent, .earlier_text = std::move(earlier_text)},
              *test_.setup().after));
  for (const abi::Stream stream : {kStdout, kStderr}) {
    DraftFile* text = TRY(files_.Make(TestText::ScratchFileOf(stream), /*size=*/0));
    TRY(AppendPart(*text, {blobs_.task(), TextOf(after, stream)}, blobs_));
  }
  for (const std::string& link : FollowLinks(earlier.names) | std::views::keys) {
    const std::optional<std::string> name = folder_.NameOf(link);
    if (name && !earlier.files.contains(link)) files_.Forget(*name);
  }
  for (const auto& [name, original] : std::exchange(copies_, {})) files_.Forget(name);
  TRY(Adopt(after));
  for (const std::string& path : after.files | std::views::keys) written_since_before_.insert(path);
  ForEachPassedName(after.names, [&](const abi::PassedName& name) {
    if (name.kind == kGone) earlier.files.erase(std::string(name.path));
  });
  earlier.names += after.names;
  for (const auto& [path, contents] : FilesOf(after)) {
    earlier.files[path] = {blobs_.task(), contents};
    abi::PassedName{kGone, path, ""}.AppendTo(earlier.names);  // It may have been a link.
  }
  TRY(CopyLinkedFiles(earlier));
  for (const auto& [path, link] : LinksOf(after)) {  // The step has also followed the images' links.
    const std::optional<std::string> name = folder_.NameOf(path);
    if (!name || !earlier.files.contains(link.file)) continue;
    files_.Forget(*name);
    TRY(CopyInto(files_, *name, {blobs_.task(), link.contents}, blobs_));
  }
  names_ += after.names;
  TRY(CopyFilesOfLinkedFolders(after));
  const auto is_written = [&](const std::string& path) { return after.files.contains(path); };
  const std::optional<std::string> misuse = FindWrittenHardLink(before, is_written);
  return misuse && !after.failure ? FailureOf("after", "it " + *misuse) : after.failure;
} catch (const TaskFault& fault) {
  return FailureOf("after", fault.reason);
}

// Of the working folder, the bench has the last word: all that `before` made there has gone, unless the bench has it.
Result<PassedFiles> TestSteps::FilesForAfter(const StepRecord& before, std::optional<std::string>& misuse) {
  PassedFiles passed;
  std::string outside;
  const auto mark_gone = [&](std::string_view path) { abi::PassedName{kGone, path, ""}.AppendTo(passed.names); };
  std::vector<abi::PassedName> holes;
  ForEachPassedName(before.names, [&](const abi::PassedName& name) {
    if (name.kind == kLeadsTo || name.kind == kHardLink) return;
    if (!folder_.NameOf(name.path) || name.kind == kDated || name.kind == kLinkedFolder) return name.AppendTo(outside);
    if (name.kind == kHole) return holes.push_back(name);
    if (name.kind != kMode) mark_gone(name.path);
  });
  for (const auto& [path, contents] : FilesOf(before)) {
    folder_.NameOf(path) ? mark_gone(path) : void(passed.files[path] = {blobs_.task(), contents});
  }
  const std::string names_file(abi::kPassedNamesFile);
  const FileRef names = TRY(files_.Size(names_file)) ? TRY(files_.Seal(names_file)) : FileRef();
  const std::string of_bench = folder_.FromBench(AsText(TRY(FileReader(blobs_, names, blobs_.task()).ReadAll())));
  passed.names += outside + of_bench;
  std::set<std::string_view> written;
  ForEachPassedName(of_bench, [&](const abi::PassedName& name) {
    if (name.kind == kDated) written.insert(name.path);
  });
  for (const std::string& name : TRY(files_.Names())) {
    if (name.starts_with('/')) continue;
    const std::string path = folder_.PathOf(name);
    const FileRef contents = (passed.files[path] = TRY(files_.SealWithMaker(name))).contents;
    const auto old = before.files.find(path);
    if (old == before.files.end()) passed.made_by_bench.insert(path);
    // A child that crashed has left no dates.
    if (old != before.files.end() && old->second != contents && !written.contains(path)) {
      abi::PassedName{kDated, path, abi::PassedName::kNext}.AppendTo(passed.names);
      written.insert(old->first);
    }
  }
  for (const abi::PassedName& hole : holes) {
    if (!written.contains(hole.path)) hole.AppendTo(passed.names);
  }
  for (const std::string_view path : written) written_since_before_.emplace(path);
  const auto is_written = [&](const std::string& path) { return written.contains(path); };
  if (const auto reason = FindWrittenHardLink(before, is_written)) misuse = "the bench " + *reason;
  if (const auto reason = FindZeroTime(of_bench, passed); reason && test_.setup().after) {
    misuse = "the bench " + *reason;
  }
  for (const auto& [path, link] : LentLinks(before)) {
    const auto copy = passed.files.find(path);
    if (copy == passed.files.end()) continue;
    const std::string name = *folder_.NameOf(path);
    if (written.contains(path) || written.contains(link.file) || copy->second.contents != link.contents) {
      misuse = fmt::format(
          "the bench wrote {} or the file that it is a link to, but had only a copy of {}\n"
          "have `before` make a copy, or link it straight to a file that is in `files` or that it wrote in the list's "
          "folder",
          name, link.file);
      continue;
    }
    passed.files.erase(copy);
    files_.Forget(name);
    abi::PassedName{kLink, path, link.target}.AppendTo(passed.names);
  }
  return passed;
}

Result<> TestSteps::CopyLinkedFiles(const PassedFiles& passed) {
  for (const auto& [link, end] : FollowLinks(passed.names)) {
    const std::optional<std::string> name = folder_.NameOf(link);
    const auto file = passed.files.find(end);
    if (!name || file == passed.files.end() || RivalIn(passed.files, link) != nullptr) continue;
    files_.Forget(*name);
    TRY(CopyInto(files_, *name, file->second, blobs_));
  }
  return {};
}

Result<> TestSteps::CopyFilesOfLinkedFolders(const StepRecord& after) {
  if (!keeps_trees()) return {};
  LinkedFolders::Targets targets;
  const auto add = [&](std::string_view link, const std::string& folder) {
    const std::optional<std::string> name = folder_.NameOf(link);
    const std::string top = folder_.PathOf("");
    if (name && folder.starts_with(top)) targets[*name + "/"] = folder.substr(top.size());
  };
  for (const auto& [link, end] : FollowLinks(names_)) add(link, end + "/");
  ForEachPassedName(names_, [&](const abi::PassedName& name) {
    if (name.kind == kLinkedFolder) add(name.path, std::string(name.target));
  });
  if (targets.empty()) return {};
  // The bench may have named a file through a link that it could not see, and `after` has changed it by its own name.
  std::set<std::string_view> changed;
  ForEachPassedName(after.names, [&](const abi::PassedName& name) {
    if (name.kind == kGone || after.files.contains(std::string(name.path))) changed.insert(name.path);
  });
  const TargetAt target_at = [&](const std::filesystem::path& path) {
    const auto found = targets.find(folder_.NameOf(path.native()).value_or("") + "/");
    return found == targets.end() ? "" : folder_.PathOf(found->second);
  };
  for (const std::string& name : TRY(files_.Names())) {
    if (name.starts_with('/')) continue;
    const std::filesystem::path path = folder_.PathOf(name);
    const std::string own = FollowPath(path.parent_path(), target_at) / path.filename();
    if (own != path.native() && changed.contains(own)) files_.Forget(name);
  }
  const TestSetup& setup = test_.setup();
  const LinkedFolders linked(targets, NamedGlobsOf(test_, setup.before ? *setup.before : *setup.after));
  for (const std::string& name : TRY(files_.Names())) {
    if (name.starts_with('/')) continue;
    for (const std::string& other : linked.OtherNamesOf(name)) {
      if (const auto found = TRY(files_.LookUp(other)); found != abi::LookUp::kNothing) continue;
      TRY(CopyInto(files_, other, TRY(files_.SealWithMaker(name)), blobs_));
      copies_[other] = name;
    }
  }
  return {};
}

OutputModes TestSteps::ModesOfOutputs() const {
  OutputModes modes;
  ForEachPassedName(names_, [&](const abi::PassedName& changed) {
    const std::optional<std::string> name = folder_.NameOf(changed.path);
    if (name && changed.kind == kGone) modes.erase(*name);
    if (name && changed.kind == kMode) modes[*name] = changed.mode();
  });
  return modes;
}

TestLogs::EarlierFiles TestSteps::LogsOfBefore(const StepRecord& before) const {
  TestLogs::EarlierFiles logs;
  if (test_.setup().logs.empty()) return logs;
  for (const auto& [path, contents] : FilesOf(before)) {
    if (const auto name = folder_.NameOf(path))
      logs[*name] = {{blobs_.task(), contents}, written_since_before_.contains(path)};
  }
  for (const auto& [copy, original] : copies_) {
    if (logs.contains(original)) logs[copy] = logs.at(original);
  }
  return logs;
}

Result<> TestSteps::DropUnlistedOutputs() {
  const TestSetup& setup = test_.setup();
  const std::optional<std::vector<std::string>> globs =
      OutputGlobsOf(test_, setup.before ? *setup.before : *setup.after);
  if (!globs) return {};
  std::optional<std::string> warning;
  for (const std::string& name : TRY(files_.Names())) {
    const auto matches = [&](const std::string& glob) { return MatchesGlob(glob, name); };
    if (name.starts_with('/') || std::ranges::any_of(*globs, matches)) continue;
    if (!warning && keeps_trees()) warning = WarnOfDroppedWaveform(name);
    files_.Forget(name);
  }
  if (warning) test_.AddWarning(abi::Warn::Kind::kFile, warning->substr(0, Warning::kMostBytes));
  return {};
}

Result<> TestSteps::PutTextFirst(const StepRecord& before, TaskResult& result) {
  for (const abi::Stream stream : {kStdout, kStderr}) {
    if (TextOf(before, stream).size == 0) continue;
    OutputFile& log = result.files.at(fmt::format("{}/{}", test_.name(), LogOf(stream)));
    DraftFile text(blobs_);
    TRY(AppendPart(text, {blobs_.task(), TextOf(before, stream)}, blobs_));
    TRY(AppendPart(text, log, blobs_));
    log = {blobs_.task(), TRY(text.Seal())};
  }
  return {};
}

}  // namespace tine
