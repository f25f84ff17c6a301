// A reducer or only(...) names addresses. If the memory there is freed before the join, as when a vector grows, the
// children's results go to a buffer that nobody reads, or the compiler drops their stores. That fails the task instead.
#pragma once

#include "toolchain/guest/task.h"

namespace tine::guest {

// From a fork until its last join. A parent's free of a place of only(...) is an ordinary write, and needs no watching.
void WatchReducedPlaces(const Fork& fork);
void UnwatchReducedPlaces(const Fork& fork);

// Before `object` is freed by a task that inherited it or has children. A child that frees its own fork's place fails
// at once. A parent fails only if it goes on to join, in CheckReducedPlacesExist.
void NoteFreeOfPlaces(Address object);
void CheckReducedPlacesExist(const Fork& fork);

}  // namespace tine::guest
