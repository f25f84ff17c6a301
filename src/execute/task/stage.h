#pragma once

#include "execute/sandbox/sandbox.h"
#include "execute/task/pager.h"
#include "execute/task/runner.h"

namespace tine {

// The parts of a ProgramRunner that outlive a task.
struct Stage {
  // What a sandbox's process takes, besides its window.
  static constexpr std::uint64_t kUncountedBytes = 256 << 10;

  Stage(const RunContext& run, AddressMap address_map, std::unique_ptr<Sandbox> process)
      : context(run),
        map(std::move(address_map)),
        sandbox(std::move(process)),
        blobs(run.cache),
        trees(blobs),
        pager(*sandbox, run.cache.account().budget(), blobs, map, run.window_bytes, *run.loop_ends) {}

  const RunContext& context;
  AddressMap map;
  const std::unique_ptr<Sandbox> sandbox;
  const ledger::Charge charge{ledger::CurrentTag(), kUncountedBytes};
  AttemptBlobs blobs;
  SnapshotTrees trees;
  Pager pager;
  std::uint64_t thread_pointer = 0;      // The sandbox's.
  std::chrono::nanoseconds tool_time{};  // Of the tools of attempts that have ended, until it is taken.
  std::stop_token stop;                  // These two are for the steps of the present task.
  std::uint64_t peak_bytes_of_steps = 0;
};

}  // namespace tine
