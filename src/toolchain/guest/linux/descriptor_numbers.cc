#include "toolchain/guest/linux/descriptor_numbers.h"

#include <algorithm>
#include <array>

#include "toolchain/guest/exit.h"
#include "toolchain/guest/task.h"

namespace tine::guest {
namespace {

// Programs put descriptors in an fd_set, so each of the first few depths starts with some that fit in one.
constexpr Range kChildrensLowNumbers = {512, 1024};
constexpr std::uint64_t kLowNumbersOfADepth = 32;
constexpr std::uint64_t kHighNumbersOfADepth = kChildsDescriptor / abi::kMaxDepth;

constinit Lazy<PrivateRangeSet> left_by_children;

std::array<Range, 2> OwnNumbers() {
  if (task.is_root()) return {Range{0, kChildrensLowNumbers.begin}, {kChildrensLowNumbers.end, kHighNumbersOfADepth}};
  const std::uint64_t low = kChildrensLowNumbers.begin + (task.depth - 1) * kLowNumbersOfADepth;
  const std::uint64_t high = task.depth * kHighNumbersOfADepth;
  return {Range{low, std::min(low + kLowNumbersOfADepth, kChildrensLowNumbers.end)},
          {high, high + kHighNumbersOfADepth}};
}

// Empty unless a child left `number` open.
Range LeftAround(std::uint64_t number) {
  if (!left_by_children.made()) return {};
  const auto range = left_by_children->by_address().upper_bound({number, number});
  return range != left_by_children->by_address().end() && range->Contains(number) ? *range : Range{};
}

}  // namespace

int NextOwnNumber(int least) {
  for (const Range numbers : OwnNumbers()) {
    std::uint64_t number = std::max<std::uint64_t>(least, numbers.begin);
    number = std::max(number, LeftAround(number).end);
    if (number < numbers.end) return static_cast<int>(number);
  }
  FailTask("earlier tasks left millions of files open, and there are no more descriptors: close each in its task");
}

bool IsOwnNumber(int descriptor) {
  return std::ranges::any_of(OwnNumbers(), [&](Range numbers) { return numbers.Contains(descriptor); });
}

bool IsChildsDescriptor(int descriptor) { return descriptor == kChildsDescriptor || !LeftAround(descriptor).empty(); }

void NoteChildsDescriptors(Range numbers) { left_by_children->Add(numbers); }

}  // namespace tine::guest
