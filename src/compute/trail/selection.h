#pragma once

#include <deque>
#include <list>
#include <unordered_set>

#include "compute/trail/format.h"

namespace tine {

// How large the trail of a run that has used this much processor time may be, unless its spec says.
std::uint64_t DefaultTrailBytes(std::chrono::nanoseconds task_cpu);
inline constexpr std::uint64_t kMostDefaultTrailBytes = 8ULL << 30;
inline constexpr std::uint64_t kMostTrailMemoryBytes = 512 << 20;

// Chooses what goes into a trail, as its budget grows. The journal comes first. Blobs are taken in batches, each whole
// or not at all, so that a run that makes data faster than it earns budget moves none of it. One thread at a time.
class TrailSelection {
 public:
  // The budget will never pass `most_bytes`. What waits for it takes about `most_memory_bytes` at most.
  TrailSelection(BlobSource& source, BlobSink& sink, std::uint64_t most_bytes,
                 std::uint64_t most_memory_bytes = kMostTrailMemoryBytes)
      : source_(source), writer_(sink), most_bytes_(most_bytes), most_memory_bytes_(most_memory_bytes) {}

  // Reads and writes nothing.
  void Add(std::span<const TaskEvent> events);
  // Chooses afresh among the blobs that are not yet written, given all the events that have been added. It takes the
  // latest snapshots first, and also what the children wrote that were joined since the last fork. Only then are
  // bundles taken, last of all: an ordinary run must not pull them to its lead.
  void PutLatestFirst(std::span<const TaskEvent> events);
  // Writes as much of the journal as fits.
  Result<> KeepEvents(std::uint64_t budget_bytes);
  // Does a few MiB of work towards keeping blobs. False if there is none that fits. Only the sink's errors are
  // returned.
  Result<bool> KeepSomeBlobs(std::uint64_t budget_bytes);
  std::uint64_t written_bytes() const { return writer_.size_bytes(); }
  Result<Trail> Finish() && { return std::move(writer_).Finish(); }

 private:
  struct Batch {
    std::vector<Ref> refs;
    std::uint64_t size_bytes = 0;
  };

  // False if the blob has been listed before.
  bool List(Batch& batch, const Ref& ref, std::uint64_t size_bytes);
  void List(Batch& batch, std::span<const Edit> edits);
  void List(Batch& own, const TaskEvent& event);
  // False if all has been listed.
  bool ListMore(std::uint64_t budget_bytes);
  Result<Batch> ListBundles(std::span<const Ref> bundles);
  Result<> ListSnapshot(const Ref& snapshot);
  void Offer(Batch batch);
  bool Fits(std::uint64_t size_bytes, std::uint64_t budget_bytes) const;

  BlobSource& source_;
  TrailWriter writer_;
  const std::uint64_t most_bytes_;
  const std::uint64_t most_memory_bytes_;

  std::deque<Bytes> events_;  // Encoded, and waiting for budget.
  std::uint64_t event_bytes_ = 0;
  bool journal_ended_ = false;

  std::deque<Ref> snapshots_;  // Not yet listed.
  std::deque<Ref> bundles_;    // Likewise.
  std::unordered_set<Hash> listed_;
  std::uint64_t listed_bytes_ = 0;
  std::unordered_set<Hash> written_;
  std::list<Batch> waiting_;
  Batch taken_;  // What is left of the batch that is being written.
};

}  // namespace tine
