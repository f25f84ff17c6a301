#pragma once

#include <map>

#include "base/memory/ledger.h"
#include "execute/command/image_memory.h"
#include "execute/task/decoded_once.h"

namespace tine {

// A run's kernel and images, as much of them as its commands on this node have needed. Thread-safe.
class SharedImages {
 public:
  // Every call must name the same file.
  Result<std::shared_ptr<const Bytes>> ReadKernel(const FileRef& kernel, BlobSource& source);
  Result<std::shared_ptr<ImageMemory>> MemoryOf(const FileRef& image);
  // Charges what has been loaded to the run that this thread works for.
  void Recount();

  // What the run is charged for those, and for its running commands. It does not grow with the results that await a
  // join.
  std::int64_t commands_bytes() const { return commands_bytes_; }

  // One running command's memory. It is its run's, and its attempt's stake. For that attempt's thread.
  class RunningCharge {
   public:
    explicit RunningCharge(SharedImages& images) : images_(images) {}
    ~RunningCharge() { Resize(0); }
    void Resize(std::uint64_t size_bytes);

   private:
    SharedImages& images_;
    ledger::Charge charge_{ledger::CurrentTag()};
    std::uint64_t size_bytes_ = 0;
  };

 private:
  DecodedOnce<Bytes> kernel_;
  Mutex mutex_;
  std::map<FileRef, std::shared_ptr<ImageMemory>> images_ GUARDED_BY(mutex_);
  std::optional<ledger::Charge> charge_ GUARDED_BY(mutex_);
  std::uint64_t loaded_bytes_ GUARDED_BY(mutex_) = 0;
  std::atomic<std::int64_t> commands_bytes_ = 0;
};

}  // namespace tine
