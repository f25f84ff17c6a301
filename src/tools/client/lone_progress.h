#pragma once

#include <deque>

#include "base/mutex.h"
#include "cluster/catalog/saved_progress.h"
#include "runs/vault/vault.h"

namespace tine {

// Saves a standalone run's tasks in TINE_HOME as they end, so that they outlast its process. Add is for any thread, and
// the rest for one at a time.
class LoneProgress {
 public:
  explicit LoneProgress(Vault& vault) : vault_(vault) {}

  // Never blocks.
  void Add(EndedTask task);
  // Whether Save would save some task.
  bool has_unsaved() const;
  // Before the engine goes. It takes no more.
  void Close();

  // Puts every task that had been added in the vault, and returns what a manifest must pin. One for which there is no
  // room waits for a later call. That may take long, so it often asks `may_go_on`; kCancelled if that says no.
  Result<std::optional<Unfinished>> Save(const Published& published, std::span<const schedule::Finished> quick_answers,
                                         bool is_list, const std::function<bool()>& may_go_on);
  // The root's children of which the last Save has all.
  const schedule::Indexes& saved_children() const { return saved_children_; }
  // Adds the packs that the run's record had better use than write again.
  void AddPacksTo(PackedFiles& packed) const;
  // Adds the long files that are still in the vault.
  void AddLongFilesTo(PackedFiles& packed) const;
  // The packs and long files.
  std::set<FileRef> SavedFiles() const;

 private:
  struct Share {
    std::uint32_t child = 0;
    std::uint64_t bytes = 0;
  };

  bool Fits(const EndedTask& task, std::uint64_t free_bytes) const;
  void CountPack(std::span<const EndedTask> tasks, std::uint64_t pack_bytes);
  void CountDropped(std::span<const ChildRange> dropped);
  std::vector<EndedTask> TakeBatch(std::size_t most);
  Result<> SaveBatch(std::vector<EndedTask> tasks, const std::function<bool()>& may_go_on);

  Vault& vault_;
  ProgressWriter writer_;
  schedule::Indexes saved_children_;
  std::vector<std::pair<Pack, std::vector<FileRef>>> packs_;
  std::set<FileRef> long_files_;
  bool is_list_ = false;
  std::uint64_t extra_bytes_ = 0;        // Of those, what the answer may not take over.
  std::map<std::string, Share> shares_;  // Of the packs, by the name of a file that the answer is expected to have.
  std::vector<EndedTask> without_room_;

  mutable Mutex mutex_;
  std::deque<EndedTask> unsaved_ GUARDED_BY(mutex_);
  bool is_closed_ GUARDED_BY(mutex_) = false;
};

}  // namespace tine
