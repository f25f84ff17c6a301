// The instruction set, and the model that the RTL is checked against.
#pragma once

#include <array>
#include <cstdint>

enum Op { kAdd, kSub, kAnd, kOr, kXor, kShl, kShr, kSlt, kMul, kDiv, kAddi, kLui, kLoad, kStore, kBlt, kHalt };
inline constexpr const char* kOpNames[] = {"add", "sub", "and",  "or",  "xor",  "shl",   "shr", "slt",
                                           "mul", "div", "addi", "lui", "load", "store", "blt", "halt"};

using Word = std::uint32_t;
using Program = std::array<Word, 256>;

constexpr Word Encode(Op op, Word rd = 0, Word ra = 0, Word rb = 0, Word imm = 0) {
  return Word(op) << 28 | rd << 24 | ra << 20 | rb << 16 | (imm & 0xffff);
}

// One instruction, as it ran.
struct Executed {
  std::uint8_t pc;
  Op op;
  Word rd, a, b, value;
};

struct Reference {
  std::uint8_t pc = 0;
  std::array<Word, 16> registers{};
  std::array<Word, 4096> memory{};

  Executed Step(const Program& program) {
    const Word word = program[pc];
    const Op op = Op(word >> 28);
    const Word rd = word >> 24 & 15, a = registers[word >> 20 & 15], b = registers[word >> 16 & 15];
    const Word imm = std::int16_t(word);
    const Executed executed = {pc, op, rd, a, b, Execute(op, a, b, imm)};
    if (op < kStore && rd != 0) registers[rd] = executed.value;
    pc += op == kBlt && executed.value ? imm : 1;
    return executed;
  }

  Word Execute(Op op, Word a, Word b, Word imm) {
    // clang-format off
    switch (op) {
      case kAdd:   return a + b;
      case kSub:   return a - b;
      case kAnd:   return a & b;
      case kOr:    return a | b;
      case kXor:   return a ^ b;
      case kShl:   return a << b % 32;
      case kShr:   return a >> b % 32;
      case kSlt:
      case kBlt:   return std::int32_t(a) < std::int32_t(b);
      case kMul:   return a * b;
      case kDiv:   return b == 0 ? ~0U : a / b;
      case kAddi:  return a + imm;
      case kLui:   return imm << 16;
      case kLoad:  return memory[(a + imm) % memory.size()];
      case kStore: return memory[(a + imm) % memory.size()] = b;
      default:     return 0;
    }
    // clang-format on
  }
};
