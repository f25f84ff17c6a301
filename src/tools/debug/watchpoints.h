#pragma once

#include <set>

#include "execute/dwarf/place.h"
#include "execute/sandbox/tracer.h"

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
  const std::vector<Tracer::Watch>& all() const { return watches_; }
  bool empty() const { return watches_.empty(); }

  // Before the task goes on from a pause.
  void Arm();
  // Whether Hits() must be asked after every instruction.
  bool need_steps() const { return need_steps_; }
  // After a debug trap: the start of each watch that has been touched since Arm(), or that meets a range which the node
  // has `stored` to for the task.
  std::set<abi::Address> Hits(abi::Range stored) const;
  std::optional<Tracer::Watch> Find(abi::Address start) const;

 private:
  Bytes Contents(abi::Range range) const;

  Tracer& tracer_;
  const ReadMemory memory_;
  std::vector<Tracer::Watch> watches_;
  std::vector<std::pair<abi::Range, Bytes>> copies_;
  bool need_steps_ = false;
};

}  // namespace tine
