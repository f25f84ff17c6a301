#pragma once

#include <atomic>
#include <memory>
#include <mutex>
#include <stop_token>

#include "compute/engine/arrivals.h"
#include "compute/engine/companions.h"
#include "compute/engine/fold_tree.h"
#include "compute/engine/last_commits.h"
#include "compute/engine/recent_reads.h"
#include "compute/engine/saved_tasks.h"
#include "compute/engine/spill_relief.h"
#include "compute/engine/tests_on_node.h"
#include "compute/schedule/ticket.h"
#include "execute/task/runner.h"

namespace tine::engine {

// The memory and processes that one run has on this node. It lasts until the scheduler forgets the run and the last
// thread has let go.
struct Site {
  RunId run{};
  std::unique_ptr<RunCache> cache;
  SpillRelief spill_relief{*cache};
  std::stop_source ended;
  Companions companions{*cache};
  Arrivals<Result<>> blobs;
  Arrivals<FoldReply> folds;                    // By the request's name.
  std::atomic<std::uint64_t> logged_bytes = 0;  // By this node's attempts. The lead keeps them all in memory.
  std::atomic<std::uint64_t> sent_bytes = 0;    // See schedule::BlobTraffic.
  std::atomic<std::uint64_t> received_bytes = 0;
  RecentReads recent_reads;
  LastCommits last_commits;
  TestsOnNode tests;
  std::weak_ptr<SavedTasks> saved;  // On the lead. Under the driver's lock.

  std::mutex context_mutex;
  std::unique_ptr<const RunContext> context;  // Made by the first attempt.
};

}  // namespace tine::engine
