// The regression example's CPU on random instructions, with a waveform of every signal. See calls.py.
#include <cstdint>
#include <random>
#include <string>

#include "Vcpu.h"

#if VM_TRACE_FST
#include "verilated_fst_c.h"
using Waveform = VerilatedFstC;
#else
#include "verilated_vcd_c.h"
using Waveform = VerilatedVcdC;
#endif

int main(int /*argc*/, char** argv) {
  Verilated::traceEverOn(true);
  Vcpu cpu;
  Waveform waveform;
  cpu.trace(&waveform, 99);
  waveform.open("waves");
  std::mt19937 random(std::random_device{}());
  for (std::uint64_t time = 0, end = 2 * std::stoul(argv[2]); time < end; ++time) {
    cpu.start = time < 4;
    cpu.clk = time % 2;
    const std::uint32_t word = random();
    if (cpu.clk == 0) cpu.fetch_word = word >> 28 == 15 ? word ^ 5U << 28 : word;  // ADDI in place of HALT.
    cpu.eval();
    waveform.dump(time);
  }
  waveform.close();
}
