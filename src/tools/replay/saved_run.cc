#include "tools/replay/saved_run.h"

#include "base/quoted.h"
#include "runs/run/run_id.h"

namespace tine {

Result<std::unique_ptr<SavedRun>> SavedRun::Open(RunService& service, RunId run, const SavedRun* neighbour) {
  std::unique_ptr<SavedRun> saved = TRY(OpenWithoutSteps(service, run, neighbour));
  TRY(saved->LoadSteps());
  return saved;
}

Result<std::unique_ptr<SavedRun>> SavedRun::OpenWithoutSteps(RunService& service, RunId run,
                                                             const SavedRun* neighbour) {
  Manifest manifest = TRY(service.Describe(run));
  if (!IsFinished(manifest.record.status)) {
    return Fail(ErrorKind::kBadInput, "run {0} is still going; `tine wait {0}` or `tine cancel {0}` first",
                ToString(run));
  }
  manifest.spec.job = TRY(service.JobOf(manifest));
  std::shared_ptr<BlobSource> files = TRY(service.OpenBlobs(manifest));
  std::shared_ptr<BlobSource> trail = TRY(service.OpenTrail(manifest));
  auto mutex = neighbour != nullptr ? neighbour->mutex_ : std::make_shared<std::mutex>();
  std::unique_ptr<SavedRun> saved(
      new SavedRun(std::move(manifest), std::move(mutex), std::move(files), std::move(trail)));
  saved->excerpt_ = TRY(service.ExcerptOf(saved->manifest_));
  const RunRecord& record = saved->manifest_.record;
  const auto count = [&](const Step& /*step*/) { ++saved->step_count_; };
  TRY(saved->Explained(record.steps, VisitSteps(record, *saved, count)));
  return saved;
}

Result<std::unique_ptr<SavedRun>> SavedRun::OpenGoing(Manifest manifest, std::shared_ptr<BlobSource> files,
                                                      const SavedRun* neighbour) {
  auto mutex = neighbour != nullptr ? neighbour->mutex_ : std::make_shared<std::mutex>();
  std::unique_ptr<SavedRun> saved(new SavedRun(std::move(manifest), std::move(mutex), files, files));
  saved->is_going_ = true;
  return saved;
}

Result<> SavedRun::LoadSteps(std::optional<std::uint64_t> memory_bytes) {
  constexpr std::uint64_t kBytesPerStep = 256;  // With its place in both indexes.
  if (steps_.size() == step_count_) return {};
  if (memory_bytes && step_count_ > *memory_bytes / kBytesPerStep) {
    return Fail(ErrorKind::kAbort, "the {} steps of run {} do not fit in {} MiB; raise --memory", step_count_,
                ToString(manifest_.id), *memory_bytes >> 20);
  }
  const RunRecord& record = manifest_.record;
  steps_.reserve(step_count_);
  TRY(Explained(record.steps, VisitSteps(record, *this, [&](Step step) { steps_.push_back(std::move(step)); })));
  for (StepNumber number = 1; const Step& step : steps_) {
    if (step.task.empty() || step.task.is_root() || !step_of_.emplace(step.task, number).second) {
      return Fail(ErrorKind::kBadInput, "run {} is damaged: step {} joins a task that cannot be joined then",
                  ToString(manifest_.id), number);
    }
    joins_of_[step.task.Parent()].push_back(step.task);
    ++number;
  }
  return {};
}

Result<> SavedRun::CheckHasStep(StepNumber number) const {
  if (number >= 1 && number <= step_count_) return {};
  return Fail(ErrorKind::kBadInput, "run {} has no step {}: it has {}, numbered from 1", ToString(manifest_.id), number,
              step_count_);
}

Result<Step> SavedRun::StepAt(StepNumber number) const {
  TRY(CheckHasStep(number));
  return steps_.at(number - 1);
}

TaskId SavedRun::TaskNamed(const TaskId& name) const {
  if (name.is_root()) return name;
  const TaskId parent = TaskNamed(name.Parent());
  const TaskId second_try = parent.Child(name.number() + TaskId::kSecondTry);
  return StepOf(second_try) ? second_try : parent.Child(name.number());
}

std::optional<StepNumber> SavedRun::StepOf(const TaskId& task) const {
  const auto found = step_of_.find(task);
  return found == step_of_.end() ? std::nullopt : std::optional(found->second);
}

std::span<const TaskId> SavedRun::JoinsOf(const TaskId& task) const {
  const auto found = joins_of_.find(task);
  return found == joins_of_.end() ? std::span<const TaskId>() : found->second;
}

Result<Blob> SavedRun::Source::Get(const Ref& ref) {
  const std::lock_guard lock(mutex_);
  Result<Blob> blob = blobs_->Get(ref);
  if (!blob) has_failed_ = true;
  return blob;
}

void SavedRun::Source::Prefetch(std::span<const Ref> refs) {
  const std::lock_guard lock(mutex_);
  blobs_->Prefetch(refs);
}

Result<Bytes> SavedRun::Read(const FileRef& file) { return Explained(file, FileReader(*this, file).ReadAll()); }

Error SavedRun::Explain(const FileRef& file, Error error) {
  if (error.kind != ErrorKind::kNotFound && error.kind != ErrorKind::kBadInput) return error;
  std::uint64_t block = 0;
  const Result<> whole = FileReader(*this, file).ForEachChunk([&](ByteView /*chunk*/) -> Result<> {
    ++block;
    return {};
  });
  const std::string name = NameOfFile(manifest_, file);
  const std::string what = whole ? fmt::format("{}: {}", name, error.message)
                                 : fmt::format("block {} of {} is lost, or does not match its hash", block, name);
  return {ErrorKind::kBadInput,
          fmt::format("run {} is damaged: {}; import it again from a sound copy", ToString(manifest_.id), what)};
}

std::string NameOfFile(const Manifest& manifest, const FileRef& file) {
  if (file == manifest.spec.job.program) return "the program";
  if (file == manifest.input_log) return "the input log";
  if (file == manifest.record.steps) return "the list of steps";
  if (file == manifest.spec.job.tests) return "the list of tests";
  if (std::ranges::count(manifest.spec.job.test_files, file) > 0) return "a file that the list of tests names";
  for (const auto& [name, input] : manifest.spec.job.inputs) {
    if (file == input) return fmt::format("input {}", Quoted(name));
  }
  for (const auto& [name, output] : manifest.record.files) {
    if (file == output) return fmt::format("output {}", Quoted(name));
  }
  if (std::ranges::count(manifest.record.packs, file, &Pack::file) > 0) return "a pack of outputs";
  return std::ranges::count(manifest.trail.Files(), file) > 0 ? "the trail" : "the text";
}

}  // namespace tine
