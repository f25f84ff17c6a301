#pragma once

#include <map>
#include <vector>

#include "compute/schedule/messages.h"

namespace tine::schedule {

// Guesses whose origin has yet to be found, or to be run again. One fetch looks for it, and the rest wait here. So the
// lead is asked once for a task's stretch, and not once for each of its blocks.
class Searches {
 public:
  // Whether the guess has been kept. If not, the caller fetches it, and the next of the same origin will be kept.
  bool KeepIfSought(const Ref& guess, Time now);
  // The origin's holder has denied having it. It may have been retired, so it waits until a demand finds another.
  void KeepDenied(const Ref& guess, Time now);

  // These give back the guesses that need wait no longer.
  [[nodiscard]] std::vector<Ref> OnLocated(const TaskId& origin);
  [[nodiscard]] std::vector<Ref> OnFetchEnded(const Ref& ref);

  // Drops those that have waited for long.
  void Tick(Time now);

 private:
  struct Search {
    std::vector<Ref> guesses;
    std::optional<Hash> seeker;
    bool is_needless = false;  // The blobs come from the nodes on the way, as from a lead's packs.
    Time until{};
  };

  void Keep(Search& search, const Ref& guess);
  std::vector<Ref> Release(Search& search);

  std::map<TaskId, Search> searches_;
  std::size_t kept_ = 0;
};

}  // namespace tine::schedule
