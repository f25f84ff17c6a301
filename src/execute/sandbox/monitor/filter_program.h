// Builds a seccomp filter at compile time.
#pragma once

#include <linux/filter.h>
#include <linux/seccomp.h>

#include <cstddef>
#include <cstdint>
#include <initializer_list>

namespace tine::monitor {

// That 32 bits of seccomp_data have a value.
struct Test {
  std::uint32_t offset;
  std::uint32_t value;
};

// Only the low half is tested. Each argument that we test is an int to the kernel, or has no bits that matter above.
constexpr Test Argument(std::uint32_t index, std::uint32_t value) {
  return {static_cast<std::uint32_t>(offsetof(seccomp_data, args) + 8 * index), value};
}
constexpr Test Number(std::uint32_t number) { return {offsetof(seccomp_data, nr), number}; }

struct Filter {
  constexpr void Add(std::uint16_t code, std::uint32_t value, std::size_t skip_if = 0, std::size_t skip_unless = 0) {
    program[size++] = {code, static_cast<std::uint8_t>(skip_if), static_cast<std::uint8_t>(skip_unless), value};
  }
  constexpr void Return(std::uint32_t verdict) { Add(BPF_RET | BPF_K, verdict); }
  constexpr void Require(Test test, std::uint32_t otherwise) {
    Add(BPF_LD | BPF_W | BPF_ABS, test.offset);
    Add(BPF_JMP | BPF_JEQ | BPF_K, test.value, 1, 0);
    Return(otherwise);
  }
  constexpr void Allow(std::initializer_list<Test> tests) {
    std::size_t left = tests.size();
    for (const Test& test : tests) {
      Add(BPF_LD | BPF_W | BPF_ABS, test.offset);
      Add(BPF_JMP | BPF_JEQ | BPF_K, test.value, 0, 2 * --left + 1);
    }
    Return(SECCOMP_RET_ALLOW);
  }
  // For a call whose second and third arguments must be equal in all their bits. No later rule can allow it.
  constexpr void AllowIfSizesMatch(std::uint32_t number, Test test) {
    constexpr std::size_t kInstructions = 14;
    Add(BPF_LD | BPF_W | BPF_ABS, Number(number).offset);
    Add(BPF_JMP | BPF_JEQ | BPF_K, number, 0, kInstructions);
    for (const std::uint32_t half : {0, 4}) {
      Add(BPF_LD | BPF_W | BPF_ABS, Argument(1, 0).offset + half);
      Add(BPF_MISC | BPF_TAX, 0);
      Add(BPF_LD | BPF_W | BPF_ABS, Argument(2, 0).offset + half);
      Add(BPF_JMP | BPF_JEQ | BPF_X, 0, 1, 0);
      Return(SECCOMP_RET_KILL_PROCESS);
    }
    Require(test, SECCOMP_RET_KILL_PROCESS);
    Return(SECCOMP_RET_ALLOW);
  }

  sock_filter program[176] = {};
  std::uint16_t size = 0;
};

}  // namespace tine::monitor
