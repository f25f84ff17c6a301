#pragma once

#include <deque>

#include "base/mutex.h"
#include "cluster/catalog/saved_progress.h"
#include "runs/vault/vault.h"

namespace tine {

// Saves a standalone run's tasks in TINE_HOME as they end, so that they outlast its process. Add and has_unsaved are
// for any thread, and the rest for one.
class LoneProgress {
 public:
  explicit LoneProgress(Vault& vault) : vault_(vault) {}

  // Never blocks.
  void Add(EndedTask task);
  bool has_unsaved() const;
  // Before the engine goes. It takes no more.
  void Close();

  // Puts every task that had been added in the vault, if there is room, and returns what a manifest must pin. That may
  // take long, so it often asks `may_go_on`; kCancelled if that says no.
  Result<std::optional<Unfinished>> Save(const Published& published, std::span<const schedule::Finished> quick_answers,
                                         const std::function<bool()>& may_go_on);
  // Adds the packs that the run's record had better use than write again.
  void AddPacksTo(PackedFiles& packed) const;

 private:
  std::vector<EndedTask> TakeBatch(std::size_t most);
  Result<> SaveBatch(std::vector<EndedTask> tasks, const std::function<bool()>& may_go_on);

  Vault& vault_;
  ProgressWriter writer_;
  std::vector<std::pair<Pack, std::vector<FileRef>>> packs_;
  std::set<FileRef> long_files_;
  std::uint64_t long_bytes_ = 0;

  mutable Mutex mutex_;
  std::deque<EndedTask> unsaved_ GUARDED_BY(mutex_);
  bool is_closed_ GUARDED_BY(mutex_) = false;
};

}  // namespace tine
