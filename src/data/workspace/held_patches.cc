#include "data/workspace/held_patches.h"

namespace tine {

void HeldPatches::Add(const Patch& patch) {
  const auto source = std::make_shared<const Source>(added_++, patch.blob, patch.blob_bytes);
  patch.ForEachPart([&](const PatchPart& part) {
    if (sections_[part.section].bytes.Overlaps(part)) LetGo(part.section);
    Held& held = sections_[part.section];
    held.blocks |= part.blocks;
    held.bytes.Add(part);
    Append(patch.is_inline() ? held.parts : held.outlines, part.encoded);
    if (!patch.is_inline()) held.sources.push_back(source);
  });
}

void HeldPatches::LetGo(SectionIndex section) {
  const auto held = sections_.extract(section);
  if (held.empty()) return;
  for (const std::uint32_t position : PositionsIn{held.mapped().blocks}) {
    release_(BlockAt(section, position), Mask(held.mapped().bytes.In(position)));
  }
}

void HeldPatches::LetGoUnlessWithin(const RangeSet& ranges) {
  for (auto at = sections_.begin(); at != sections_.end();) {
    const SectionIndex section = at++->first;
    if (!ranges.Contains(RangeOf(section))) LetGo(section);
  }
}

bool HeldPatches::Touches(BlockIndex block) const {
  const auto found = sections_.find(SectionOf(block));
  return found != sections_.end() && Has(found->second.blocks, PositionOf(block));
}

std::vector<Patch> HeldPatches::Finish() && {
  Patch slight;
  std::map<std::uint64_t, Patch> bulky;
  for (const auto& [section, held] : sections_) {
    Append(slight.parts, held.parts);
    auto next = held.sources.begin();
    ForEachPart(held.outlines, /*have_values=*/false, [&](const PatchPart& part) {
      const Source& source = **next++;
      Patch& patch = bulky[source.number];
      if (patch.parts.empty()) patch = {.blob = source.blob, .blob_bytes = source.blob_bytes};
      Append(patch.parts, part.encoded);
    });
  }
  std::vector<Patch> patches;
  if (!slight.parts.empty()) patches.push_back(std::move(slight));
  for (auto& [number, patch] : bulky) patches.push_back(std::move(patch));
  return patches;
}

}  // namespace tine
