// How far a task has come, as its own memory shows.
#pragma once

#include <cstdint>
#include <optional>

#include "abi/layout.h"
#include "base/error.h"
#include "base/fields.h"

namespace tine {

class GuestMemory;
class Program;

struct TaskPosition {
  // A task that is failing gets new ticks, so they no longer say how far it is.
  static constexpr std::uint64_t kFailing = UINT64_MAX;

  // It rises with the task's ticks, from some number above 0, and is the same in every execution. Many instructions
  // have the same: a loop whose length is known pays in advance, and one that calls nothing pays afterwards.
  std::uint64_t progress = 0;
  // What Verilator's context or SystemC's kernel was last given.
  std::optional<std::uint64_t> time;
  TINE_FIELDS(progress, time)
};

class PositionReader {
 public:
  explicit PositionReader(const Program& program);

  // A stripped program shows none. Its progress is always 0.
  bool shows_progress() const { return work_left_.has_value(); }
  // For a task that has set its own cap of ticks, and is not failing.
  Result<TaskPosition> Read(const GuestMemory& memory) const;

 private:
  std::optional<abi::Address> work_left_;
  std::optional<abi::Address> work_in_reserve_;
  std::optional<abi::Address> time_;
};

}  // namespace tine
