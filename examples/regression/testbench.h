// The Verilated CPU, in lock step with the reference model.
#pragma once

#include <cstdio>
#include <stdexcept>

#include "coverage.h"

template <class Cpu>
class Testbench {
 public:
  Testbench(bool plant_bug, bool plant_hang) {
    cpu_.plant_bug = plant_bug;
    cpu_.plant_hang = plant_hang;
  }

  // Runs a program until it halts, and returns the cycles that took. Throws at the first wrong result.
  // There is no watchdog here: if the CPU hangs, so does this, until the task runs out of ticks.
  std::uint64_t Run(const Program& program, Coverage& coverage) {
    cpu_.start = 1;
    Clock();
    cpu_.start = 0;
    reference_.pc = 0;
    for (std::uint64_t cycles = 1;; ++cycles) {
      cpu_.fetch_word = program[cpu_.fetch_pc];
      Clock();
      if (!cpu_.w_valid) continue;
      const Executed expected = reference_.Step(program);
      if (cpu_.w_pc != expected.pc || cpu_.w_value != expected.value) ReportMismatch(expected);
      if (expected.op == kHalt) return cycles;
      Sample(coverage, expected);
    }
  }

  Cpu& cpu() { return cpu_; }  // For bench/peers, which must save and restore the model by itself.

 private:
  void Clock() {
    cpu_.clk = 0;
    cpu_.eval();
    cpu_.clk = 1;
    cpu_.eval();
  }

  [[noreturn]] void ReportMismatch(Executed expected) const {
    char message[128];
    std::snprintf(message, sizeof message, "pc %d: %s %08x, %08x -> r%d should be %08x, but the RTL has %08x at pc %d",
                  expected.pc, kOpNames[expected.op], expected.a, expected.b, expected.rd, expected.value, cpu_.w_value,
                  cpu_.w_pc);
    throw std::runtime_error(message);
  }

  Cpu cpu_;
  Reference reference_;
};
