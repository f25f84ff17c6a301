#include "toolchain/guest/freed_places.h"

#include <algorithm>
#include <bitset>
#include <ranges>
#include <stdexcept>

#include "toolchain/guest/exit.h"
#include "toolchain/guest/malloc.h"
#include "toolchain/guest/numbers.h"

namespace tine::guest {
namespace {

// The blocks that containers had when options named them.
struct NamedBlocks {
  static constexpr int kHashBits = 12;
  static std::size_t HashOf(Address block) { return block * 0x9e37'79b9'7f4a'7c15 >> (64 - kHashBits); }

  std::bitset<1 << kHashBits> hashes;  // So that most frees need no search.
  PrivateMap<Address, std::uint64_t> lives;
};
constinit Lazy<NamedBlocks> named_blocks;

bool WasFreed(const detail::Bytes& place) {
  if (place.life == 0) return false;
  const auto named = named_blocks->lives.find(place.address);
  return named != named_blocks->lives.end() && named->second > place.life;
}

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

detail::Bytes Now(const detail::Bytes& place) {
  return place.container == nullptr ? place : place.find_again(place.container);
}

// A place stays with its elements, and has the size of whichever container holds them now.
detail::Bytes Locate(const detail::Bytes& place, auto&& named_alike) {
  const detail::Bytes now = Now(place);
  if (now.address == place.address) return now;
  for (const detail::Bytes& other : named_alike) {
    if (other.container != nullptr && place.address != 0 && Now(other).address == place.address) return Now(other);
  }
  const auto named_them = [&](const detail::Bytes& other) {
    return other.container != nullptr && other.address == now.address;
  };
  if (place.size == 0 && std::ranges::none_of(named_alike, named_them)) return now;
  return WasFreed(place) ? detail::Bytes() : place;
}

auto PlacesLike(const Reducer& reducer, std::span<const Reducer> all) {
  return std::views::transform(all, [&reducer](const Reducer& other) {
    return other.operation == reducer.operation ? other.place.bytes : detail::Bytes();
  });
}

// Whether its container has other elements than it had. Nothing tells which are meant, unless both are named alike, as
// after a swap of two buffers.
bool IsAmbiguous(const detail::Bytes& place, auto&& named_alike) {
  const detail::Bytes now = place.find_again(place.container);
  const auto is_now = [&](const detail::Bytes& other) {
    return other.address == now.address && other.size == now.size;
  };
  const auto locate = [&](const detail::Bytes& other) { return Locate(other, named_alike); };
  return now.size != 0 && !is_now(locate(place)) && std::ranges::none_of(named_alike, is_now, locate);
}

// Whether its elements have left the named containers, and may as well be back in a pool as with another container.
bool MayBeInAPool(const detail::Bytes& place, auto&& named_alike) {
  const auto holds_them = [&](const detail::Bytes& other) {
    return other.container != nullptr && Now(other).address == place.address;
  };
  if (place.size == 0 || WasFreed(place) || std::ranges::any_of(named_alike, holds_them)) return false;
  return place.life == 0 || AllocatedBytesAt(place.address) == 0;  // The program may have its own operator new.
}

}  // namespace

detail::Bytes PlaceAtFork(const detail::Bytes& place, std::span<const detail::Bytes> all) { return Locate(place, all); }

detail::Bytes PlaceAtFork(const Reducer& reducer, std::span<const Reducer> all) {
  return Locate(reducer.place.bytes, PlacesLike(reducer, all));
}

PrivateVector<detail::Bytes> NamedContainers(const ForkOptions& options) {
  PrivateVector<detail::Bytes> containers;
  const auto note = [&](const detail::Bytes& place, auto&& named_alike) {
    if (place.container == nullptr) return;
    if (IsAmbiguous(place, named_alike) || MayBeInAPool(place, named_alike)) {
      throw std::invalid_argument(
          "tine: a container has moved its elements since only(...) or a reducer named it; make the options after it "
          "is resized, assigned or swapped");
    }
    // It may have handed its elements to another.
    const detail::Bytes now = place.find_again(place.container);
    if (now.size != 0 || place.size == 0 || now.address == place.address) containers.push_back(now);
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

void NoteFreeOfNamedBlock(Address object) {
  if (!named_blocks.made() || !named_blocks->hashes[NamedBlocks::HashOf(object)]) return;
  if (const auto named = named_blocks->lives.find(object); named != named_blocks->lives.end()) ++named->second;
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

std::uint64_t tine::detail::WatchFrees(std::uintptr_t block) noexcept {
  guest::named_blocks->hashes.set(guest::NamedBlocks::HashOf(block));
  return guest::named_blocks->lives.try_emplace(block, 1).first->second;
}
