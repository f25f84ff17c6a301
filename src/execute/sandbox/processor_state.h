#pragma once

#include <array>
#include <cstdint>

#include "base/fields.h"
#include "execute/sandbox/control.h"

namespace tine {

// The registers that a program can use, in a form that means the same on every host. A signal's frame has more: segment
// selectors, and which components this processor and this kernel save.
class ProcessorState {
 public:
  static ProcessorState Of(const monitor::Registers& registers, const monitor::VectorState& vectors);
  // Leaves the host's own parts as they are.
  void CopyTo(monitor::Registers& registers, monitor::VectorState& vectors) const;

  TINE_FIELDS(general_, x87_and_sse_, upper_halves_)
  bool Valid() const;

 private:
  std::array<std::uint8_t, sizeof(greg_t) * (REG_EFL + 1)> general_{};
  std::array<std::uint8_t, 416> x87_and_sse_{};   // As `fxsave` lays them out.
  std::array<std::uint8_t, 256> upper_halves_{};  // Of the AVX registers.
};

}  // namespace tine
