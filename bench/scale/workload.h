// How the scale benchmarks talk to rig.py.
#pragma once

#include <tine/tine.h>

#include <algorithm>
#include <chrono>

#include "noise.h"

inline void Require(bool condition) {
  if (!condition) throw std::runtime_error("wrong answer");
}

inline double Seconds(std::chrono::system_clock::duration duration) {
  return std::chrono::duration<double>(duration).count();
}

// Times `work`, tells the driver, and waits for its go-ahead, so that it can read the nodes' counters between phases.
void Phase(const char* name, auto work) {
  const auto start = tine::io::now();
  work();
  std::printf("phase %s %.6f\n", name, Seconds(tine::io::now() - start));
  std::fflush(stdout);
  std::getchar();
}
