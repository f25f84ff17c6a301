// Chooses which chunks may sleep. That affects only the speed, and depends only on counts, so a replay chooses alike.
#pragma once

#include "toolchain/guest/skip/tables.h"

namespace tine::guest::skip {

// For a trial, which counts how often each has to run.
Sleepers AllThatCanSleep(const Wiring& wiring);

struct Choice {
  Sleepers sleepers;
  bool pays;  // If not, it is faster to run everything and compare nothing.
};
// After such a trial: those whose sleep saves more than the comparing that it needs.
Choice ChooseSleepers(const Wiring& wiring);

}  // namespace tine::guest::skip
