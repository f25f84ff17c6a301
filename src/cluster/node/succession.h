#pragma once

#include <mutex>
#include <set>

#include "base/worker_pool.h"
#include "cluster/node/leads.h"

namespace tine {

// Replaces a lead that has stopped answering, seconds before its lease runs out and the run's steward would. It takes
// two witnesses: a node that works on the run, and another that then gets no answer either, and takes the run over. A
// mistake costs running the root again; the epoch keeps it from costing more. Thread-safe; nothing here blocks.
class Succession {
 public:
  Succession(const Catalog& catalog, Leads& leads);
  ~Succession();

  // The first witness.
  static void Raise(Peers& peers, const DoubtLead& doubt);
  // The second.
  void Consider(const DoubtLead& doubt);

 private:
  Result<> TakeOverIfSilent(const DoubtLead& doubt);
  Result<> TakeOver(const DoubtLead& doubt);
  Result<> BringUpToDate(const DoubtLead& doubt);

  const Catalog& catalog_;
  Leads& leads_;
  std::mutex mutex_;
  std::set<RunId> considering_;
  std::stop_source stop_;
  WorkerPool workers_;
};

}  // namespace tine
