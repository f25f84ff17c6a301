// How a class that holds part of a running task's state tells checkpoints about its members.
#pragma once

#include <tuple>

// Goes after a class's members, and lists each of them in one of two brackets:
//
//   TINE_CHECKPOINTED((size_, chunks_), (blobs_, cached_hash_))
//
// A checkpoint saves those in the first, with the task's own blobs that their Refs name. The second has those that a
// resumed task can do without: references, caches, timings, and what is set only once the task has forked. A class
// whose lists miss a member does not compile: it "decomposes into" more elements than were named.
//
// What the lists cannot say goes in `void SaveRest(CheckpointWriter&)` and `bool RestoreRest(CheckpointReader&)`, which
// are called afterwards if they exist. The second also checks the members, since a checkpoint is not trusted.
#define TINE_CHECKPOINTED(saved, not_saved)                                                   \
  friend struct ::tine::CheckpointAccess;                                                     \
  auto SavedMembers() { return std::tie saved; }                                              \
  void ListEveryMember() {                                                                    \
    std::ignore = std::tie not_saved;                                                         \
    [[maybe_unused]] auto& [TINE_UNBRACKETED saved TINE_UNBRACKETED_AFTER not_saved] = *this; \
  }
#define TINE_UNBRACKETED(...) __VA_ARGS__
#define TINE_UNBRACKETED_AFTER(...) __VA_OPT__(, ) __VA_ARGS__

namespace tine {

// See execute/task/checkpoint_codec.h.
struct CheckpointAccess;
class CheckpointReader;
class CheckpointWriter;

}  // namespace tine
