#pragma once

#include <map>

#include "base/mutex.h"
#include "compute/engine/child_states.h"

namespace tine::engine {

// The verdicts of the root's children that have ended, and are not joined. The scheduler lists only the children of a
// root that is running, so by itself it would take back verdicts while a new lead's root catches up, or during an
// abort. Thread-safe.
class EndedChildren {
 public:
  // Those that an earlier lead saved. They stay ended even while they are run again.
  void Restore(std::span<const schedule::Finished> answers);
  // Remembers those of `listed` that have ended, and adds those that it leaves out. Forgets any that are `gone`.
  std::vector<ChildState> Complete(std::vector<ChildState> listed, const schedule::Indexes& gone);

 private:
  struct Known {
    ChildState state;
    bool is_restored = false;
  };

  Mutex mutex_;
  std::map<std::uint32_t, Known> known_ GUARDED_BY(mutex_);
};

}  // namespace tine::engine
