#include "execute/task/patch_checks.h"

namespace tine {

void PatchChecks::CompareElsewhere(std::span<const std::shared_ptr<const TaskResult>> results, TaskHost& host) {
  apart_.clear();
  compared_.clear();
  std::vector<const Patch*> closed;
  for (const auto& result : results) {
    for (const Patch& patch : result->patches) {
      if (patch.is_closed()) closed.push_back(&patch);
    }
  }
  if (closed.empty()) return;
  compared_.assign(results.begin(), results.end());

  const std::vector<PatchComparison> comparisons = history_.closed_patches().ComparisonsFor(closed);
  std::set<SectionIndex> in_doubt;
  for (const PatchComparison& comparison : comparisons) in_doubt.insert(comparison.section);
  for (const SectionIndex section : host.Compare(comparisons)) in_doubt.erase(section);
  std::vector<Ref> wanted;
  for (const Patch* patch : closed) {
    bool is_apart = true;
    patch->ForEachPart([&](const PatchPart& part) { is_apart = is_apart && !in_doubt.contains(part.section); });
    if (is_apart) apart_.insert(patch);
    if (!is_apart) wanted.push_back(patch->outline);
  }
  blobs_.Prefetch(wanted);
}

Result<std::optional<History::Clash>> PatchChecks::Check(const History::ForkPoint& fork, const TaskResult& result,
                                                         const RangeSet& reduced) {
  checked_.clear();
  opened_.clear();
  opened_.reserve(result.patches.size());
  std::vector<std::pair<SectionIndex, Blocks>> places;
  const auto add = [&](BlockIndex block) { places.emplace_back(SectionOf(block), OnlyAt(PositionOf(block))); };
  if (!history_.closed_patches().empty()) {
    for (const Edit& edit : result.edits) add(edit.block);
    for (const Range& range : reduced.ranges) {
      for (BlockIndex block = range.first_block(); block < range.end_block(); ++block) add(block);
    }
  }
  for (const auto& [section, blocks] : places) TRY(history_.OpenPatchesIn(section, blocks));

  std::optional<History::Clash> clash;
  for (const Patch& patch : result.patches) {
    if (apart_.contains(&patch) && !history_.MayClash(fork, patch)) {
      checked_.push_back(&patch);
      continue;
    }
    const Patch& open = patch.is_closed() ? opened_.emplace_back(TRY(patch.Open(blobs_))) : patch;
    checked_.push_back(&open);
    places.clear();
    if (!history_.closed_patches().empty()) {
      open.ForEachPart([&](const PatchPart& part) { places.emplace_back(part.section, part.blocks); });
    }
    for (const auto& [section, blocks] : places) TRY(history_.OpenPatchesIn(section, blocks));
    clash = History::Lower(std::move(clash), TRY(history_.CheckPatch(fork, open)));
  }
  return clash;
}

}  // namespace tine
