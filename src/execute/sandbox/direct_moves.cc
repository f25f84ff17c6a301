#include "execute/sandbox/direct_moves.h"

#include <algorithm>
#include <optional>

namespace tine {
namespace {

using monitor::Change;
using enum Change::Kind;

constexpr std::size_t kMostLookedBack = 24;

abi::Range OffsetsOf(const Change& change) { return {change.offset, change.offset + change.range.size()}; }
bool Overlap(abi::Range a, abi::Range b) { return std::max(a.begin, b.begin) < std::min(a.end, b.end); }

// The addresses that it changes besides its range.
abi::Range OtherEndOf(const Change& change) {
  if (change.kind != kPark && change.kind != kUnpark && change.kind != kMove) return {};
  const abi::Address begin = change.kind == kMove ? change.source : monitor::kParking + change.offset;
  return {begin, begin + change.range.size()};
}

Change PartOf(const Change& change, abi::Range offsets) {
  const abi::Address begin = change.range.begin + (offsets.begin - change.offset);
  return {change.kind, {begin, begin + offsets.size()}, offsets.begin};
}

// The change that parked some of what this one unparks, if it could as well come just before it.
std::optional<std::size_t> FindParking(const std::vector<Change>& changes, std::size_t unpark) {
  for (std::size_t at = unpark; at > 0 && unpark - at < kMostLookedBack;) {
    const Change& earlier = changes[--at];
    if (earlier.kind >= kCopyToTray) break;  // These touch more than their ranges.
    if (!Overlap(OtherEndOf(earlier), OtherEndOf(changes[unpark]))) continue;
    const auto is_in_the_way = [&](const Change& between) { return Interfere(earlier, between); };
    if (earlier.kind == kPark && !Overlap(earlier.range, changes[unpark].range) &&
        std::none_of(&earlier + 1, &changes[unpark], is_in_the_way)) {
      return at;
    }
    break;
  }
  return std::nullopt;
}

// Leaves what is below and above those offsets, with `middle` between. Returns how many changes that makes.
std::size_t CutOut(std::vector<Change>& changes, std::size_t at, abi::Range offsets, const Change& middle = {}) {
  const Change whole = changes[at];
  auto next = changes.erase(changes.begin() + static_cast<std::ptrdiff_t>(at));
  std::size_t count = 0;
  for (const Change& part :
       {PartOf(whole, {whole.offset, offsets.begin}), middle, PartOf(whole, {offsets.end, OffsetsOf(whole).end})}) {
    if (part.range.empty()) continue;
    next = changes.insert(next, part) + 1;
    ++count;
  }
  return count;
}

}  // namespace

bool Interfere(const Change& a, const Change& b) {
  return Overlap(a.range, b.range) || Overlap(OtherEndOf(a), OtherEndOf(b)) || Overlap(a.range, OtherEndOf(b)) ||
         Overlap(OtherEndOf(a), b.range);
}

void MoveDirectly(std::vector<Change>& changes) {
  if (changes.size() > monitor::kMaxChanges) return;  // A fill makes few, and each cut shifts all that follow it.
  for (std::size_t at = 0; at < changes.size();) {
    const std::optional<std::size_t> park = changes[at].kind == kUnpark ? FindParking(changes, at) : std::nullopt;
    if (!park) {
      ++at;
      continue;
    }
    const abi::Range leaving = OffsetsOf(changes[*park]);
    const abi::Range coming = OffsetsOf(changes[at]);
    const abi::Range both = {std::max(leaving.begin, coming.begin), std::min(leaving.end, coming.end)};
    const Change move = {kMove, PartOf(changes[at], both).range, both.begin, PartOf(changes[*park], both).range.begin};
    CutOut(changes, at, both, move);
    at = at - 1 + CutOut(changes, *park, both);
  }
}

}  // namespace tine
