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

 private:
  DecodedOnce<Bytes> kernel_;
  Mutex mutex_;
  std::map<FileRef, std::shared_ptr<ImageMemory>> images_ GUARDED_BY(mutex_);
  std::optional<ledger::Charge> charge_ GUARDED_BY(mutex_);
};

}  // namespace tine
