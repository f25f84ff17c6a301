#pragma once

#include <functional>

#include "cluster/catalog/transfer.h"
#include "cluster/node/catalog.h"

namespace tine {

// The files of what a run's last lead saved. Only a lead that has read them may replace them, or end the run. So a read
// waits until a holder gives the blob, or each has been removed or has said that it lacks it. Not thread-safe.
class ProgressSource : public BlobSource {
 public:
  // Says for which nodes the run waits.
  using SayAwaited = std::function<void(std::span<const NodeId>)>;

  ProgressSource(const Catalog& catalog, const ProgressPlace& place, SayAwaited say_awaited,
                 const std::stop_token& stop)
      : catalog_(catalog),
        holders_(place.holders),
        say_awaited_(std::move(say_awaited)),
        stop_(stop),
        errand_(catalog.peers, stop) {}

  Result<Blob> Get(const Ref& ref) override;
  void Prefetch(std::span<const Ref> refs) override;
  // Whether a read has failed for good: there is no copy to wait for, or no need to.
  bool has_given_up() const { return has_given_up_; }

 private:
  const Catalog& catalog_;
  std::vector<NodeId> holders_;
  const SayAwaited say_awaited_;
  const std::stop_token stop_;
  Errand errand_;
  std::optional<RemoteBlobs> remote_;
  bool has_given_up_ = false;
};

}  // namespace tine
