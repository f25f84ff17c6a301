// Drives lanes.sv for shapes.cc. It is mostly idle and sometimes busy, so the model starts and stops skipping.
#if __has_include(<tine/tine.h>)
#include <tine/tine.h>
#define FORKS 1
#endif

#include <fstream>

#include "Vlanes.h"
#include "Vlanes___024root.h"
#include "chain.h"

#ifdef FORKS
extern "C" bool __tine_skip_is_on;
#endif

class Lanes {
 public:
  u64 Run(u64 link, u64 cycles) {
    const bool is_busy = ++runs_ % 16 == 0;
    for (u64 cycle = 0; cycle < cycles; ++cycle) {
      link = Mix(link + model_.total);
      model_.data = link >> 32;
      model_.enables = is_busy ? 0xFFFF : link % 16 == 0 ? 1 << (link >> 4) % 16 : 0;
      if (link % 1001 == 0) model_.rootp->lanes__DOT__poked = link >> 20;
      for (const int level : {1, 0}) model_.clk = level, model_.eval();
#ifdef FORKS
      skipping_cycles_ += __tine_skip_is_on;
#endif
    }
    return link;
  }

  // When it skips goes by counts, so the file `race` must be the same on every run.
  void End() const {
    std::ofstream("race") << skipping_cycles_ << '\n';
#ifdef FORKS
    if (skipping_cycles_ == 0) std::puts("%Error: the model never skipped, so this test shows nothing");
#endif
  }

 private:
  Vlanes model_;
  u64 runs_ = 0, skipping_cycles_ = 0;
};

// With forks, the model passes from the parent to a child and back in each block.
void RunLanes(Chain& chain) {
  Lanes lanes;
  chain.Run([&](u64 link) {
    if (chain.way() == "forked_lanes") {
#ifdef FORKS
      tine::parallel_for(1, [&](u64) { link = lanes.Run(link, 20'000); });
#else
      link = lanes.Run(link, 20'000);
#endif
    }
    return lanes.Run(link, 80'000);
  });
  lanes.End();
}
