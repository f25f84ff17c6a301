#include "toolchain/guest/marked_places.h"

#include "tine/tine.h"
#include "toolchain/guest/exit.h"
#include "toolchain/guest/task.h"

// NOLINTNEXTLINE(bugprone-reserved-identifier,readability-identifier-naming)
constinit const tine::abi::MarkedPlace* __tine_marked_places = nullptr;
#include "toolchain/guest/freed_places.h"

namespace tine::guest {
namespace {

// Compiled code goes through them one by one, so the last stands for any more.
constexpr std::size_t kMostPlaces = 16;

}  // namespace

PrivateVector<abi::MarkedPlace> NamedPlaces(const ForkOptions& options) {
  PrivateVector<abi::MarkedPlace> places;
  if (options.keep.all) return places;
  RangeSet named(PrivateMemory());
  const auto add = [&](detail::Bytes bytes) { named.Add({.begin = bytes.address, .end = bytes.address + bytes.size}); };
  for (const detail::Bytes place : options.keep.places) add(PlaceAtFork(place));
  for (const Reducer& reducer : options.reduce) add(PlaceAtFork(reducer.place.bytes));
  for (const Range range : named.by_address()) {
    if (places.size() < kMostPlaces) places.push_back({.first = static_cast<std::int64_t>(range.begin)});
    places.back().last = static_cast<std::int64_t>(range.end - 1);
  }
  if (!places.empty()) places.push_back({.first = abi::kMemoryLimit, .last = INT64_MAX});
  return places;
}

void UpdateMarkedPlaces() {
  if ((task.forks.made() && !task.forks->empty()) || (!task.is_root() && task.origin->keeps_heap)) {
    __tine_marked_places = &abi::kEverywhere;
  } else if (task.is_root() || task.origin->named_places.empty()) {
    __tine_marked_places = nullptr;
  } else {
    __tine_marked_places = task.origin->named_places.data();
  }
}

void CheckNeedsNoMoreMarksThan(const abi::MarkedPlace* before) {
  if (__tine_marked_places == before || __tine_marked_places == nullptr || before == &abi::kEverywhere) return;
  FailTask("the handler of a timer's signal returned with children still to be joined; join them in the handler");
}

}  // namespace tine::guest
