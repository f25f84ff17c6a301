// A checkpoint is all of a running task's state, from which another attempt can go on, in any process on any node. The
// task cannot tell. It is only a cache: see docs/formats/checkpoint.md.
#pragma once

#include <chrono>
#include <functional>

#include "data/store/blob.h"
#include "execute/task/task_position.h"

namespace tine {

// A checkpoint's head. The rest of it is blobs, all of which are named by `contents`, directly or not.
struct Checkpoint {
  Hash build;  // No other build can use it.
  Hash contents;
  // An attempt can use it only if its spec has at least as many of the task's heap grants.
  std::uint32_t heap_grants = 0;
  // The processor time that it saves: that of all the attempts that led to it.
  std::chrono::nanoseconds work{};
  // Nothing, if the task had hardly begun, or was past its failure. Its progress is kFailing just at that.
  std::optional<TaskPosition> position;
  TINE_FIELDS(heap_grants, work, build, contents)
  TINE_ADDED_FIELDS(position)
};

// What this executable puts in Checkpoint::build.
const Hash& OwnBuild();

struct CheckpointCost {
  std::chrono::nanoseconds processor{};  // Of the task's thread and its sandbox, the keeper's own calls included.
  std::chrono::nanoseconds pause{};      // For how long the task stood still.
  std::uint64_t added_bytes = 0;         // Of the blobs that the keeper lacked.
};

// Decides when an attempt takes checkpoints, and is handed them. Every call comes from the thread that runs the task.
class CheckpointKeeper {
 public:
  struct Occasion {
    // The task is about to make its first fork, after which it takes no more.
    bool is_last = false;
    // Roughly the size of a whole checkpoint now. It walks the task's tables, so it is not for every call.
    std::function<std::uint64_t()> estimate_bytes;
    std::function<std::uint64_t()> estimate_bytes_without_chunks;
    // The task is at the call or the fault that fails it. It is asked only once.
    bool is_failing = false;
    // As in Checkpoint, so far. It makes system calls. Null if that is not known.
    std::function<std::chrono::nanoseconds()> read_work;
  };

  virtual ~CheckpointKeeper() = default;

  // The part of it that serves later attempts, and not replays. Null if there is none.
  virtual CheckpointKeeper* ForLosses() { return this; }

  // Asked at each of the task's faults and calls, before TaskHost::AwaitTurn, and every 10 ms while it computes. So it
  // must be quick. A yes may not be acted on at once: go on saying it until Finish.
  virtual bool IsDue(const Occasion& occasion) = 0;

  // While the task stands still, this is called for every blob of the checkpoint, perhaps more than once. If it returns
  // false, because the keeper does not have that blob, Add follows. Add may block; its error gives the checkpoint up.
  virtual bool Retain(const Hash& hash) = 0;
  virtual Result<> Add(const Hash& hash, Blob blob) = 0;
  // The same, for a chunk of a file that the task is writing. See Resumption::chunks.
  virtual bool RetainChunk(const Hash& hash) { return Retain(hash); }
  virtual Result<> AddChunk(const Hash& hash, Blob blob) { return Add(hash, std::move(blob)); }

  // The head of the blobs that were retained or added since the last call. Every logged value that it rests on is safe.
  // Or why there is none this time, which does the task no harm. An error from here ends the attempt.
  virtual Result<> Finish(const Result<Checkpoint>& checkpoint, const CheckpointCost& cost) = 0;
};

// Where an attempt starts, if not at its task's beginning.
struct Resumption {
  Checkpoint checkpoint;
  // Is asked for each of its blobs, with no origin, before the task goes on. It need not check their hashes.
  BlobSource& blobs;
  // With this, `blobs` need not have whole chunks of the task's files. They are asked of this if the task reads them
  // again, and failing that of its host.
  BlobSource* chunks = nullptr;
};

}  // namespace tine
