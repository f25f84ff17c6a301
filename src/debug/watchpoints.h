#pragma once

#include "dwarf/place.h"
#include "sandbox/tracer.h"

namespace tine {

// The memory that a debugger is watching. The processor sees only the task's own accesses, and only to a few bytes. So
// a copy is kept as well, which shows what a join has changed, and lets any amount be watched step by step.
class Watchpoints {
 public:
  Watchpoints(Tracer& tracer, ReadMemory memory) : tracer_(tracer), memory_(std::move(memory)) {}

  // False if it is too large, or is for reads and the processor cannot watch it.
  bool Add(const Tracer::Watch& watch);
  void Remove(const Tracer::Watch& watch);
  void Clear() { watches_.clear(); }
  bool empty() const { return watches_.empty(); }

  // Before the task goes on from a pause.
  void Arm();
  // Whether Hit() must be asked after every instruction.
  bool need_steps() const { return need_steps_; }
  // After a debug trap: a watched address that has been touched since Arm().
  std::optional<abi::Address> Hit() const;
  // One in a range that the node has stored to for the task.
  std::optional<abi::Address> HitIn(abi::Range stored) const;

 private:
  Bytes Contents(abi::Range range) const;

  Tracer& tracer_;
  const ReadMemory memory_;
  std::vector<Tracer::Watch> watches_;
  std::vector<std::pair<abi::Range, Bytes>> copies_;
  bool need_steps_ = false;
};

}  // namespace tine
