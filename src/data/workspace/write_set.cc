#include "data/workspace/write_set.h"

#include <algorithm>

#include "data/workspace/patch_writer.h"

namespace tine {
namespace {

// Every contribution is read, so leaving one behind only costs a round trip.
constexpr std::size_t kMostInlineContributionBytes = 16 << 10;
// A few edits are patched into the parent's window where it stands. A patch makes it map those blocks afresh.
constexpr std::size_t kFewestPatchedBlocks = 16;

void AddLines(PatchWriter& writer, BlockIndex block, std::span<const WrittenLine> lines) {
  for (const WrittenLine& line : lines) {
    for (std::uint64_t rest = line.stored | line.changed; rest != 0;) {
      const int begin = std::countr_zero(rest);
      writer.Add(StartOf(block) + line.offset + begin,
                 ByteView(line.bytes).subspan(begin, std::countr_one(rest >> begin)));
      rest &= rest + (1ULL << begin);
    }
  }
}

void AddAll(const std::vector<Mask>& masks, Bitmap& bitmap) {
  for (const Mask& mask : masks) mask.AddTo(bitmap);
}

void AddToUnion(std::vector<Mask>& masks, const Mask& mask) {
  constexpr std::size_t kMostMasks = 32;
  if (!mask.empty()) masks.push_back(mask);
  if (masks.size() < kMostMasks) return;
  Bitmap all;
  AddAll(masks, all);
  masks = {Mask(all)};
}

}  // namespace

WriteSet::WriteSet(const Workspace& workspace, Ref start, const RangeSet& keep, std::span<const Reducer> reducers,
                   std::uint32_t siblings, std::uint64_t rules_version)
    : workspace_(workspace),
      start_(workspace.At(std::move(start))),
      keep_(keep.Without(PlacesOf(reducers))),
      siblings_(siblings),
      parent_has_a_parent_(workspace.blobs().task().depth() > 1),
      is_canonical_(rules_version >= 15) {
  for (const Reducer& reducer : reducers) {
    (reducer.is_floating() ? floating_ : integer_).ranges.push_back(reducer.place);
  }
}

void WriteSet::Add(BlockIndex block, const Mask& stored, const Mask& changed, const Edit* edit) {
  if (!Wanted(block)) return;
  const auto [at, first] = written_.try_emplace(block);
  Written& written = at->second;
  AddToUnion(written.stored, stored);
  AddToUnion(written.changed, changed);
  written.only_edit = first && edit != nullptr ? std::optional(*edit) : std::nullopt;
}

void WriteSet::Merged(const Edit& edit, std::span<const NetChange> net_changes) {
  merged_size_.Add(edit.block, edit.mask.count());
  const auto net = std::ranges::lower_bound(net_changes, edit.block, {}, &NetChange::block);
  if (net == net_changes.end() || net->block != edit.block) {
    // It hides all that came before. So each level of a divide and conquer passes its leaves' blocks on unread.
    if (edit.mask.full()) written_.erase(edit.block);
    return Add(edit.block, edit.mask, {}, &edit);
  }
  if (net->mask == edit.mask) return Add(edit.block, {}, edit.mask, &edit);
  Add(edit.block, Mask(edit.mask.ToBitmap() -= net->mask.ToBitmap()), net->mask, &edit);
}

void WriteSet::Merged(const Patch& patch) {
  patch.ForEachPart([&](const PatchPart& part) {
    std::uint64_t size_bytes = part.bytes;
    for (const std::uint32_t position : PositionsIn{part.blocks}) {
      merged_size_.Add(BlockAt(part.section, position), std::exchange(size_bytes, 0));
    }
  });
  held_.Add(patch);
}

void WriteSet::Reduced(const RangeSet& places) {
  places.ForEachBlock([&](BlockIndex block, const Mask& mask) { Add(block, mask, {}, nullptr); });
}

bool WriteSet::HasStored(Range range) const {
  if (range.empty() || range.end > abi::kMemoryLimit) return false;
  range.end = std::min(range.end, RangeOf(BlockOf(range.begin)).end + kBlockBytes);
  bool found = false;
  RangeSet{{range}}.ForEachBlock([&](BlockIndex block, const Mask& wanted) {
    Bitmap stored = held_.Touches(block) ? held_.In(block) : Bitmap();
    if (const auto written = written_.find(block); written != written_.end()) AddAll(written->second.stored, stored);
    found |= wanted.Overlaps(stored);
  });
  return found;
}

Result<bool> WriteSet::HasWritten(const RangeSet& ranges) const {
  if (!held_.empty()) return true;
  for (const auto& [block, written] : written_) {
    if (!ranges.Touches(block)) continue;
    Bitmap stored, changed;
    AddAll(written.stored, stored);
    AddAll(written.changed, changed);
    const Bitmap wanted = ranges.In(block);
    if (!(stored &= wanted).empty()) return true;
    if ((changed &= wanted).empty()) continue;
    // Whether a change that was undone is listed depends on when the block left the window.
    Block start, now;
    TRY(start_.Read(block, start));
    TRY(workspace_.Read(block, now));
    if (!(changed &= Bitmap::OfDifferences(start.data(), now.data())).empty()) return true;
  }
  return false;
}

void WriteSet::Drop(const RangeSet& ranges) {
  keep_ = keep_.Without(ranges);
  MakesAllItself() ? held_.LetGoOfAll() : held_.LetGoUnlessWithin(keep_);
  if (!floating_.ranges.empty() || !integer_.ranges.empty()) wanted_ = keep_.With(floating_).With(integer_);
}

Result<> WriteSet::FinishEvicted(const OwnWrite& write) {
  const BlockIndex block = write.edit.block;
  if (!is_canonical_ || !Wanted(block)) return {};
  if (wanted().Contains(RangeOf(block))) {
    delta_.last_writes.Add(write.digest);
    return {};
  }
  Block contents;
  TRY(workspace_.Read(block, contents));
  Bitmap written = write.stored.ToBitmap();
  write.changed.AddTo(written);
  delta_.last_writes.Add(DigestOfWrites(block, written &= wanted().In(block), contents));
  return {};
}

Result<> WriteSet::Zeroed(BlockIndex block) {
  if (held_.Touches(block)) held_.LetGo(SectionOf(block));
  written_.erase(block);
  if (Wanted(block) && TRY(start_.LeafOf(block)) != Leaf()) Add(block, {}, Mask::Full(), nullptr);
  return {};
}

Result<> WriteSet::FinishBlock(BlockIndex block, const BlockChanges& changes, const Block& contents) {
  // There are no more of these than the task's window holds, so they can wait for their patches in memory.
  TRY(MakeEdits(block, changes, contents, PatchWriter::kMostBytesOfBlock));
  if (!is_canonical_ || !Wanted(block)) return {};
  const Edit* made = nullptr;
  for (const auto* edits : {&delta_.contributions.floating, &delta_.contributions.integer, &delta_.edits}) {
    if (!edits->empty() && edits->back().block == block) made = &edits->back();
  }
  delta_.last_writes.Add(DigestOfWrites(block, wanted().In(block) &= changes.All(), contents, made));
  return {};
}

Result<> WriteSet::FinishLines(BlockIndex block, std::span<const WrittenLine> lines) {
  std::size_t bytes = 0;
  bool has_net_changes = false;
  for (const WrittenLine& line : lines) {
    bytes += std::popcount(line.stored | line.changed);
    has_net_changes |= parent_has_a_parent_ && line.changed != 0;
  }
  if (bytes == 0) return {};
  if (is_canonical_) delta_.last_writes.Add(DigestOfWrites(block, lines, &wanted(), ZeroBlock()));
  if (bytes > PatchWriter::kMostListedBytes || has_net_changes || !keep_.Contains(RangeOf(block))) {
    return MakeEdits(block, lines);
  }
  lined_blocks_.push_back({block, lines_.size(), lines.size()});
  lines_.insert(lines_.end(), lines.begin(), lines.end());
  return {};
}

Result<> WriteSet::MakeEdits(BlockIndex block, std::span<const WrittenLine> lines) {
  if (!Wanted(block)) return {};
  BlockChanges changes;
  Block contents;  // Nothing outside the lines is read.
  Expand(lines, changes, contents);
  return MakeEdits(block, changes, contents, PatchWriter::kMostBytesOfBlock);
}

Result<> WriteSet::MakeEdits(BlockIndex block, const BlockChanges& changes, const Block& contents,
                             std::size_t most_held_bytes) {
  if (!Wanted(block)) return {};
  Bitmap all = changes.stored;
  Bitmap changed = changes.changed;
  if (!IsFresh(block)) {
    if (const auto earlier = written_.extract(block)) {
      AddAll(earlier.mapped().stored, all);
      AddAll(earlier.mapped().changed, changed);
    }
    // A patch would bring these back with other values, so they count even if they end as they began.
    if (held_.Touches(block)) all |= held_.In(block) &= changed;
    if (!(changed -= all).empty()) {
      Block start;
      TRY(start_.Read(block, start));
      changed &= Bitmap::OfDifferences(start.data(), contents.data());
    }
  }
  if (parent_has_a_parent_ && !changed.empty()) {
    Mask net((keep_.In(block) &= changed) -= all);
    if (!net.empty()) delta_.net_changes.push_back({block, std::move(net)});
  }
  all |= changed;

  const auto add = [&](const RangeSet& places, std::vector<Edit>& edits, std::size_t most_inline_bytes) -> Result<> {
    if (!places.Touches(block)) return {};
    Mask mask(places.In(block) &= all);
    if (mask.empty()) return {};
    edits.push_back(TRY(Edit::Of(block, std::move(mask), contents, workspace_.blobs(), most_inline_bytes)));
    return {};
  };
  TRY(add(keep_, delta_.edits, most_held_bytes));
  TRY(add(floating_, delta_.contributions.floating, kMostInlineContributionBytes));
  return add(integer_, delta_.contributions.integer, kMostInlineContributionBytes);
}

bool WriteSet::PassOn(const Written& written) {
  const Edit& edit = *written.only_edit;
  const Ref* ref = edit.bytes.ref();
  // Any other is just what MakeEdits would make.
  const bool may_differ =
      ref != nullptr ? ref->origin != workspace_.blobs().task() : Edit::CarriesWholeBlock(edit.mask.count());
  if (may_differ && MakesAllItself() && !merged_size_.is_nothing()) return false;
  if (!keep_.Contains(RangeOf(edit.block)) && !edit.mask.IsWithin(keep_.In(edit.block))) return false;
  if (held_.Touches(edit.block) && edit.mask.Overlaps(held_.In(edit.block))) return false;
  delta_.edits.push_back(edit);
  if (parent_has_a_parent_ && !written.changed.empty()) {
    delta_.net_changes.push_back({edit.block, written.changed.front()});
  }
  return true;
}

bool WriteSet::CanBePatched(const Edit& edit) const {
  const bool is_here = edit.bytes.ref() == nullptr || edit.bytes.ref()->origin == workspace_.blobs().task();
  return is_here && edit.mask.count() <= PatchWriter::kMostBytesOfBlock && !held_.Touches(edit.block) &&
         !std::ranges::binary_search(delta_.net_changes, edit.block, {}, &NetChange::block);
}

Result<> WriteSet::MakePatches() {
  std::vector<Edit>& edits = delta_.edits;
  const auto light = std::ranges::partition(edits, [&](const Edit& edit) { return !CanBePatched(edit); });
  if (light.size() + lined_blocks_.size() < kFewestPatchedBlocks) {
    for (const Lines& lines : lined_blocks_) TRY(MakeEdits(lines.block, LinesOf(lines)));
    return {};
  }
  std::ranges::sort(light, {}, &Edit::block);
  std::ranges::sort(lined_blocks_, {}, &Lines::block);
  // A parent that has a parent needs the stripes to hand them on.
  PatchWriter writer(/*may_close=*/!parent_has_a_parent_ && siblings_ > 1);
  auto edit = light.begin();
  TaskBlobs& blobs = workspace_.blobs();
  const auto add_edits_before = [&](BlockIndex end) -> Result<> {
    for (; edit != light.end() && edit->block < end; ++edit) {
      writer.Add(edit->block, edit->mask, TRY(edit->bytes.Read(blobs)).bytes());
      edit->bytes = {};
      TRY(writer.Spill(blobs));
    }
    return {};
  };
  for (const Lines& lines : lined_blocks_) {
    TRY(add_edits_before(lines.block));
    AddLines(writer, lines.block, LinesOf(lines));
    TRY(writer.Spill(blobs));
  }
  TRY(add_edits_before(BlockOf(abi::kMemoryLimit)));
  edits.erase(light.begin(), light.end());
  delta_.patches = TRY(std::move(writer).Finish(blobs));
  return {};
}

Result<Delta> WriteSet::Finish() && {
  static const BlockChanges kNoChanges{};
  Block contents;
  while (!written_.empty()) {
    const BlockIndex block = written_.begin()->first;
    const Written& written = written_.begin()->second;
    if (!Wanted(block) || (written.only_edit && PassOn(written))) {
      written_.erase(written_.begin());
      continue;
    }
    TRY(workspace_.Read(block, contents));
    TRY(MakeEdits(block, kNoChanges, contents, Payload::kMostInlineBytes));
  }
  std::ranges::sort(delta_.net_changes, {}, &NetChange::block);
  TRY(MakePatches());
  std::ranges::move(std::move(held_).Finish(), std::back_inserter(delta_.patches));
  for (auto* edits : {&delta_.edits, &delta_.contributions.floating, &delta_.contributions.integer}) {
    std::ranges::sort(*edits, {}, &Edit::block);
  }
  for (Edit& edit : delta_.edits) {
    if (edit.bytes.ref() != nullptr || edit.value_bytes() <= Payload::kMostInlineBytes) continue;
    edit.bytes = {TRY(workspace_.blobs().Make(std::get<Bytes>(edit.bytes.value)))};
  }
  std::uint64_t place_bytes = 0;
  for (const Range& place : integer_.ranges) place_bytes += place.size();
  TRY(delta_.contributions.BundleIfBulky(siblings_, place_bytes, workspace_.blobs()));
  delta_.frees = freed_.Within(keep_);
  return std::move(delta_);
}

}  // namespace tine
