#include "execute/program/double_shift.h"

#include <algorithm>

namespace tine {

std::optional<Instruction> AsDefinedDoubleShift(ByteView code, bool is_compilers_own) {
  constexpr std::uint8_t kEscape = 0x0f, kOperandSize = 0x66, kIgnoredSegment = 0x3e;
  constexpr int kCountMask = 31, kMostCount = 16;
  const Instruction refused = Instruction::Decode(code);
  if (refused.runs_natively() || (refused.name() != "shld" && refused.name() != "shrd")) return std::nullopt;
  Bytes bytes = ToBytes(code.first(refused.length));
  const auto escape = std::ranges::find(bytes, kEscape);
  const bool count_is_in_cl = (escape[1] & 1) != 0;
  if (count_is_in_cl ? !is_compilers_own : (bytes.back() & kCountMask) > kMostCount) return std::nullopt;
  // With such a count it has the flags and the operands of the form of 32 bits.
  std::replace(bytes.begin(), escape, kOperandSize, kIgnoredSegment);
  return Instruction::Decode(bytes);
}

}  // namespace tine
