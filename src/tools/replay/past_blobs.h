#pragma once

#include "compute/trail/reader.h"
#include "tools/replay/executions.h"

namespace tine {

// Any blob of a past run: from its saved files or its trail, or else by executing the task that made it. What it finds,
// it leaves in the cache. It has no state of its own.
class PastBlobs : public BlobSource {
 public:
  PastBlobs(SavedRun& saved, TrailReader& trail, RunCache& cache, Executions& executions, Executions::Caller caller)
      : saved_(saved), trail_(trail), cache_(cache), executions_(executions), caller_(std::move(caller)) {}

  Result<Blob> Get(const Ref& ref) override;
  void Prefetch(std::span<const Ref> refs) override;

 private:
  Result<> Fetch(const Ref& ref);
  Error ExplainLoss(const Hash& hash, Error error);

  SavedRun& saved_;
  TrailReader& trail_;
  RunCache& cache_;
  Executions& executions_;
  const Executions::Caller caller_;
};

}  // namespace tine
