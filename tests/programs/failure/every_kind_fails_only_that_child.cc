// Each kind of failure has a reason that is the same on every run, merges nothing, and leaves the siblings alone.
//
// stdout_like: (0\.\d+: .+\n)+

#include <tine/tine.h>
#include <unistd.h>

#include <cassert>
#include <csignal>
#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <exception>
#include <stdexcept>
#include <string>
#include <vector>

volatile int zero, minus_one = -1, lowest = -2147483647 - 1;
const int constant = 1;
int written[32];

int Recurse(int depth) {
  volatile char frame[1000] = {};
  return Recurse(depth + 1) + frame[depth % 1000];
}
void Escape() noexcept {
  if (zero == 0) std::vector<int>().at(0);
}

void (*const kFailures[])() = {
    [] { throw std::runtime_error("oops"); },
    [] { throw 42; },
    Escape,
    [] { std::terminate(); },
    [] { abort(); },
    [] { raise(SIGSEGV); },
    [] { __builtin_trap(); },
    [] { __builtin_debugtrap(); },
    [] { assert(zero == 1); },
    [] { exit(3); },
    [] { _exit(4); },
    [] { zero = *reinterpret_cast<volatile int*>(zero); },
    [] { *reinterpret_cast<volatile int*>(0x8000'0000'0000'0000) = 1; },
    [] { *const_cast<volatile int*>(&constant) = 2; },
    [] { *reinterpret_cast<volatile char*>(&Recurse) = 0; },
    [] { reinterpret_cast<void (*)()>(zero)(); },
    [] { reinterpret_cast<void (*)()>(new char[16]{'\xC3'})(); },
    [] { zero = lowest / zero; },
    [] { zero = lowest / minus_one; },
    [] { zero = Recurse(0); },
    [] { asm volatile("hlt"); },
    [] {
      asm volatile("movaps (%0), %%xmm0" : : "r"(reinterpret_cast<uintptr_t>(written) | 1) : "xmm0");
    },
};

int main() {
  const size_t count = std::size(kFailures);
  auto group = tine::fork_each(count + 1, [](size_t i) {
    written[i] = 1;
    if (i < count) kFailures[i]();
  });
  const auto failures = group.join_all();
  assert(failures.size() == count && written[count] == 1);
  for (size_t i = 0; i < count; ++i) {
    assert(failures[i].index == i && failures[i].task == "0." + std::to_string(i) && written[i] == 0);
    printf("%s: %s\n", failures[i].task.c_str(), failures[i].what());
  }
}
