#pragma once

#include <set>

#include "abi/calls.h"
#include "execute/task/task_position.h"

namespace tine {

// A TaskPosition's progress at any instruction of an execution, so that it never falls. The count of ticks alone does:
// when a child sets its own, after a rollback, and when the task begins to end.
class ProgressMeter {
 public:
  // `memory` must outlive it.
  ProgressMeter(const Program& program, const GuestMemory& memory, bool has_own_ticks);

  Result<std::uint64_t> Read() const;
  // Whether a checkpoint would have the same.
  bool is_counting() const { return phase_ == Phase::kCounting; }
  // Once Read gives kFailing: the last that it could have given before.
  std::uint64_t last_counted() const { return held_; }

  // It must be told when the task comes to one of these, after which they are others; and of each call to the node.
  const std::set<abi::Address>& tripwires() const { return tripwires_; }
  Result<> OnTripwire();
  Result<> OnCall(abi::Call call);

 private:
  enum class Phase : std::uint8_t { kBeginning, kCounting, kInRollback, kEnding };

  Result<> Enter(Phase phase);

  const PositionReader reader_;
  const GuestMemory& memory_;
  Phase phase_;
  std::uint64_t held_ = 0;
  std::set<abi::Address> tripwires_;
  std::set<abi::Address> endings_;
};

}  // namespace tine
