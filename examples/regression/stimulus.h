// The programs that the CPU runs.
#pragma once

#include <random>
#include <span>

#include "coverage.h"

// Fills memory with pseudo-random words.
inline constexpr Program kBootRom = {
    Encode(kAddi, 2, 0, 0, 4096), Encode(kAddi, 3, 0, 0, 20077),  //
    Encode(kMul, 4, 4, 3),        Encode(kAddi, 4, 4, 0, 12345), Encode(kStore, 0, 1, 4),
    Encode(kAddi, 1, 1, 0, 1),    Encode(kBlt, 0, 1, 2, -4),     Encode(kHalt),
};

// Writes five instructions that hit a bin.
inline void AimAt(const Bin& bin, Word* code) {
  for (const auto& [rd, value] : {std::pair(1, bin.a), std::pair(2, bin.b)}) {
    *code++ = Encode(kLui, rd, 0, 0, (value + 0x8000) >> 16);
    *code++ = Encode(kAddi, rd, rd, 0, value);
  }
  *code = Encode(bin.op, 3, 1, 2, 1);
}

// Random instructions. Branches go only forward, so it must halt. If there are coverage holes, it aims at one.
inline Program RandomProgram(std::mt19937_64& random, std::span<const Bin> holes) {
  Program program;
  const std::size_t last = program.size() - 1;
  for (std::size_t pc = 0; pc < last; ++pc) {
    const std::uint64_t bits = random();
    const Op op = Op((bits >> 32) % kHalt);
    const Word imm = op == kBlt ? std::min(1 + bits % 4, last - pc) : bits;
    program[pc] = Encode(op, bits >> 16 & 15, bits >> 20 & 15, bits >> 24 & 15, imm);
  }
  program[last] = Encode(kHalt);
  if (!holes.empty()) AimAt(holes[random() % holes.size()], program.data());
  return program;
}
