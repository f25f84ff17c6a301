#pragma once

#include <array>
#include <chrono>
#include <functional>
#include <map>
#include <mutex>
#include <set>

#include "base/mutex.h"
#include "cluster/catalog/ownership.h"
#include "cluster/catalog/proofs.h"
#include "cluster/catalog/upkeep.h"
#include "runs/vault/vault.h"

namespace tine {

// The shares of runs that this node keeps in its vault. Thread-safe; any call may wait for the disk. An error of kind
// kAbort means that the disk refused.
class Holdings {
 public:
  using Time = std::chrono::steady_clock::time_point;
  static constexpr std::chrono::seconds kGrace{3};

  Holdings(NodeId self, Vault& vault) : self_(self), vault_(vault) {}

  // Those of `files` that cannot be proved to be here. By default, any reading of this process's will do. For those
  // that are already `proved`, the index is believed.
  Result<std::vector<FileRef>> Lacking(const std::vector<FileRef>& files,
                                       const Proofs::Freshness& freshness = {.is_recent = false},
                                       const std::set<FileRef>& proved = {});
  // Reads all of the file again. What is damaged is forgotten.
  bool Scrub(const FileRef& file) { return vault_.ReadBack(file).value_or(nullptr) != nullptr; }
  Proofs& proofs() { return proofs_; }
  Result<> Put(const std::vector<Bytes>& blobs);

  // The files that an entry gives this node. While it lacks the record, that is all that it knows of the results.
  struct Stock {
    RunEntry entry;
    std::vector<FileRef> files;
    std::vector<FileRef> lacking;  // Those of them that cannot be proved to be here, pinned or not.
  };
  // ListFiles, from the vault. The answer may be a remembered one, so it does not show that the part is here.
  Result<std::vector<FileRef>> FilesOf(const Part& part);
  Result<std::vector<FileRef>> ShareOf(const RunEntry& entry);
  // One for each entry.
  std::vector<Result<Stock>> TakeStock(std::span<const RunEntry> entries, const Proofs::Freshness& freshness = {},
                                       const std::set<FileRef>& proved = {});
  // The files that a repair to this entry need not read again: this node has proved their parts in this era, and
  // their holders stay the same. Or else to move a program would have all its runs' results read.
  std::set<FileRef> StillProved(const RunEntry& entry);
  // Syncs and pins shares that lack nothing, all or none. Pins are only ever added, since an earlier Proposal may be
  // counting on them. That goes for a damaged file too: its pin is how the node knows that the copy must not count.
  // `may_pin` is asked last, since proofs can take minutes.
  Result<> Pin(std::span<const Stock> stocks, const std::function<Result<>()>& may_pin = {});
  // Returns once every Pin that has already asked has ended.
  void AwaitPins();
  // See KeepRun. A settled entry is what acknowledges a run, so for that every file is proved by a recent reading,
  // begun since this node first heard of the run. For an earlier entry those readings are only started.
  Result<std::vector<FileRef>> Keep(const RunEntry& entry, const std::function<Result<>()>& may_pin = {},
                                    std::span<const std::uint32_t> left_parts = {});
  // Lacking, by readings that will also do for acknowledging the run while they are recent.
  Result<std::vector<FileRef>> LackingForRun(RunId run, const std::vector<FileRef>& files);
  // Syncs and pins files that are here, until the run is settled. With `last_progress` they are the run's progress,
  // and replace all earlier progress but that.
  Result<> KeepWhileOpen(const RunEntry& entry, const std::vector<FileRef>& files,
                         const std::vector<FileRef>* last_progress);
  // Lets go of what Judge and OfferCopies say to, and returns the verdict; but kLeave for a kTrim that found nothing to
  // unpin.
  // It does not sync: a review that a power cut undoes is made again, and a restart or a repair calls for thousands.
  Result<Verdict> Review(const StoredEntry& current);
  // For a settled run that is in the bin. It succeeds once this node would not serve the run, even after a power cut.
  // It reads no file, and lets go of nothing.
  Result<> NoteRemoval(const StoredEntry& current);
  // Saves, with one sync, that those of these runs which it keeps have been assigned so.
  Result<> NoteOwners(const std::map<RunId, Ownership>& owners, const std::map<RunId, std::uint64_t>& assigned_in);
  // Lets go of a run whose submission never reached etcd.
  Result<> Abandon(RunId run);

  struct Held {
    RunEntry entry;
    std::vector<FileRef> pins;
  };
  Result<Held> Find(RunId run);
  Result<std::vector<RunId>> List();

  // Blobs that were put at or after `now` are spared until the files are pinned, or long overdue.
  void Expect(const std::vector<FileRef>& files, Time now);
  // The same for a repair, which may be tried for ever. So no blob is spared for longer than the files should take.
  void ExpectRepair(const std::vector<FileRef>& files, Time now);
  // What the disk has left. If that is too little for a job under way, uploads that have been unfinished for long are
  // no longer spared, as after a refusal: they may have been abandoned.
  std::uint64_t RoomFor(std::uint64_t wanted_bytes, Time now);
  // Frees what is not pinned, but spares what is expected or in a Hold, and what was used in the last kGrace.
  Result<> Collect(Time now);

 private:
  struct Expected {
    Time since;
    Time until;
  };

  Time FirstHeardOf(RunId run);
  // Adds whatever this node still has of the run's trail.
  std::vector<FileRef> WithTrail(std::vector<FileRef> files, const RunEntry& entry);
  // `stock`, added to what is kept of its run. The run's mutex is held.
  Result<Manifest> WithHeld(const Stock& stock);
  Result<> Save(std::span<const Manifest> manifests, Durability durability,
                std::span<const FileRef> may_be_damaged = {});
  std::unexpected<Error> Refusal(const Error& error);
  std::vector<std::unique_lock<std::mutex>> LockRuns(std::span<const RunId> runs);
  std::mutex& RunMutex(RunId run) { return run_mutexes_[std::to_underlying(run) % run_mutexes_.size()]; }

  const NodeId self_;
  Vault& vault_;
  Proofs proofs_{vault_};
  std::array<std::mutex, 16> run_mutexes_;  // Held from reading a manifest to replacing it.
  Mutex large_record_mutex_;                // One is read at a time, since it takes several times its size.
  // Each step of acknowledging a run asks again what its record names.
  FileRef last_large_record_ GUARDED_BY(large_record_mutex_);
  std::vector<FileRef> files_of_last_large_record_ GUARDED_BY(large_record_mutex_);

  std::mutex mutex_;
  std::map<RunId, Time> first_heard_;
  std::map<FileRef, Expected> expected_;
};

}  // namespace tine
