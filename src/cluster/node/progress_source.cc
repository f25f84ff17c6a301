#include "cluster/node/progress_source.h"

#include "base/wakeup.h"

namespace tine {

Result<Blob> ProgressSource::Get(const Ref& ref) {
  constexpr std::chrono::milliseconds kBetweenTries{250};
  do {
    if (!remote_) {
      const std::shared_ptr<const ClusterView> view = catalog_.peers.view();
      std::erase_if(holders_, [&](NodeId node) { return view->removed.contains(node); });
      remote_.emplace(errand_, view->LiveFirst(holders_), &catalog_.vault);
    }
    Result<Blob> blob = remote_->Get(ref);
    if (blob) return blob;
    if (stop_.stop_requested()) break;
    std::vector<NodeId> awaited = holders_;
    std::erase_if(awaited, [view = catalog_.peers.view()](NodeId node) { return view->IsWilling(node); });
    has_given_up_ = blob.error().kind == ErrorKind::kNotFound;
    if (has_given_up_) return blob;
    say_awaited_(awaited.empty() ? holders_ : awaited);
    remote_.reset();
  } while (Sleep(kBetweenTries, stop_));
  return Fail(ErrorKind::kCancelled, "stopped");
}

void ProgressSource::Prefetch(std::span<const Ref> refs) {
  if (remote_) remote_->Prefetch(refs);
}

}  // namespace tine
