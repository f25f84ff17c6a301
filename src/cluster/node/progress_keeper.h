#pragma once

#include <thread>
#include <unordered_set>

#include "base/wakeup.h"
#include "cluster/catalog/saved_progress.h"
#include "cluster/node/run_packs.h"
#include "compute/schedule/forks.h"

namespace tine {

// On a run's lead: keeps what the root has published, and the list of packs, on three nodes, where the next lead finds
// them; and keeps the packs on three. A run that ends within a second, and that nobody is watching, costs nothing.
// A save that lacks a copy does not count: it replaces nothing, and lets nothing be shown. Thread-safe.
class ProgressKeeper {
 public:
  // How often the root has published. It begins at 0.
  using Count = std::uint64_t;
  struct Snapshot {
    Published published;
    Count count = 0;
    std::uint64_t log_appends = 0;  // It, and every pack that had been added, rest on no more of the input log.
    std::vector<schedule::Finished> quick_answers;
    CpuShares cpu_shares;
  };
  using TakeSnapshot = std::function<Result<Snapshot>(BlobSink&)>;
  // What a lead has sent to the holders. It may have several keepers, one after another.
  struct Sent {
    std::uint64_t count = 0;
    std::vector<FileRef> files;  // Of whichever progress etcd may name.
  };
  struct EntryHooks {
    std::function<RunEntry()> read;                                        // As it was last seen.
    std::function<Result<>(const std::function<void(RunEntry&)>&)> write;  // If it is still open, and this lead's.
    std::function<void()> leave_full_disk;  // Gives the run to a lead that has room, if there is one.
    std::function<void()> start_again;      // Gives it to any new lead, since this one's vault has dropped its text.
    std::function<void(std::uint64_t bytes)> on_stored;  // Is told now and then what the run takes. May be empty.
    std::shared_ptr<Sent> sent = std::make_shared<Sent>();
  };

  ProgressKeeper(const Catalog& catalog, RunPacks& packs, EntryHooks entry, TakeSnapshot take_snapshot);

  // Before any other call. Adds the packs of what the last lead had saved, and returns that.
  Result<SavedProgress> Load(const ProgressPlace& place, BlobSource& source);
  // After that, with what was read as this lead's vault has it.
  void SetLastSaved(RunRecord published);

  // Never blocks. Call it a few times a second.
  void Tick(Count published);
  // For a change in the snapshot that no client waits for.
  void NoteChange() { has_changed_ = true; }
  // Whether a successor would show that much too. If not, it is saved soon.
  bool MayShow(Count count);
  // Whether the last save found too few nodes that are up and have room; and what the last good one had.
  bool lacks_holders() const { return lacks_holders_; }
  RunRecord last_saved() const;
  // The root's children of which a successor would find all, and whether it has packs or changes to save.
  schedule::Indexes saved_children() const;
  bool is_behind() const { return has_changed_ || packs_.version() != saved_packs_version_; }
  std::uint64_t saved_packs_version() const { return saved_packs_version_; }
  // Has it save as promptly as for text that somebody wants, and waits for that, unless it is closed.
  void SaveSoon(Deadline give_up);
  // It saves nothing more, and calls no more hooks, unless it is opened again.
  void Close();
  void Reopen();
  bool is_closed() const {
    const MutexLock lock(mutex_);
    return is_closed_;
  }

 private:
  void AddPack(const PackContents& contents);
  void NoteMayBeNamed(std::span<const FileRef> files) const;
  void Start() REQUIRES(mutex_);
  void Run(const std::stop_token& stop);
  bool IsOutOfDate();
  bool HoldsUpDrain() const;
  bool HasMoved();
  Result<> Save(const std::stop_token& stop);
  std::vector<Member> Copy(RunEntry entry, const std::vector<FileRef>& files, const std::stop_token& stop);

  const Catalog& catalog_;
  RunPacks& packs_;
  const EntryHooks entry_;
  const TakeSnapshot take_snapshot_;
  const Deadline start_;
  std::atomic<Count> published_ = 0;
  std::atomic<bool> has_changed_ = false;
  std::atomic<bool> lacks_holders_ = false;
  std::atomic<std::uint64_t> saves_asked_ = 0;  // By SaveSoon.
  std::atomic<std::uint64_t> saves_granted_ = 0;
  std::atomic<std::uint64_t> saved_packs_version_ = 0;

  // These belong to `thread_`.
  ProgressWriter writer_;
  std::size_t saved_tasks_ = 0;
  Count saved_count_ = 0;
  std::unordered_set<std::size_t> packed_files_;  // By the start of their hashes.
  std::uint64_t charged_pack_bytes_ = 0;
  std::uint64_t stored_bytes_ = 0;
  LogGeneration saved_log_;
  std::unique_ptr<Hold> saved_tails_;  // Of `last_saved_`.
  std::vector<Member> placed_on_;      // Where the last save should have gone.

  mutable Mutex mutex_;
  Count wanted_ GUARDED_BY(mutex_) = 0;
  Count shown_ GUARDED_BY(mutex_) = 0;
  RunRecord last_saved_ GUARDED_BY(mutex_) = {.status = RunStatus::kRunning};
  schedule::Indexes saved_children_ GUARDED_BY(mutex_);
  bool is_closed_ GUARDED_BY(mutex_) = false;
  Wakeup wakeup_;
  std::jthread thread_ GUARDED_BY(mutex_);
};

}  // namespace tine
