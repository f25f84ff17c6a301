#pragma once

#include <condition_variable>
#include <filesystem>
#include <list>
#include <map>

#include "base/ids.h"
#include "base/mutex.h"
#include "data/store/file.h"
#include "execute/program/program.h"

namespace tine::engine {

// The programs that are loaded on a node. Each is read and scanned once for all the runs that use it at one time, and a
// few are kept for later runs. Thread-safe.
class ProgramCache {
 public:
  // Who asks, which matters only when there is no room.
  enum class Claim : std::uint8_t {
    kWorker,     // Other nodes can run its task, so it also gives way to any root that is waiting.
    kRoot,       // It will ask again soon.
    kInsisting,  // It is never refused.
  };

  // Programs get half of the node's `memory_bytes`, and small ones a quarter more; but one alone may take any amount.
  // See KeptProgram for `folder`.
  explicit ProgramCache(std::uint64_t memory_bytes = UINT64_MAX, std::filesystem::path folder = {})
      : memory_bytes_(memory_bytes), folder_(std::move(folder)) {}

  // If another thread is loading it, this waits, unless that one's source has stalled. Of the programs that no run is
  // using, it then keeps the latest `most_kept`. kNoRoomForProgram if it does not fit beside those that are in use.
  Result<std::shared_ptr<const Program>> Get(const FileRef& file, BlobSource& source, std::size_t most_kept,
                                             const std::stop_token& stop, Claim claim = Claim::kRoot, RunId run = {});
  // Frees those that no run is using.
  void ForgetUnused();
  const std::filesystem::path& folder() const { return folder_; }

 private:
  using Clock = std::chrono::steady_clock;
  struct Known {
    std::weak_ptr<const Program> program;
    // While it is being loaded: when its loader will count as stalled.
    std::weak_ptr<std::atomic<Clock::time_point>> loading;
  };
  class WatchedSource;
  using Room = std::shared_ptr<const std::uint64_t>;  // So many bytes are taken while it lives.

  Result<std::shared_ptr<const Program>> Load(const FileRef& file, BlobSource& source, Claim claim, RunId run,
                                              const std::stop_token& stop);
  Result<Room> Admit(std::uint64_t bytes, Claim claim);

  const std::uint64_t memory_bytes_;
  const std::filesystem::path folder_;
  Mutex mutex_;
  std::condition_variable_any load_ended_;
  std::map<FileRef, Known> known_ GUARDED_BY(mutex_);
  std::list<std::shared_ptr<const Program>> kept_ GUARDED_BY(mutex_);  // The most recently used first.
  std::vector<Room::weak_type> rooms_ GUARDED_BY(mutex_);
  Clock::time_point root_waits_until_ GUARDED_BY(mutex_);
};

}  // namespace tine::engine
