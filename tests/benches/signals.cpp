// It runs for +cycles=, with uneven steps of time, which it keeps as +time= says: in the `context`, by `callback`, by counting the `calls` of that, or not
// at all. A traced build writes its own waveform at every +dump=Nth time; a plain one, at each.
#include <memory>
#include <string>

#include "Vtb.h"
#ifdef __TINE__
#include <tine/tine.h>
#endif
#if VM_TRACE
#include "verilated_vcd_c.h"
#endif

namespace {

std::uint64_t now = 0;
bool has_callback = false;
bool counts_calls = false;

std::string Plusarg(const std::string& prefix) {
  const std::string match = Verilated::commandArgsPlusMatch(prefix.c_str());
  return match.empty() ? match : match.substr(1 + prefix.size());
}

}  // namespace

std::uint64_t cycles_driven = 0;
double sc_time_stamp() { return counts_calls ? ++now : has_callback ? now : 0; }

int main(int argc, char** argv) {
  VerilatedContext context;
  context.commandArgs(argc, argv);
  has_callback = Plusarg("time=") == "callback";
  const bool sets_context = Plusarg("time=") == "context";
  const auto top = std::make_unique<Vtb>(&context);
  const auto twin = Plusarg("twin=").empty() ? nullptr : std::make_unique<Vtb>(&context, "twin");
  counts_calls = Plusarg("time=") == "calls";  // A model must be made at time 0.
#if VM_TRACE
#ifdef __TINE__
  const std::uint64_t dump_period = Plusarg("dump=").empty() ? 0 : std::stoull(Plusarg("dump="));
#else
  const std::uint64_t dump_period = 1;
#endif
  VerilatedVcdC waveform;
  if (dump_period != 0) {
    context.traceEverOn(true);
    top->trace(&waveform, 99);
    waveform.open("native.vcd");
  }
#endif
  // In that cycle an input is wrong, but not at any rising edge.
  const std::uint64_t glitch = Plusarg("glitch=").empty() ? UINT64_MAX : std::stoull(Plusarg("glitch="));
  const auto drive = [&](std::uint64_t cycles) {
    for (std::uint64_t half = 0; half < 2 * cycles; cycles_driven += half++ % 2) {
      if (sets_context) context.time(now);
      top->clk = half % 2;
      top->eval();
      if (twin) twin->eval();
      top->poked = cycles_driven / 16 + (cycles_driven == glitch ? half % 2 : 0);
      if (cycles_driven % 3 == 0 || cycles_driven % 16 == 0) top->eval();
#if VM_TRACE
      if (dump_period != 0 && half % dump_period == 0) waveform.dump(now);
#endif
      now += cycles_driven % 100 == 99 && half % 2 == 1 ? 1005 : 5;
    }
  };
  const std::uint64_t cycles = std::stoull(Plusarg("cycles="));
  drive(cycles);
#ifdef __TINE__
  if (!Plusarg("forks=").empty()) {
    tine::fork([&] { drive(cycles); }).join();
    drive(cycles);
  }
#endif
  return Plusarg("status=").empty() ? 0 : 1;
}
