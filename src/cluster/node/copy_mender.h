#pragma once

#include <map>
#include <set>
#include <thread>

#include "base/worker_pool.h"
#include "cluster/node/catalog.h"
#include "cluster/node/collector.h"

namespace tine {

// Deals with the chunks that this node's vault has found damaged or missing, whoever was reading them. First it stops
// those copies from counting, so that repair goes around them if need be; then it fetches what they lack.
class CopyMender {
 public:
  CopyMender(const Catalog& catalog, Collector& collector);

  std::uint64_t damaged_copies() const { return damaged_copies_; }  // Now. A copy is this node's share of one run.
  std::uint64_t mended_copies() const { return mended_copies_; }    // Since the process started.

 private:
  void Run(const std::stop_token& stop);
  Result<> Round(const std::stop_token& stop);
  // Updates `damaged_`, and logs the changes.
  Result<> ListDamage();
  // Marks as unproven, in etcd, each part of the damaged runs that this node is said to hold and does not.
  Result<> DisownAll(const std::stop_token& stop);
  void Fetch(std::span<const RunId> runs, bool has_etcd, const std::stop_token& stop) const;

  const Catalog& catalog_;
  Collector& collector_;

  // These belong to `thread_`.
  std::uint64_t next_packs_ = 0;
  std::uint64_t damaged_blobs_ = 0;  // As many as have been dealt with.
  std::set<RunId> damaged_;
  Deadline next_try_;

  std::atomic<std::uint64_t> damaged_copies_ = 0;
  std::atomic<std::uint64_t> mended_copies_ = 0;
  // So that new damage stops counting even while a large file is being fetched.
  WorkerPool fetcher_{/*max_threads=*/1, /*max_queued=*/1};
  std::jthread thread_;
};

}  // namespace tine
