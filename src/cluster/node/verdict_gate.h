#pragma once

#include "cluster/node/progress_keeper.h"
#include "compute/engine/engine.h"

namespace tine {

// On a run's lead: a child of the root is shown to have ended only once an abort would keep all of it. The node that
// ran a task saves it. If that node is lost or has given up, this has it run again, or saved from here. Thread-safe.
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
  bool MayShow(std::uint32_t child) const { return boost::icl::contains(progress_.saved_children(), child); }
  // From now on it saves nothing from here.
  void Close();

 private:
  schedule::Indexes FindHeldBack(const Activity& activity) const;
  void RemakeLost(const schedule::Indexes& unsaved, const std::function<bool(NodeId)>& is_lost);
  void SaveLeftovers(const std::stop_token& stop);

  Peers& peers_;
  LedRun& run_;
  const Publication& published_;
  const RunPacks& packs_;
  const ProgressKeeper& progress_;
  const Deadline start_ = After(std::chrono::seconds(0));
  std::shared_ptr<const ClusterView> last_view_;  // As of the last Tick.

  Mutex mutex_;
  bool is_closed_ GUARDED_BY(mutex_) = false;
  std::jthread saver_ GUARDED_BY(mutex_);
};

}  // namespace tine
