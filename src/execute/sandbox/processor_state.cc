#include "execute/sandbox/processor_state.h"

#include <cstring>

#include "abi/calls.h"

namespace tine {
namespace {

// In an XSAVE area.
constexpr std::size_t kMxcsrOffset = 24;
constexpr std::size_t kMxcsrMaskOffset = 28;
constexpr std::size_t kComponentsOffset = 512;  // A bit for each that is not in its initial state.
constexpr std::size_t kUpperHalvesOffset = 576;
constexpr std::uint8_t kAvx = 4;
constexpr std::uint8_t kX87SseAndAvx = 7;

}  // namespace

ProcessorState ProcessorState::Of(const monitor::Registers& registers, const monitor::VectorState& vectors) {
  ProcessorState state;
  std::memcpy(state.general_.data(), registers.values, state.general_.size());
  std::memcpy(state.x87_and_sse_.data(), vectors.bytes, state.x87_and_sse_.size());
  if ((vectors.bytes[kComponentsOffset] & kAvx) != 0) {
    std::memcpy(state.upper_halves_.data(), &vectors.bytes[kUpperHalvesOffset], state.upper_halves_.size());
  }
  return state;
}

void ProcessorState::CopyTo(monitor::Registers& registers, monitor::VectorState& vectors) const {
  constexpr std::size_t kAfterMask = kMxcsrMaskOffset + sizeof(std::uint32_t);
  std::memcpy(registers.values, general_.data(), general_.size());
  std::memcpy(vectors.bytes, x87_and_sse_.data(), kMxcsrMaskOffset);
  std::memcpy(&vectors.bytes[kAfterMask], &x87_and_sse_[kAfterMask], x87_and_sse_.size() - kAfterMask);
  std::memcpy(&vectors.bytes[kUpperHalvesOffset], upper_halves_.data(), upper_halves_.size());
  vectors.bytes[kComponentsOffset] |= kX87SseAndAvx;
}

bool ProcessorState::Valid() const {
  abi::Address next = 0;
  std::memcpy(&next, &general_[sizeof(greg_t) * REG_RIP], sizeof next);
  const bool has_reserved_bits = (x87_and_sse_[kMxcsrOffset + 2] | x87_and_sse_[kMxcsrOffset + 3]) != 0;
  return !has_reserved_bits && (next == abi::kGate || !abi::kMonitor.Contains(next));
}

}  // namespace tine
