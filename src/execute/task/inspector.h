#pragma once

#include "execute/sandbox/sandbox.h"
#include "execute/task/children.h"
#include "execute/task/guest_memory.h"
#include "execute/task/transcriber.h"

namespace tine {

// A debugger's way into an attempt. Every call comes from the thread that runs the task. An error ends the attempt.
class Inspector {
 public:
  // Memory that the task can read.
  struct Region {
    Range range;
    std::vector<BlockIndex> blocks;  // Those that may not be zero, in order.
  };
  // Valid until the attempt ends. The sandbox has a Tracer.
  struct Subject {
    Sandbox& sandbox;
    const GuestMemory& memory;
    Children& children;
    bool is_resumed = false;  // From a checkpoint, at any instruction. Its first stop is a TimerExpired there.
    // At a trap or a TimerExpired, from the registers as they are. False once the task has forked.
    std::function<Result<bool>()> take_checkpoint;
    // For code that the inspector runs by itself. False if the task may not make that access.
    std::function<Result<bool>(const PageFault&)> serve_fault;
    std::function<Result<std::vector<Region>>()> list_regions;
    // What the node has of one of the task's files, from `offset` on. It empties the outbox, so no checkpoint may
    // follow.
    std::function<Result<std::string>(const std::string& name, std::uint64_t offset, std::size_t size)> read_file;
    // Likewise. See Transcriber::VisitOwnText.
    std::function<Result<>(std::uint64_t& seen_bytes, const Transcriber::Visitor& visit)> visit_own_text;
  };

  virtual ~Inspector() = default;

  // Before the attempt's first instruction.
  virtual void Begin(const Subject& subject) = 0;
  // At a stop that it has not yet seen: whether the task is just as it would be without it.
  virtual bool MayCheckpoint() const { return true; }
  // Sees each stop first, and each Crash that comes of one. It may let the sandbox go on, and return its next stop.
  virtual Result<std::optional<Stop>> Intercept(const Stop& stop) = 0;
  // In place of Children::Join.
  virtual Result<Children::Joined> Join(const abi::Join& join) = 0;
};

}  // namespace tine
