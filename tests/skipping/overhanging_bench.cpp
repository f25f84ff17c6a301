// Drives a design of overhanging_chips.py, and prints a hash of every signal after each evaluation.
#include <cstdio>
#include <cstdlib>
#include <random>
#include <string_view>

#include "Vtb.h"
#include "Vtb__Syms.h"

// Verilator leaves its temporaries and its padding as it finds them.
void* operator new(std::size_t size, std::align_val_t) { return std::memset(std::aligned_alloc(64, size), 0, size); }

int main(int, char** argv) {
  std::mt19937 dice(std::atoi(argv[1]));
  Vtb top;
  // From a port's address, so that looking exposes no other signal.
  const char* table = reinterpret_cast<const char*>(&top.clk) - offsetof(Vtb__Syms, TOP.clk);
  for (int step = 0; step < 5000; ++step) {
    top.clk = step % 2;
    top.enables = dice() % 8 == 0 ? 1 << (dice() % 16) : 0;
    top.command = dice() % 64 == 0 ? dice() % 8 : 0;
    if (dice() % 16 == 0) top.port = dice();
    top.eval();
    std::uint64_t hash = 0;
#define SIGNAL(member) \
  hash = (hash * 31) + \
         std::hash<std::string_view>()({table + offsetof(Vtb__Syms, member), sizeof(std::declval<Vtb__Syms>().member)});
#include "signals.inc"
    std::printf("%d: %lx\n", step, hash);
  }
}
