// Drives the design of test_by_default.py. Its arguments are a seed, and then phases such as idle:5000.
#include <tine/tine.h>

#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <random>

#include "Vtb.h"
#include "Vtb__Dpi.h"

extern "C" bool __tine_skip_is_on;

long live_blocks = 0;
void* operator new(std::size_t size) { return ++live_blocks, std::malloc(size); }
void operator delete(void* block) noexcept { live_blocks -= block != nullptr, std::free(block); }

std::mt19937 dice;
std::string_view phase;
Vtb* inner = nullptr;

void Cycle(Vtb& top) {
  top.data = dice();
  top.enables = phase == "busy" ? -1 : dice() % 16 == 0 ? 1 << (dice() % 16) : 0;
  top.asks = phase != "busy" && phase != "idle" && &top != inner && dice() % 200 == 0;
  for (const int level : {1, 0}) {
    top.clk = level;
    try {
      top.eval();
    } catch (int) {
      std::puts("caught");
    }
  }
}

int ask_bench(const char* text) {
  if (phase == "throws") throw 1;
  if (phase == "nests") Cycle(*inner);
  return std::strlen(text) + inner->total;
}

int main(int argc, char** argv) {
  dice.seed(std::atoi(argv[1]));
  Vtb top("outer");
  Vtb second("inner");
  inner = &second;
  top.eval();
  second.eval();
  for (int i = 2; i < argc; ++i) {
    phase = std::strtok(argv[i], ":");
    const int cycles = std::atoi(std::strtok(nullptr, ""));
    const std::uint64_t ticks_before = tine::ticks();
    const long blocks_before = live_blocks;
    std::uint32_t hash = 0;
    int skipping = 0;
    for (int cycle = 0; cycle < cycles; ++cycle) {
      Cycle(top);
      hash = (hash * 31) + top.total;
      skipping += __tine_skip_is_on;
    }
    std::printf("%x, %ld more blocks\n", hash, live_blocks - blocks_before);
    std::fprintf(stderr, "phase %d %lu\n", 100 * skipping / cycles, tine::ticks() - ticks_before);
  }
}
