#pragma once

#include <array>
#include <cstdint>
#include "toolchain/kernel/core/layout.h"

namespace tine::kernel {

enum Register : std::uint8_t {
  kRax,
  kRcx,
  kRdx,
  kRbx,
  kRsp,
  kRbp,
  kRsi,
  kRdi,
  kR8,
  kR9,
  kR10,
  kR11,
  kR12,
  kR13,
  kR14,
  kR15
};

// The x87, SSE and AVX registers, as `xsave` lays them out.
struct alignas(64) VectorState {
  using Lane = std::array<std::uint8_t, 16>;
  static constexpr std::uint64_t kX87 = 1, kSse = 2, kAvx = 4, kAll = 7;

  // Takes those components from `other`. It leaves out all that depends on the processor, and on when the host last
  // switched threads.
  void Take(const VectorState& other, std::uint64_t wanted);

  std::uint16_t x87_control = 0x37f;
  std::uint16_t x87_status = 0;
  std::uint8_t x87_in_use = 0;  // A bit for each physical register.
  std::array<std::uint8_t, 19> x87_last_instruction{};
  std::uint32_t mxcsr = 0x1f80;
  std::uint32_t mxcsr_mask = 0xffff;
  std::array<Lane, 8> x87_stack{};
  std::array<Lane, 16> lower{};
  std::array<std::uint8_t, 96> unused{};
  std::uint64_t components = 0;  // The others are in their first state, whatever is here.
  std::array<std::uint64_t, 7> rest_of_header{};
  std::array<Lane, 16> upper{};
};
static_assert(sizeof(VectorState) == 832);

struct Registers {
  static constexpr std::uint64_t kFixedFlags = 0x202;
  static constexpr std::uint64_t kCarryFlag = 1;
  static constexpr std::uint64_t kDirectionFlag = 0x400;
  static constexpr std::uint64_t kUserFlags = 0x8d5 | kDirectionFlag;
  // AC and ID. Programs tell an old processor by whether they can change these, which here do nothing else.
  static constexpr std::uint64_t kInertFlags = 1 << 18 | 1 << 21;

  std::uint64_t& operator[](int number) { return general[number]; }
  std::uint64_t operator[](int number) const { return general[number]; }

  std::array<std::uint64_t, 16> general{};
  Address rip = 0;
  std::uint64_t flags = kFixedFlags;
  std::uint64_t inert_flags = 0;
  Address thread_pointer = 0;
  VectorState vectors;
};

// The order of the general registers in a signal's context.
inline constexpr std::array<Register, 16> kOrderInContext = {kR8,  kR9,  kR10, kR11, kR12, kR13, kR14, kR15,
                                                             kRdi, kRsi, kRbp, kRbx, kRdx, kRax, kRcx, kRsp};

}  // namespace tine::kernel
