// What a run that has not ended keeps on disk, in a cluster or in TINE_HOME. Whoever ends it works from this.
#pragma once

#include "cluster/catalog/pack_ledger.h"
#include "compute/engine/saved_tasks.h"
#include "compute/schedule/indexes.h"
#include "compute/schedule/ticket.h"
#include "runs/run/publication.h"

namespace tine {

// The file that RunEntry::progress or Unfinished::progress names.
struct SavedProgress {
  Published published;
  FileRef packs;                             // Encoded PackContents, one after another.
  std::vector<std::vector<Member>> holders;  // Of each of those.
  FileRef quick_answers;                     // Those of LedRun::ListQuickAnswers, one after another.
  CpuShares cpu_shares;
  TINE_FIELDS(published, packs, holders)
  TINE_ADDED_FIELDS(quick_answers, cpu_shares)

  static Result<SavedProgress> Load(BlobSource& source, const FileRef& file);
  // All that it names but its packs.
  std::vector<FileRef> Files() const;
  using PackVisitor = std::function<Result<>(PackContents contents, std::span<const Member> holders)>;
  Result<> VisitPacks(BlobSource& source, const PackVisitor& visit) const;
  Result<std::vector<schedule::Finished>> ReadQuickAnswers(BlobSource& source) const;
};

// Writes one run's progress again and again, with a list of packs that only grows.
class ProgressWriter {
 public:
  void Add(const PackContents& contents);
  std::size_t pack_count() const { return pack_count_; }
  std::size_t task_count() const { return task_count_; }
  // The root's children of which these packs, or those answers, have the verdict and all of the text and files.
  schedule::Indexes WholeChildren(std::span<const schedule::Finished> quick_answers) const;
  // Returns its files but for the packs. The last stands for it.
  Result<std::vector<FileRef>> Write(const Published& published, std::span<const schedule::Finished> quick_answers,
                                     std::vector<std::vector<Member>> holders, BlobSink& sink,
                                     const CpuShares& cpu_shares = {}) const;

 private:
  Bytes list_;
  std::size_t pack_count_ = 0;
  std::size_t task_count_ = 0;
  schedule::Indexes whole_;
  std::set<TaskId> deeper_tasks_;
  std::map<TaskId, std::set<TaskId>> lacking_parts_;  // By child of the root.
};

// About how much it adds to a pack, before compression.
std::uint64_t BytesToPack(const EndedTask& task);
// It leaves out a task of which the cache has lost a blob.
Result<PackContents> WritePack(std::span<const EndedTask> tasks, BlobSink& sink);
Result<std::vector<schedule::Finished>> ReadAnswersIn(PackReader& pack, const PackContents& contents);

}  // namespace tine
