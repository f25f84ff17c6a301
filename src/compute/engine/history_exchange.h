#pragma once

#include <condition_variable>

#include "compute/engine/wire.h"
#include "net/deadline.h"
#include "net/transport.h"

namespace tine::engine {

// A job's history is kept by its last lead, and by the three nodes that rank first for the job. Its next lead asks the
// first six, and takes the youngest that any has. So no node that was away has to catch up. Thread-safe.
class HistoryExchange {
 public:
  // `transport` is null for a node that is alone.
  HistoryExchange(Histories& histories, Transport* transport) : histories_(histories), transport_(transport) {}

  // `others` are the nodes that may keep one. Neither waits for them.
  void Save(const RunTicket& ticket, const HistoryFile& file, std::vector<NodeId> others);
  void BeginSearch(const RunTicket& ticket, std::vector<NodeId> others);
  // It waits a moment for that search.
  JobHistory Load(const RunTicket& ticket);
  void EndSearch(RunId run);

  void OnMail(NodeId from, const Mail& mail);

 private:
  struct Search {
    Hash job;
    Deadline give_up;
    std::size_t asked = 0;
    std::set<NodeId> unheard;
    std::optional<AgedHistory> youngest;
  };

  Histories& histories_;
  Transport* const transport_;
  Mutex mutex_;
  std::condition_variable_any answered_;
  std::map<RunId, Search> searches_ GUARDED_BY(mutex_);
  WorkerPool reader_{/*max_threads=*/1, /*max_queued=*/4096};
};

}  // namespace tine::engine
