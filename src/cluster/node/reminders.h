#pragma once

#include "cluster/node/catalog.h"

namespace tine {

// A steward's news for the leads of its runs. A change is told until the lead has heard it. An entry that does not
// change is told ever less often, so that a run which waits or computes for hours costs next to nothing. A lead that
// hears nothing for longer asks etcd. For one thread.
class Reminders {
 public:
  // For a lead whose entry had been unchanged for so long when it last heard.
  static std::chrono::milliseconds LongestSilence(Deadline::duration unchanged);

  explicit Reminders(const Catalog& catalog) : catalog_(catalog) {}

  // Call it first in each round, with all the unsettled runs of `shards`.
  void TellFormerLeads(std::span<const unsigned> shards, std::span<const StoredEntry> unsettled);
  void RemindIfDue(const StoredEntry& stored);

 private:
  struct Told {
    etcd::Revision revision = 0;
    NodeId lead{};
    Deadline first;
    Deadline last;
    std::shared_ptr<std::atomic<bool>> was_heard;
  };
  struct Former {
    RunId run{};
    NodeId lead{};
    Deadline give_up;
    std::shared_ptr<std::atomic<bool>> was_heard;
  };

  std::shared_ptr<std::atomic<bool>> Tell(NodeId lead, const StoredEntry& stored);

  const Catalog& catalog_;
  std::map<RunId, Told> told_;
  std::vector<Former> former_;
};

}  // namespace tine
