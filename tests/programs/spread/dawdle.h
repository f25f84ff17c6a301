// A tiny job ends before it leaves the node that leads it. Children that dawdle are slow enough to be shared out.
#pragma once

// Some tens of milliseconds, and few ticks.
inline void Dawdle() {
  unsigned long value = 3;
  for (int turn = 0; turn < 20'000'000; ++turn) asm volatile("imul %0, %0" : "+r"(value));
}
