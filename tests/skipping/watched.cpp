// Drives watched.sv. The plusargs choose what else happens.
#include <tine/tine.h>

#include <cstdio>

#include "Vtb.h"
#include "Vtb__Dpi.h"
#include "verilated_vcd_c.h"

bool Asked(const char* plusarg) { return *Verilated::commandArgsPlusMatch(plusarg) != '\0'; }

void tell_bench(int count) {
  if (count == 607 && Asked("throws")) throw count;
}

[[gnu::noinline]] void Halfway(Vtb& top) { std::printf("halfway %x\n", top.total); }

void Run(Vtb& top, int cycles, VerilatedVcdC* wave = nullptr) {
  for (int i = 0; i < 2 * cycles; ++i, top.contextp()->timeInc(1)) {
    top.clk = !top.clk;
    try {
      top.eval();
    } catch (int count) {
      std::printf("caught %d\n", count);
      Verilated::commandArgs(0, static_cast<char**>(nullptr));
    }
    if (wave != nullptr) wave->dump(top.contextp()->time());
  }
}

// One child's model comes back whole, and the others' only as a number.
void Fork(Vtb& top) {
  unsigned totals[2];
  const auto test = [&](std::size_t i) {
    top.step = i + 5;
    Run(top, 900);
    totals[i] = top.total;
  };
  tine::parallel_for(2, test, {.keep = tine::only(totals)});
  std::printf("%x %x\n", totals[0], totals[1]);
  tine::parallel_for(1, [&](std::size_t) { Run(top, 650); });
}

int main(int argc, char** argv) {
  Verilated::commandArgs(argc, argv);
  Verilated::traceEverOn(true);
  Vtb top;
  VerilatedVcdC wave;
  top.trace(&wave, 9);
  top.step = 3;
  top.fail_at = -1;
  Run(top, 100);
  if (Asked("forks")) Fork(top);
  if (Asked("wave")) wave.open("own.vcd");
  Run(top, 1000, wave.isOpen() ? &wave : nullptr);
  Halfway(top);
  if (Asked("fails")) top.fail_at = 1507;
  if (Asked("faster")) top.step = 9;
  Run(top, 1000, wave.isOpen() ? &wave : nullptr);
  std::printf("total %x\n", top.total);
}
