#include "tools/replay/changes.h"

namespace tine {
namespace {

constexpr std::size_t kLeastGapBytes = 8;

class Comparison {
 public:
  Comparison(PastMemory& before, PastMemory& after, std::size_t most) : before_(before), after_(after), most_(most) {}

  // Each range is within one block. Bytes that have been compared before are left out.
  Result<> Add(std::span<const Range> ranges) {
    for (const Range& range : ranges) {
      const BlockIndex block = range.first_block();
      if (changes_.more || !before_.CanRead(block) || !after_.CanRead(block)) continue;
      const Bytes before = TRY(before_.Read(range));
      const Bytes after = TRY(after_.Read(range));
      const auto [begin, end] = range.OffsetsIn(block);
      Bitmap& compared = compared_[block];
      const auto differs = [&](std::size_t at) { return before[at] != after[at] && !compared.Test(begin + at); };
      for (std::size_t first = 0; first < before.size() && !changes_.more; ++first) {
        if (!differs(first)) continue;
        std::size_t last = first;
        for (std::size_t at = first; at < std::min(before.size(), last + kLeastGapBytes); ++at) {
          if (differs(at)) last = at;
        }
        Note(range.begin + first, ByteView(before).subspan(first, last + 1 - first),
             ByteView(after).subspan(first, last + 1 - first));
        first = last;
      }
      compared.Set(begin, end);
    }
    return {};
  }

  Changes Finish() && { return std::move(changes_); }

 private:
  void Note(Address address, ByteView before, ByteView after) {
    if (!changes_.first.empty()) {
      // One that was cut by the end of a block goes on.
      if (Change& last = changes_.first.back(); last.address + last.before.size() == address) {
        Append(last.before, before);
        Append(last.after, after);
        changes_.more = last.before.size() > most_ * kBlockBytes;
        return;
      }
    }
    changes_.more = changes_.first.size() == most_;
    if (!changes_.more) changes_.first.emplace_back(address, after_.NameOf(address), ToBytes(before), ToBytes(after));
  }

  PastMemory& before_;
  PastMemory& after_;
  const std::size_t most_;
  std::map<BlockIndex, Bitmap> compared_;
  Changes changes_;
};

Result<std::vector<Range>> BlocksThatMayDiffer(PastMemory& first, PastMemory& second) {
  std::map<BlockIndex, Hash> prints = TRY(first.Fingerprints());
  for (const auto& [block, print] : TRY(second.Fingerprints())) {
    if (const auto [other, is_new] = prints.emplace(block, print); !is_new && other->second == print) {
      prints.erase(other);
    }
  }
  std::vector<Range> ranges;
  for (const auto& [block, print] : prints) ranges.push_back(RangeOf(block));
  return ranges;
}

}  // namespace

Result<Changes> ChangesOfStep(PastRun& past, StepNumber step, std::size_t most) {
  const auto before = TRY(PastMemory::At(past, step, PastMemory::When::kBeforeJoin));
  const auto after = TRY(PastMemory::At(past, step));
  Comparison comparison(*before, *after, most);
  TRY(comparison.Add(after->RangesOfJoin()));
  return std::move(comparison).Finish();
}

Result<Changes> ChangesBetweenRuns(PastRun& first, PastRun& second, StepNumber step, std::size_t most) {
  const auto one = TRY(PastMemory::At(first, step));
  const auto other = TRY(PastMemory::At(second, step));
  Comparison comparison(*one, *other, most);
  TRY(comparison.Add(one->RangesOfJoin()));
  TRY(comparison.Add(other->RangesOfJoin()));
  TRY(comparison.Add(TRY(BlocksThatMayDiffer(*one, *other))));
  return std::move(comparison).Finish();
}

std::optional<StepNumber> FirstDifference(std::span<const Step> first, std::span<const Step> second) {
  const auto [one, other] =
      std::ranges::mismatch(first, second, [](const Step& a, const Step& b) { return a.Fields() == b.Fields(); });
  if (one == first.end() && other == second.end()) return std::nullopt;
  return one - first.begin() + 1;
}

}  // namespace tine
