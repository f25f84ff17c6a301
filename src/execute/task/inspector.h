#pragma once

#include "execute/sandbox/sandbox.h"
#include "execute/task/children.h"
#include "execute/task/guest_memory.h"

namespace tine {

// A debugger's way into an attempt. Every call comes from the thread that runs the task. An error ends the attempt.
class Inspector {
 public:
  // Valid until the attempt ends. The sandbox has a Tracer.
  struct Subject {
    Sandbox& sandbox;
    const GuestMemory& memory;
    Children& children;
  };

  virtual ~Inspector() = default;

  // Before the task's first instruction.
  virtual void Begin(const Subject& subject) = 0;
  // Sees each stop first, and each Crash that comes of one. It may let the sandbox go on, and return its next stop.
  virtual Result<std::optional<Stop>> Intercept(const Stop& stop) = 0;
  // In place of Children::Join.
  virtual Result<Children::Joined> Join(const abi::Join& join) = 0;
};

}  // namespace tine
