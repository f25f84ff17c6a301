#pragma once

#include "cluster/node/copy_mender.h"
#include "cluster/node/disk_watcher.h"
#include "cluster/node/leads.h"
#include "cluster/node/repairer.h"
#include "cluster/node/scrubber.h"

namespace tine {

// The part of its load that a transient node has too.
NodeLoad ReadWorkload(Engine& engine, const Peers& peers, std::uint64_t memory_budget_bytes);

// Measures a node's load, for people and their monitoring. Thread-safe.
struct Gauge {
  const Catalog& catalog;
  Engine& engine;
  const Leads& leads;
  const Repairer& repairer;
  const DiskWatcher& disk_watcher;
  const Scrubber& scrubber;
  const CopyMender& mender;
  std::uint64_t memory_budget_bytes;

  NodeLoad Read() const;
};

}  // namespace tine
