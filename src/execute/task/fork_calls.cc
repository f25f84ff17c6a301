#include "execute/task/fork_calls.h"

#include "abi/unused_heap.h"

namespace tine {
namespace {

constexpr std::uint64_t kMostChildren = TaskId::kSecondTry - 1;
constexpr std::uint64_t kMostReducedBytes = 4ULL << 30;  // A fork fills each block of them, and cannot be interrupted.

}  // namespace

Result<ForkSpec> ReadFork(const GuestMemory& guest, const AddressMap& map, const TaskId& parent,
                          const abi::Fork& fork) {
  if (fork.count > kMostChildren || fork.first_child > kMostChildren - fork.count) {
    throw TaskFault{fmt::format("a task cannot fork more than {} children", kMostChildren)};
  }
  ForkSpec spec{
      .parent = parent,
      .first_child = static_cast<std::uint32_t>(fork.first_child),
      .count = static_cast<std::uint32_t>(fork.count),
      .argument = fork.argument,
      .keep = TRY(guest.ReadRanges(fork.keep)),
  };
  std::uint64_t reduced_bytes = 0;
  for (const abi::Reducer& given : TRY(guest.Read(fork.reducers))) {
    const Reducer reducer{given.place, given.op, given.element};
    if (!reducer.Valid() || !map.IsWritable(reducer.place, parent.depth())) {
      throw TaskFault{"a reducer's place is not writable memory"};
    }
    if ((reduced_bytes += reducer.place.size()) > kMostReducedBytes) {
      throw TaskFault{fmt::format("a fork's reducers cover more than {} GiB", kMostReducedBytes >> 30)};
    }
    if (!reducer.place.empty()) spec.reducers.push_back(reducer);
  }
  if (!PlacesOf(spec.reducers).Valid()) throw TaskFault{"the places of two reducers overlap"};
  return spec;
}

Result<RangeSet> ReadUnusedHeap(const GuestMemory& guest) {
  auto list = TRY(guest.Read<abi::UnusedHeap>(abi::kUnusedHeap));
  const auto parts = std::span(list.parts).first(std::min(list.count, abi::UnusedHeap::kMostParts));
  std::ranges::sort(parts, {}, &abi::Range::begin);
  RangeSet closed;
  for (const abi::Range& part : parts) {
    const bool is_next = closed.ranges.empty() || closed.ranges.back().end <= part.begin;
    if (is_next && abi::IsUnitsOfUnusedHeap(part)) closed.ranges.emplace_back(part);
  }
  return closed;
}

Result<ForkHints> ReadHints(const GuestMemory& guest, const TaskId& parent, const abi::ForkWithHints& given) {
  const std::string text = TRY(guest.ReadText(given.names));
  const std::vector<double> costs = TRY(guest.Read(given.costs));
  const auto name_count = static_cast<std::size_t>(std::ranges::count(text, '\0'));
  if (std::max(name_count, costs.size()) != given.fork.count) {
    throw TaskFault{"the task described other children than it forked"};
  }
  TRY(MakeRoom(given.fork.count * (sizeof(ChildHint) + sizeof(std::string))));
  std::vector<ChildHint> hints(given.fork.count);
  ForkNames names{parent.Name(), static_cast<std::uint32_t>(given.fork.first_child)};
  for (std::size_t i = 0, offset = 0; i < name_count; offset += hints[i++].name.size() + 1) {
    hints[i].name = names.names.emplace_back(&text[offset]);
  }
  for (std::size_t i = 0; i < costs.size(); ++i) hints[i].cost = costs[i];
  return ForkHints{.children = std::move(hints), .names = std::move(names)};
}

}  // namespace tine
