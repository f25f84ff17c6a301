// Part of the probe.
#pragma once

#include "tools/signals/inside/hooks.h"

namespace tine::probe {

// It touches no aligned word that has none of them.
inline std::uint64_t BitsAt(abi::Address address, const Operation& load) {
  const auto* words = reinterpret_cast<const std::uint64_t*>(address / 8 * 8);  // NOLINT(performance-no-int-to-ptr)
  const std::uint64_t shift = (address % 8 * 8) + load.first_bit;
  const std::uint64_t rest = shift + load.bits > 64 ? words[1] << (64 - shift) : 0;
  return (words[0] >> shift | rest) & MaskOf(load.bits);
}

inline bool Compare(Operation::Kind kind, std::uint64_t left, std::uint64_t right) {
  using enum Operation::Kind;
  switch (kind) {
    case kLess:
      return left < right;
    case kAtMost:
      return left <= right;
    case kGreater:
      return left > right;
    case kAtLeast:
      return left >= right;
    case kEqual:
      return left == right;
    case kUnequal:
      return left != right;
    case kBoth:
      return left != 0 && right != 0;
    default:
      return left != 0 || right != 0;
  }
}

inline std::uint64_t Combine(Operation::Kind kind, std::uint64_t left, std::uint64_t right) {
  using enum Operation::Kind;
  switch (kind) {
    case kTimes:
      return left * right;
    case kPlus:
      return left + right;
    case kMinus:
      return left - right;
    case kShiftLeft:
      return right < 64 ? left << right : 0;
    case kShiftRight:
      return right < 64 ? left >> right : 0;
    case kAnd:
      return left & right;
    case kXor:
      return left ^ right;
    case kOr:
      return left | right;
    default:
      return Compare(kind, left, right) ? 1 : 0;
  }
}

inline bool Holds(List<Operation> condition, abi::Address root, List<Block> blocks, abi::Address trace_values) {
  using enum Operation::Kind;
  std::uint64_t stack[kMostOperations];  // NOLINT(modernize-avoid-c-arrays)
  std::uint64_t depth = 0;
  std::uint64_t top = 0;
  for (const Operation& operation : condition) {
    if (operation.kind <= kTraced) {
      stack[depth++] = top;
      top = operation.kind == kNumber ? operation.number
            : operation.kind == kHeld ? BitsAt(AddressIn(root, blocks, operation.number), operation)
                                      : BitsAt(trace_values + operation.number, operation);
    } else if (depth > 0) {
      top = Combine(operation.kind, stack[--depth], top);
    }
  }
  return top != 0;
}

}  // namespace tine::probe
