// It keeps time as +time= says: by `increment`, `setter` or `callback`, or not at all. It never ends without +cycles=.
#include <ctime>
#include <string>

#include "Vtb.h"
#include "verilated_cov.h"
#include "verilated_fst_c.h"

namespace {

double callbacks_time = 0;

std::string Plusarg(const std::string& prefix) {
  const std::string match = Verilated::commandArgsPlusMatch(prefix.c_str());
  return match.empty() ? match : match.substr(1 + prefix.size());
}

}  // namespace

double sc_time_stamp() { return callbacks_time; }
extern "C" time_t time(time_t* result) noexcept { return result == nullptr ? 0 : *result = 0; }  // For the waveform.

int main(int argc, char** argv) {
  VerilatedContext context;
  context.commandArgs(argc, argv);
  context.traceEverOn(true);
  Vtb top(&context);
  VerilatedFstC waveform;
  top.trace(&waveform, 99);
  if (!Plusarg("wave=").empty()) waveform.open(Plusarg("wave=").c_str());
  const std::string kind = Plusarg("time=");
  for (unsigned time = 0; time < 10 || Plusarg("cycles=") != std::to_string(top.count); ++time) {
    if (kind == "setter") context.time(time);
    if (kind == "callback") callbacks_time = time;
    top.clk = time % 2;
    top.eval();
    if (waveform.isOpen()) waveform.dump(time);
    if (kind == "increment") context.timeInc(1);
  }
  waveform.close();
  if (!Plusarg("coverage=").empty()) context.coveragep()->write(Plusarg("coverage=").c_str());
  return Plusarg("status=").empty() ? 0 : 1;
}
