// The sums by which the accountant lets one user take slots from another. They go by who holds the slots just now: use
// over time lags, so a newcomer would take them all, and then lose them all.
#pragma once

#include "compute/schedule/messages.h"

namespace tine::schedule {

void Add(Holdings& sums, const std::string& user, const Holding& more);
double SlotsPerWeight(const Holdings& holdings, const std::string& user);

// As much of the wish as leaves its taker with no more for their weight than its giver, so that nothing is taken back.
// A user who has no slot gets one from a user who has several.
Transfer FairPartOf(Transfer wish, const Holdings& cluster);
void Apply(const Transfer& transfer, Holdings& holdings);

}  // namespace tine::schedule
