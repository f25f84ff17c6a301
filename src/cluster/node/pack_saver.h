#pragma once

#include <condition_variable>
#include <filesystem>
#include <list>

#include "base/worker_pool.h"
#include "cluster/node/catalog.h"
#include "compute/engine/saved_tasks.h"

namespace tine {

// Gathers the tasks that end on this node into packs, has three vaults pin each, and tells the run's lead. Whatever it
// fails to save, the lead fetches from the engine, or has made again. Thread-safe.
class PackSaver {
 public:
  PackSaver(Peers& peers, unsigned slots, std::filesystem::path scratch_folder);
  ~PackSaver() { Stop(); }

  const std::filesystem::path& scratch_folder() const { return scratch_folder_; }

  // Neither blocks. Checkpoints get a pack of their own, and one try.
  void Add(EndedTask task);
  void Add(EndedCheckpoints ended);
  // The run's tasks wait no longer, and get only one more try. Returns whether none is left, nor any checkpoints that
  // are still worth waiting for.
  bool Flush(RunId run);
  // Whether each task of the run that was added so long ago is saved, or had better be saved by another node.
  bool HasDealtWith(RunId run, std::chrono::nanoseconds age);
  bool Serve(const FlushPacks& request) {
    return request.age ? HasDealtWith(request.run, *request.age) : Flush(request.run);
  }
  // Whether no ended task of any run waits to be saved.
  bool is_idle();
  // For before the engine goes.
  void Stop();

 private:
  // Tasks of one run that all passed, or that all did not.
  struct Batch {
    RunId run{};
    bool passed = false;
    std::vector<EndedTask> tasks;
    std::uint64_t bytes = 0;
    Deadline due;
    Deadline began = After(std::chrono::seconds(0));
    bool is_stuck = false;  // Its tries fail, and the lead might do better.
    bool is_open = true;
    bool is_being_saved = false;
    bool is_last_try = false;
    unsigned looks = 0;  // How often it has been due.
  };

  void StartThreadIfNeeded() REQUIRES(mutex_);
  void Work();
  Result<> SaveOrSayWhy(const Batch& batch, NodeId lead);
  Result<> Save(const Batch& batch, NodeId lead);
  Result<> Save(const EndedCheckpoints& ended, std::stop_source enough);
  // `write` is called once there are holders with room, and leaves the pack in `blobs`. A verdict waits for one that
  // `is_needed`.
  Result<> Send(PlacePack request, bool is_needed, NodeId lead, BlobSource& blobs,
                const std::function<Result<PackContents>()>& write);

  Peers& peers_;
  const std::size_t most_threads_;
  const std::filesystem::path scratch_folder_;
  std::stop_source stop_;

  Mutex mutex_;
  std::condition_variable_any changed_;
  std::list<Batch> batches_ GUARDED_BY(mutex_);               // The oldest first.
  std::map<RunId, Deadline> quiet_until_ GUARDED_BY(mutex_);  // These have just had a pack that was not full.
  std::size_t threads_ GUARDED_BY(mutex_) = 0;
  // By run, when to stop packing, and when to stop waiting.
  std::multimap<std::tuple<RunId, Deadline, Deadline>, std::stop_source> awaited_checkpoints_ GUARDED_BY(mutex_);

  WorkerPool pool_;
  WorkerPool checkpoint_pool_;
};

}  // namespace tine
