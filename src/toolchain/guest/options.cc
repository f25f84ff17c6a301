#include "toolchain/guest/options.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "toolchain/guest/borrowed_objects.h"
#include "toolchain/guest/freed_places.h"
#include "toolchain/guest/image.h"
#include "toolchain/guest/library_objects.h"
#include "toolchain/guest/locales.h"
#include "toolchain/guest/streams.h"
#include "toolchain/guest/task.h"

namespace tine::guest {
namespace {

Range RangeOf(detail::Bytes bytes) { return {bytes.address, bytes.address + bytes.size}; }

abi::Element ElementOf(const detail::Numbers& numbers) {
  if (numbers.is_floating) return numbers.width_bytes == sizeof(float) ? abi::Element::kF32 : abi::Element::kF64;
  const abi::Element narrowest = numbers.is_signed ? abi::Element::kI8 : abi::Element::kU8;
  return static_cast<abi::Element>(std::to_underlying(narrowest) + std::countr_zero(numbers.width_bytes));
}

abi::ReduceOp OpOf(const Reducer& reducer) {
  using enum abi::ReduceOp;
  if (reducer.place.is_bool && reducer.operation == detail::Operation::kSum) return kOr;  // As `+=` does.
  return std::array{kSum, kMin, kMax, kOr, kAnd, kXor}[std::to_underlying(reducer.operation)];
}

}  // namespace

Ranges ChooseWhatIsKept(const ForkOptions& options, Fork& fork) {
  const Keep& keep = options.keep;
  for (const detail::Bytes& place : keep.places) fork.claims.Exempt(RangeOf(PlaceAtFork(place)));
  for (const Reducer& reducer : options.reduce) fork.claims.Exempt(RangeOf(PlaceAtFork(reducer.place.bytes)));
  RangeSet kept(PrivateMemory());
  if (keep.all) {
    kept.Add(abi::kImage);
    kept.Add({abi::StackAt(0, abi::kMostStackBytes).begin, abi::StackAt(DepthInRun()).end});
    kept.Add(kProgramHeap);
    kept.Add(ProgramThreadLocals());
    kept.Add(ThreadSpecificValues());
    kept.Add(ProgramBreakArea());
    kept.Add(kThreadKeys);
  }
  for (const detail::Bytes& place : keep.places) kept.Add(RangeOf(PlaceAtFork(place)));
  kept.Remove(LibraryData());
  if (fork.body.destroy == nullptr) kept.Remove(fork.closure());
  RemoveStreams(kept);
  if (keep.all || !keep.places.empty()) fork.read_positions = ReadPositions();
  RemoveLocales(kept, fork.claims);
  fork.random_array = RemoveRandomArray(kept, fork.claims);
  library_objects.RemoveFrom(kept);
  fork.keep = kept.ToVector();
  fork.moment = NextMoment();
  return fork.claims.Close(kept);
}

Hints AskForHints(std::size_t count, const ForkOptions& options) {
  Hints hints;
  for (std::size_t i = 0; options.name && i < count; ++i) {
    const std::string name = options.name(i);
    if (name.size() > abi::ForkWithHints::kMostNameBytes || name.contains('\0')) {
      throw std::invalid_argument("tine: a child's name has more than 255 bytes, or a NUL");
    }
    hints.names.insert(hints.names.end(), name.c_str(), name.c_str() + name.size() + 1);
  }
  for (std::size_t i = 0; options.cost && i < count; ++i) hints.costs.push_back(options.cost(i));
  return hints;
}

Ranges BoolsThatStartTrue(const std::vector<Reducer>& reducers) {
  Ranges places(PrivateMemory());
  for (const Reducer& reducer : reducers) {
    const auto& [operation, place] = reducer;
    const bool identity = operation == detail::Operation::kAnd || operation == detail::Operation::kMin;
    if (place.is_bool && identity) places.push_back(RangeOf(PlaceAtFork(reducer.place.bytes)));
  }
  return places;
}

PrivateVector<abi::Reducer> CheckedReducers(const std::vector<Reducer>& reducers) {
  PrivateVector<abi::Reducer> checked;
  for (const Reducer& reducer : reducers) {
    const detail::Numbers& place = reducer.place;
    const Range range = RangeOf(PlaceAtFork(reducer.place.bytes));
    if (range.empty()) continue;
    if (range.begin % place.width_bytes != 0) {
      throw std::invalid_argument("tine: a reducer's place is not aligned to its elements");
    }
    checked.push_back({range, OpOf(reducer), ElementOf(place)});
  }
  std::ranges::sort(checked, {}, [](const abi::Reducer& reducer) { return reducer.place.begin; });
  const auto overlap = [](const abi::Reducer& a, const abi::Reducer& b) { return a.place.end > b.place.begin; };
  if (std::ranges::adjacent_find(checked, overlap) != checked.end()) {
    throw std::invalid_argument("tine: the places of two reducers overlap");
  }
  return checked;
}

}  // namespace tine::guest
