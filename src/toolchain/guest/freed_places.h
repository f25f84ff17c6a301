// A reducer or only(...) names addresses. If the memory there is freed before the join, as when a vector grows, the
// children's results go to a buffer that nobody reads, or the compiler drops their stores. That fails the task instead.
#pragma once

#include "tine/tine.h"
#include "toolchain/guest/task.h"

namespace tine::guest {

// From a fork until its last join. A parent's free of a place of only(...) is an ordinary write, and needs no watching.
void WatchReducedPlaces(const Fork& fork);
void UnwatchReducedPlaces(const Fork& fork);

// Before `object` is freed by a task that inherited it or has children. A child that frees its own fork's place fails
// at once. A parent fails only if it goes on to join, in CheckReducedPlacesExist.
void NoteFreeOfPlaces(Address object);
// The parent's half of that, for elements that a container is moving. No free may come of it.
void NoteLossOfOwnPlaces(Range bytes);
void CheckReducedPlacesExist(const Fork& fork);

// A place is what its container holds at the fork. If that had elements when it was named, and no container that is
// named alike has them now, nothing tells which are meant: NamedContainers then throws std::invalid_argument.
detail::Bytes PlaceAtFork(const detail::Bytes& place);

// At a fork, and as each child ends. That fails if a named container has moved meanwhile, or has another size and that
// is not kept. No free shows it of a short string, of a vector in an arena, or of one that had room to spare.
PrivateVector<detail::Bytes> NamedContainers(const ForkOptions& options);
void CheckNamedContainers();

}  // namespace tine::guest
