#pragma once

#include "cluster/node/progress_keeper.h"
#include "compute/engine/engine.h"

namespace tine {

// On a run's lead: a child of the root is shown to have ended only once an abort would keep it, whichever two nodes are
// lost. One whose node is lost before that is run again. Only what cannot be saved at all is shown without.
// Thread-safe.
class VerdictGate {
 public:
  VerdictGate(Peers& peers, LedRun& run, const Publication& published, const RunPacks& packs,
              const ProgressKeeper& progress)
      : peers_(peers), run_(run), published_(published), packs_(packs), progress_(progress), last_view_(peers.view()) {}

  // Call it a few times a second, from one thread.
  void Tick();
  // Makes those that may not be shown seem to be running. One that is joined and has no files is shown by its step.
  void HoldBack(Activity& activity);
  // For one that has ended.
  bool MayShow(std::uint32_t child) const { return packs_.lacks_holders() || boost::icl::contains(Passed(), child); }

 private:
  schedule::Indexes FindHeldBack(const Activity& activity);
  schedule::Indexes Passed() const;
  schedule::Indexes JoinedWithFiles() const;
  void RemakeLost(const schedule::Indexes& unsaved, const std::function<bool(NodeId)>& is_lost);

  Peers& peers_;
  LedRun& run_;
  const Publication& published_;
  const RunPacks& packs_;
  const ProgressKeeper& progress_;
  std::shared_ptr<const ClusterView> last_view_;  // As of the last Tick.

  mutable Mutex mutex_;
  schedule::Indexes excused_ GUARDED_BY(mutex_);
};

}  // namespace tine
