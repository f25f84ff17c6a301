// Decides which of the task's stores need marks. See abi/marked_places.h.
#pragma once

#include "abi/marked_places.h"
#include "tine/detail/children.h"
#include "toolchain/guest/private_memory.h"

namespace tine::guest {

// For the children of a fork under only(...): its places, and its reducers'. Empty if there are none.
PrivateVector<abi::MarkedPlace> NamedPlaces(const ForkOptions& options);

// When a child starts, and when a fork opens or closes. While one is open, any store may conflict with a child's.
void UpdateMarkedPlaces();

// Compiled code expects no change at a tick. This fails the task if a signal's handler has just made one that matters.
void CheckNeedsNoMoreMarksThan(const abi::MarkedPlace* before);

}  // namespace tine::guest
