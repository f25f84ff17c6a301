// What a scheduler asks its driver to do.
#pragma once

#include "schedule/messages.h"

namespace tine::schedule {

struct AttemptId {
  RunId run{};
  TaskId task;
  std::uint64_t serial = 0;  // Unique on this node.
};

struct Send {
  NodeId to{};
  Message message;
};

struct StartAttempt {
  AttemptId id;
  TaskSpec spec;
  std::shared_ptr<const RunTicket> ticket;
};

// The scheduler has already forgotten the attempt, and given its slot away.
struct StopAttempt {
  std::uint64_t serial = 0;
};

// The attempt has its slot back, and its Await will now succeed.
struct WakeAttempt {
  std::uint64_t serial = 0;
};

struct SendBlob {
  NodeId to{};
  RunId run{};
  Hash hash;
};

// Put a blob of the program or an input in the cache, and answer with OnBlobStored or OnSavedMissing.
struct LoadSaved {
  std::shared_ptr<const RunTicket> ticket;
  Hash hash;
  bool own_disk_only = false;
};

// The blob is in the cache, or never will be.
struct FetchEnded {
  RunId run{};
  Hash hash;
  std::optional<Error> error;
};

// The root has ended, or this node no longer leads the run.
struct RootEnded {
  RunId run{};
  Epoch epoch{};
  Ending ending;
};

// Free all that the run has on this node.
struct ForgetRun {
  RunId run{};
};

using Effect =
    std::variant<Send, StartAttempt, StopAttempt, WakeAttempt, SendBlob, LoadSaved, FetchEnded, RootEnded, ForgetRun>;

}  // namespace tine::schedule
