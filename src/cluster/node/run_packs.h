#pragma once

#include <list>

#include "cluster/node/catalog.h"
#include "compute/engine/saved_tasks.h"
#include "compute/schedule/indexes.h"

namespace tine {

// The packs of a run that this node leads: drives a PackLedger, and reads them for the engine. Thread-safe.
class RunPacks : public SavedTasks {
 public:
  RunPacks(const Catalog& catalog, RunId run) : catalog_(catalog), run_(run), ledger_(run, catalog.peers.self()) {}

  // These never block. Place fails unless it finds enough holders.
  Result<PlacePack::Reply> Place(const PlacePack& request);
  void Add(const PackContents& contents, std::span<const Member> holders);
  // Where the run's progress goes, and at last its record.
  std::vector<Member> PlaceRecord(const Failures& failures);
  std::vector<Member> record_holders() const;
  std::vector<NodeId> nodes() const;
  std::vector<NodeId> NeededNodes() const;
  std::vector<std::vector<Member>> CopySets() const;
  std::uint64_t version() const;
  std::uint64_t size_bytes() const;  // Of one copy of each.
  // The root's children of which some task is in a pack that lacks a copy.
  schedule::Indexes ChildrenShortOfCopies() const;
  // The contents of the packs from `first` on, and the holders of all.
  std::pair<std::vector<PackContents>, std::vector<std::vector<Member>>> List(std::size_t first) const;

  // Has those nodes save what they are still gathering, and waits until they have, or have given up.
  void Flush(std::vector<NodeId> nodes, const std::stop_token& stop) const;
  // Only waits, and only for the tasks that had ended by then.
  void AwaitWorkers(std::vector<NodeId> nodes, Deadline ended_by, const std::stop_token& stop) const;
  bool NeedsMending();
  // One round of putting each pack on the holders of its group. False if there was nothing to do.
  bool Mend(const RunEntry& entry, bool is_patient, const std::stop_token& stop);
  // As many rounds as help, with no patience.
  void MendAll(const RunEntry& entry, const std::stop_token& stop);
  // Those that may come back with tasks which no node that is up has, as after a power cut.
  std::vector<NodeId> AwaitedHolders() const;
  // The holders of the packs that could not be reached since the last call. Those will now be tried again.
  std::vector<NodeId> TakeUnreached();
  // No copy counts until its holder has read it again.
  void ForgetProofs();
  // Those that a record may name.
  PackedFiles AtHand() const;
  std::vector<NodeId> LiveHolders() const;
  bool AreAtHand(std::span<const Pack> packs) const;
  // One for each group among `packs` but the record's own. Their lists are written to `sink`.
  Result<std::vector<Part>> PartsOf(std::span<const Pack> packs, BlobSink& sink) const;

  void ReadAnswers(const IsWanted& wanted, const AnswerVisitor& visit, const std::stop_token& stop) const override;
  bool Has(const TaskId& task) const override;
  bool MayHave(const Ref& ref) override;
  Result<Blob> Get(const Ref& ref) override;
  // Reads fail, now and from now on.
  void Close() { closed_.request_stop(); }

  // The workers are about to let go of the run's results. From now on, a pack makes do with any room that there is.
  void GiveLastChance() { is_last_chance_ = true; }
  // Whether the last pack found too few nodes, up and with room, for all its copies.
  bool lacks_holders() const { return lacks_holders_; }

 private:
  class OpenPack;
  void AskUntilDone(std::vector<NodeId> nodes, const std::function<FlushPacks()>& request,
                    std::chrono::milliseconds longest_pause, const std::stop_token& stop) const;
  void NoteFailure(std::span<const Member> holders, const Error& error) const;

  Result<std::unique_ptr<OpenPack>> Open(const Pack& pack, std::span<const Member> holders,
                                         const std::stop_token& stop) const;
  Result<Blob> Read(const Pack& pack, std::span<const Member> holders, const Ref& ref);

  const Catalog& catalog_;
  const RunId run_;
  std::stop_source closed_;
  mutable std::set<NodeId> unreached_ GUARDED_BY(mutex_);
  std::atomic<bool> lacks_holders_ = false;
  std::atomic<bool> is_last_chance_ = false;

  mutable Mutex mutex_;  // Never held for I/O.
  PackLedger ledger_ GUARDED_BY(mutex_);
  std::uint64_t size_bytes_ GUARDED_BY(mutex_) = 0;
  std::set<std::pair<FileRef, Hash>> absent_ GUARDED_BY(mutex_);  // By pack. An empty hash stands for all its blobs.

  Mutex read_mutex_;
  std::list<std::shared_ptr<OpenPack>> open_ GUARDED_BY(read_mutex_);  // The latest first.
};

// Serves the request on a holder. It may block.
Result<KeepPacks::Reply> KeepPacksHere(const Catalog& catalog, const KeepPacks& request);

}  // namespace tine
