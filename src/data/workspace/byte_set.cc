#include "data/workspace/byte_set.h"

namespace tine {
namespace {

constexpr std::size_t kMostStripes = 32;
constexpr std::size_t kMostListedRuns = 512;  // A quarter of a bitmap's size.

bool RunHits(const Stripe& run, const Stripe& stripe) {
  const std::uint32_t next = stripe.FirstRunAfter(run.begin);
  return next < stripe.runs && stripe.RunAt(next).begin < run.end();
}

bool Overlap(const Stripe& a, const Stripe& b) {
  if (a.end() <= b.begin || b.end() <= a.begin) return false;
  // If two runs meet, so do the two before them, until one is a first.
  if (a.stride == b.stride) return RunHits(a.RunAt(0), b) || RunHits(b.RunAt(0), a);
  if (a.runs > b.runs) return Overlap(b, a);
  for (std::uint32_t run = 0; run < a.runs; ++run) {
    if (RunHits(a.RunAt(run), b)) return true;
  }
  return false;
}

bool Covers(const Stripe& outer, const Stripe& inner) {
  if (inner.begin < outer.begin || outer.end() < inner.end()) return false;
  if (outer.runs == 1) return true;
  return (inner.runs == 1 || inner.stride == outer.stride) &&
         (inner.begin - outer.begin) % outer.stride + inner.length <= outer.length;
}

// The union, if `second` lies just beside or just below `first`.
std::optional<Stripe> Joined(Stripe first, const Stripe& second) {
  if (first.stride != second.stride) return std::nullopt;
  if (first.runs == second.runs && second.begin == first.begin + first.length) {
    first.length += second.length;
    return first.length >= first.stride ? Stripe{first.begin, first.end() - first.begin} : first;
  }
  if (first.runs == 1 || first.length != second.length || second.begin != first.RunAt(first.runs).begin) {
    return std::nullopt;
  }
  first.runs += second.runs;
  return first;
}

// Whether `test(position, begin, end)` holds for any run's share of any block.
bool AnyPiece(const Stripe& stripe, auto test) {
  for (std::uint32_t run = 0; run < stripe.runs; ++run) {
    for (std::uint32_t at = stripe.RunAt(run).begin, end = at + stripe.length; at < end;) {
      const std::uint32_t start = at / kBlockBytes * kBlockBytes;
      const std::uint32_t stop = std::min<std::uint32_t>(end, start + kBlockBytes);
      if (test(start / kBlockBytes, at - start, stop - start)) return true;
      at = stop;
    }
  }
  return false;
}

}  // namespace

void SectionSet::Runs::Add(std::uint32_t begin, std::uint32_t end) {
  if (bitmap_) return bitmap_->Set(begin, end);
  const auto first = std::ranges::partition_point(list_, [&](Run run) { return run.last + 1U < begin; });
  auto after = first;
  for (; after != list_.end() && after->first <= end; ++after) {
    begin = std::min<std::uint32_t>(begin, after->first);
    end = std::max(end, after->last + 1U);
  }
  list_.insert(list_.erase(first, after), {static_cast<std::uint16_t>(begin), static_cast<std::uint16_t>(end - 1)});
  if (list_.size() >= kMostListedRuns) Add(Mask());
}

bool SectionSet::Runs::Overlaps(std::uint32_t begin, std::uint32_t end) const {
  if (bitmap_) return bitmap_->Find(true, begin, end) < end;
  const auto next = std::ranges::partition_point(list_, [&](Run run) { return run.last < begin; });
  return next != list_.end() && next->first < end;
}

bool SectionSet::Runs::Contains(std::uint32_t begin, std::uint32_t end) const {
  if (bitmap_) return bitmap_->Find(false, begin, end) == end;
  const auto next = std::ranges::partition_point(list_, [&](Run run) { return run.last < begin; });
  return next != list_.end() && next->first <= begin && end <= next->last + 1U;
}

void SectionSet::Runs::Add(const Mask& mask) {
  if (!bitmap_) bitmap_ = std::make_unique<Bitmap>(ToBitmap());
  list_ = std::vector<Run>();
  mask.AddTo(*bitmap_);
}

Bitmap SectionSet::Runs::ToBitmap() const {
  if (bitmap_) return *bitmap_;
  Bitmap bitmap;
  for (const Run run : list_) bitmap.Set(run.first, run.last + 1U);
  return bitmap;
}

void SectionSet::Add(const Stripe& stripe) {
  if (blocks_) return AddRuns(stripe);
  for (Stripe& other : stripes_) {
    const auto joined = other.begin < stripe.begin ? Joined(other, stripe) : Joined(stripe, other);
    if (!joined) continue;
    other = stripes_.back();
    stripes_.pop_back();
    return Add(*joined);
  }
  stripes_.push_back(stripe);
  if (stripes_.size() > kMostStripes) Expand();
}

void SectionSet::Expand() {
  if (blocks_) return;
  blocks_ = std::make_unique<std::array<Runs, kSectionBlocks>>();
  for (const Stripe& each : std::exchange(stripes_, std::vector<Stripe>())) AddRuns(each);
}

void SectionSet::AddRuns(const Stripe& stripe) {
  AnyPiece(stripe, [&](std::uint32_t position, std::uint32_t begin, std::uint32_t end) {
    return (*blocks_)[position].Add(begin, end), false;
  });
}

bool SectionSet::Overlaps(const Stripe& stripe) const {
  if (!blocks_) return std::ranges::any_of(stripes_, [&](const Stripe& other) { return Overlap(stripe, other); });
  return AnyPiece(stripe, [&](std::uint32_t position, std::uint32_t begin, std::uint32_t end) {
    return (*blocks_)[position].Overlaps(begin, end);
  });
}

bool SectionSet::PlainlyContains(const Stripe& stripe) const {
  if (!blocks_) return std::ranges::any_of(stripes_, [&](const Stripe& other) { return Covers(other, stripe); });
  return !AnyPiece(stripe, [&](std::uint32_t position, std::uint32_t begin, std::uint32_t end) {
    return !(*blocks_)[position].Contains(begin, end);
  });
}

void SectionSet::Add(const PatchPart& part) {
  part.ForEach([&](const Stripe& stripe) { Add(stripe); },
               [&](std::uint32_t position, const Mask& mask) {
                 Expand();
                 (*blocks_)[position].Add(mask);
               });
}

bool SectionSet::Overlaps(const PatchPart& part) const {
  bool overlaps = false;
  part.ForEach([&](const Stripe& stripe) { overlaps |= Overlaps(stripe); },
               [&](std::uint32_t position, const Mask& mask) { overlaps |= Overlaps(position, mask); });
  return overlaps;
}

bool SectionSet::Overlaps(std::uint32_t position, const Mask& mask) const {
  if (mask.is_bitmap()) return blocks_ ? (*blocks_)[position].Overlaps(mask) : mask.Overlaps(In(position));
  bool overlaps = false;
  ForEachStripeOf(position, mask, [&](const Stripe& stripe) { overlaps |= Overlaps(stripe); });
  return overlaps;
}

Bitmap SectionSet::In(std::uint32_t position) const {
  if (blocks_) return (*blocks_)[position].ToBitmap();
  Bitmap bitmap;
  for (const Stripe& stripe : stripes_) stripe.AddTo(position, bitmap);
  return bitmap;
}

SectionIndex ByteSet::NextSection(SectionIndex section) const {
  const auto next = in_order_.lower_bound(section);
  return next == in_order_.end() ? kNoSection : *next;
}

void ByteSet::Add(const PatchPart& part) {
  const auto [at, is_new] = sections_.try_emplace(part.section);
  if (is_new) in_order_.insert(part.section);
  at->second.Add(part);
}

bool ByteSet::Overlaps(const PatchPart& part) const {
  const SectionSet* set = Find(part.section);
  return set != nullptr && set->Overlaps(part);
}

bool ByteSet::Overlaps(BlockIndex block, const Mask& mask) const {
  const SectionSet* set = Find(SectionOf(block));
  return set != nullptr && set->Overlaps(PositionOf(block), mask);
}

bool ByteSet::PlainlyContains(const PatchPart& part) const {
  const SectionSet* set = Find(part.section);
  bool contains = set != nullptr;
  part.ForEachStripe([&](const Stripe& stripe) { contains = contains && set->PlainlyContains(stripe); });
  return contains;
}

const SectionSet* ByteSet::Find(SectionIndex section) const {
  const auto found = sections_.find(section);
  return found != sections_.end() ? &found->second : nullptr;
}

}  // namespace tine
