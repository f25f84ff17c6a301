// The processor that every task believes it runs on: one core with x86-64-v3 and nothing more. The C library picks its
// code by these answers, so they are part of the rules.
#pragma once

#include <cstdint>

namespace tine {

struct CpuidAnswer {
  std::uint32_t eax = 0;
  std::uint32_t ebx = 0;
  std::uint32_t ecx = 0;
  std::uint32_t edx = 0;
};

CpuidAnswer AnswerCpuid(std::uint32_t leaf, std::uint32_t subleaf);

// The answer to `xgetbv`: x87, SSE and AVX state.
inline constexpr std::uint64_t kEnabledStateComponents = 0b111;

}  // namespace tine
