#include "toolchain/guest/freed_places.h"

#include <algorithm>
#include <ranges>
#include <stdexcept>

#include "toolchain/guest/exit.h"
#include "toolchain/guest/malloc.h"
#include "toolchain/guest/numbers.h"

namespace tine::guest {
namespace {

[[noreturn]] void FailFreedPlace(const char* kind, Address place) {
  FailTask(PrivateString(kind) + " place at 0x" + NumberText(place, 16) +
           " was freed before the join: give a container its full size before the fork, and do not assign to it");
}

void CheckNotNamedByParent(Range freed) {
  const Fork& origin = *task.origin;
  const auto reduced = std::ranges::lower_bound(origin.reduced_places, freed.begin);
  if (reduced != origin.reduced_places.end() && freed.Contains(*reduced)) FailFreedPlace("a reducer's", *reduced);
  if (origin.keeps_heap) return;
  const auto kept = std::ranges::upper_bound(origin.keep, freed.begin, {}, &Range::end);
  if (kept != origin.keep.end() && kept->begin < freed.end) FailFreedPlace("only(...)'s", kept->begin);
}

bool IsLost(const detail::Bytes& place) {
  const detail::Bytes now = place.find_again(place.container);
  if (now.size != place.size && !task.origin->keeps_heap) return true;
  return now.size != 0 && place.size != 0 && now.address != place.address;
}

auto PlacesLike(const Reducer& reducer, std::span<const Reducer> all) {
  return std::views::transform(all, [&reducer](const Reducer& other) {
    return other.operation == reducer.operation ? other.place.bytes : detail::Bytes();
  });
}

}  // namespace

detail::Bytes PlaceAtFork(const detail::Bytes& place) {
  return place.container == nullptr ? place : place.find_again(place.container);
}

PrivateVector<detail::Bytes> NamedContainers(const ForkOptions& options) {
  PrivateVector<detail::Bytes> containers;
  const auto note = [&](const detail::Bytes& place, auto&& named_alike) {
    if (place.container == nullptr) return;
    const auto holds_them = [&](const detail::Bytes& other) {
      return other.container != nullptr && PlaceAtFork(other).address == place.address;
    };
    if (place.size != 0 && !holds_them(place) && std::ranges::none_of(named_alike, holds_them)) {
      throw std::invalid_argument(
          "tine: a container has moved its elements since only(...) or a reducer named it; make the options after it "
          "is resized, assigned, swapped or moved from");
    }
    containers.push_back(PlaceAtFork(place));
  };
  for (const detail::Bytes& place : options.keep.places) note(place, options.keep.places);
  for (const Reducer& reducer : options.reduce) note(reducer.place.bytes, PlacesLike(reducer, options.reduce));
  return containers;
}

void CheckNamedContainers() {
  const auto lost = std::ranges::find_if(task.origin->containers, IsLost);
  if (lost == task.origin->containers.end()) return;
  FailTask("the container of the place at 0x" + NumberText(lost->address, 16) +
           (lost->find_again(lost->container).size < lost->size
                ? " shrank before the join, which keeps its elements and not its size: name an array and a length"
                : " grew or moved before the join: give it its full size before the fork, and do not assign to it"));
}

void WatchReducedPlaces(const Fork& fork) {
  for (const Address place : fork.reduced_places) task.reduced_places->emplace(place, fork.first_child);
}

void UnwatchReducedPlaces(const Fork& fork) {
  for (const Address place : fork.reduced_places) task.reduced_places->erase({place, fork.first_child});
}

void NoteFreeOfPlaces(Address object) {
  const bool has_parents = !task.is_root() && (!task.origin->reduced_places.empty() || !task.origin->keeps_heap);
  const bool has_own = task.reduced_places.made() && !task.reduced_places->empty();
  if (!has_parents && !has_own) return;  // Without reading the object's header, which may be on another node.
  const Range freed = {object, object + AllocatedBytesAt(object)};
  if (has_parents) CheckNotNamedByParent(freed);
  NoteLossOfOwnPlaces(freed);
}

void NoteLossOfOwnPlaces(Range bytes) {
  if (!task.reduced_places.made()) return;
  auto& watched = *task.reduced_places;
  for (auto at = watched.lower_bound({bytes.begin, 0}); at != watched.end() && bytes.Contains(at->first); ++at) {
    task.forks->at(at->second).freed_place = at->first;
  }
}

void CheckReducedPlacesExist(const Fork& fork) {
  if (fork.freed_place != 0) FailFreedPlace("a reducer's", fork.freed_place);
}

}  // namespace tine::guest
