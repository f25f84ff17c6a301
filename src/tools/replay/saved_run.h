#pragma once

#include <fmt/format.h>

#include <atomic>
#include <mutex>
#include <unordered_map>

#include "tools/client/run_service.h"

namespace tine {

using StepNumber = std::uint64_t;  // From 1.

// A run's record and files. Nothing here executes anything. Thread-safe, but for set_excerpt.
class SavedRun : public BlobSource {
 public:
  // `service` must outlive it, and must not be used while another thread reads from it. A second run of the same
  // service names the first as its `neighbour`, so that they take turns.
  static Result<std::unique_ptr<SavedRun>> Open(RunService& service, RunId run, const SavedRun* neighbour = nullptr);
  // Steps take memory, and a replay of the whole run needs only one at a time. Until LoadSteps, only step_count and
  // CheckHasStep know of any.
  static Result<std::unique_ptr<SavedRun>> OpenWithoutSteps(RunService& service, RunId run,
                                                            const SavedRun* neighbour = nullptr);
  // For a run that is going on. `manifest` is what it would be if the run were aborted now, and `files` has its files.
  static Result<std::unique_ptr<SavedRun>> OpenGoing(Manifest manifest, std::shared_ptr<BlobSource> files,
                                                     const SavedRun* neighbour = nullptr);
  bool is_going() const { return is_going_; }
  // kAbort if they would leave nothing of that much memory.
  Result<> LoadSteps(std::optional<std::uint64_t> memory_bytes = {});

  const Manifest& manifest() const { return manifest_; }
  const std::vector<Step>& steps() const { return steps_; }
  StepNumber step_count() const { return step_count_; }

  // As RunService::ExcerptOf gave it, unless one has been made since.
  const std::optional<RunId>& excerpt() const { return excerpt_; }
  void set_excerpt(RunId excerpt) { excerpt_ = excerpt; }

  // kBadInput, with the steps that there are, if there is no such step.
  Result<Step> StepAt(StepNumber number) const;
  // The same error, without a look at the steps.
  Result<> CheckHasStep(StepNumber number) const;
  // Of the tries that may go by that name, the one that counts.
  TaskId TaskNamed(const TaskId& name) const;
  // The step that joined a task. Its own joins come just before that.
  std::optional<StepNumber> StepOf(const TaskId& task) const;
  // The children that a task joined, in the order in which it did.
  std::span<const TaskId> JoinsOf(const TaskId& task) const;

  // The blobs of the manifest's files; those of its trail come from trail().
  Result<Blob> Get(const Ref& ref) override { return files_.Get(ref); }
  void Prefetch(std::span<const Ref> refs) override { files_.Prefetch(refs); }
  BlobSource& trail() { return trail_; }
  bool has_lost_trail() const { return trail_.has_failed(); }
  // An error names the file, and the first block of it that is damaged.
  Result<Bytes> Read(const FileRef& file);
  // Puts an error that came of reading the file in those terms.
  Error Explain(const FileRef& file, Error error);
  template <class T>
  Result<T> Explained(const FileRef& file, Result<T> result) {
    return result ? std::move(result) : std::unexpected(Explain(file, result.error()));
  }

 private:
  // Lets any thread read from a service.
  class Source : public BlobSource {
   public:
    Source(std::mutex& mutex, std::shared_ptr<BlobSource> blobs) : mutex_(mutex), blobs_(std::move(blobs)) {}
    Result<Blob> Get(const Ref& ref) override;
    void Prefetch(std::span<const Ref> refs) override;
    bool has_failed() const { return has_failed_; }

   private:
    std::atomic<bool> has_failed_ = false;
    std::mutex& mutex_;
    const std::shared_ptr<BlobSource> blobs_;
  };

  SavedRun(Manifest manifest, std::shared_ptr<std::mutex> mutex, std::shared_ptr<BlobSource> files,
           std::shared_ptr<BlobSource> trail)
      : manifest_(std::move(manifest)),
        mutex_(std::move(mutex)),
        files_(*mutex_, std::move(files)),
        trail_(*mutex_, std::move(trail)) {}

  const Manifest manifest_;
  const std::shared_ptr<std::mutex> mutex_;
  Source files_;
  Source trail_;
  std::optional<RunId> excerpt_;
  bool is_going_ = false;
  StepNumber step_count_ = 0;
  std::vector<Step> steps_;
  std::unordered_map<TaskId, StepNumber> step_of_;
  std::unordered_map<TaskId, std::vector<TaskId>> joins_of_;
};

// "the input log", "input 'netlist'".
std::string NameOfFile(const Manifest& manifest, const FileRef& file);

}  // namespace tine
