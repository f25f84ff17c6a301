// A waveform of one test, from a run that dumped none. docs/debugging.md shows how to ask for one.
//
// A model that can be traced is a tenth slower even while it is not. So the program holds the CPU twice, and a test
// uses the traceable one only when a debugger tells it to.
#pragma once

#include "Vtraceable.h"
#include "verilated_vcd_c.h"

// No run sets this. `tine debug RUN --task ID --out DIR -- -batch -ex 'set var record_waveform = 1'` does.
inline volatile bool record_waveform = false;

class TracedCpu : public Vtraceable {
 public:
  void StartWaveform() {
    contextp()->traceEverOn(true);
    trace(&file_, /*levels=*/99);
    file_.open("/out/waveform.vcd");
  }

  void eval() {
    Vtraceable::eval();
    if (!file_.isOpen()) return;
    file_.dump(half_cycles_++);
    file_.flush();  // The test may fail at any moment, and then nothing will close the file.
  }

 private:
  VerilatedVcdC file_;
  std::uint64_t half_cycles_ = 0;
};
