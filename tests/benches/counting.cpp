// Its constructor evaluates the model before sc_time_stamp() can answer. It never looks at the errors.
#include <tine/tine.h>

#include "Vtb.h"

namespace {

struct Harness {
  Harness() { Run(2); }
  void Run(int cycles) {
    for (int i = 0; i < 2 * cycles; ++i, ++now) {
      top.clk = i % 2;
      top.eval();
    }
  }
  Vtb top;
  unsigned now = 0;
};
Harness* harness = nullptr;

bool Has(const char* plusarg) { return *Verilated::commandArgsPlusMatch(plusarg) != '\0'; }

}  // namespace

// A later Verilator itself asks that early.
double sc_time_stamp() { return VERILATOR_VERSION_INTEGER > 5'006'000 && harness == nullptr ? 0 : harness->now; }

int main(int argc, char** argv) {
  Verilated::commandArgs(argc, argv);
  harness = new Harness;
  tine_branch();
  if (Has("fork")) {
    tine::fork([] { harness->Run(8); }, {.keep = tine::only()}).join();
  } else {
    harness->Run(8);
  }
  if (Has("expected")) Verilated::threadContextp()->errorCount(0);
}
