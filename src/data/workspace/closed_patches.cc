#include "data/workspace/closed_patches.h"

#include "data/workspace/byte_set.h"

namespace tine {

Result<bool> PatchComparison::AreApart(BlobSource& source) const {
  source.Prefetch(outlines);
  SectionSet written;
  bool are_apart = true;
  for (const Ref& outline : outlines) {
    int parts = 0;
    const bool parsed =
        ForEachPart(TRY(source.Get(outline)).bytes(), /*have_values=*/false, [&](const PatchPart& part) {
          if (part.section != section) return;
          ++parts;
          are_apart = are_apart && !written.Overlaps(part);
          written.Add(part);
        });
    if (!parsed || parts != 1) return Fail(ErrorKind::kBadInput, "malformed outline of a patch");
  }
  return are_apart;
}

void ClosedPatches::Add(const Patch& patch, const WriteLog::Stamp& stamp) {
  const auto write = std::make_shared<const Write>(stamp, patch);
  patch.ForEachPart([&](const PatchPart& part) {
    InSection& here = sections_[part.section];
    here.blocks |= part.blocks;
    here.writes.push_back(write);
  });
}

bool ClosedPatches::Touch(SectionIndex section, Blocks blocks) const {
  const auto found = sections_.find(section);
  return found != sections_.end() && (found->second.blocks & blocks) != 0;
}

SectionIndex ClosedPatches::NextSection(SectionIndex section) const {
  const auto next = sections_.lower_bound(section);
  return next == sections_.end() ? kNoSection : next->first;
}

std::vector<ClosedPatches::Write> ClosedPatches::Take(SectionIndex section) {
  std::vector<Write> taken;
  const auto here = sections_.extract(section);
  if (here.empty()) return taken;
  for (const auto& write : here.mapped().writes) {
    taken.push_back(*write);
    write->patch.ForEachPart([&](const PatchPart& part) {
      const auto other = sections_.find(part.section);
      if (other == sections_.end()) return;
      std::erase(other->second.writes, write);
      if (other->second.writes.empty()) sections_.erase(other);
    });
  }
  return taken;
}

std::vector<PatchComparison> ClosedPatches::ComparisonsFor(std::span<const Patch* const> incoming) const {
  std::map<SectionIndex, std::vector<Ref>> outlines;
  for (const Patch* patch : incoming) {
    patch->ForEachPart([&](const PatchPart& part) {
      const auto [at, is_new] = outlines.try_emplace(part.section);
      if (const auto here = sections_.find(part.section); is_new && here != sections_.end()) {
        for (const auto& write : here->second.writes) at->second.push_back(write->patch.outline);
      }
      at->second.push_back(patch->outline);
    });
  }
  std::vector<PatchComparison> comparisons;
  for (auto& [section, refs] : outlines) {
    if (refs.size() > 1) comparisons.push_back({section, std::move(refs)});
  }
  return comparisons;
}

}  // namespace tine
