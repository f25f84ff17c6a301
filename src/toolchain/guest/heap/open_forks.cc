#include "toolchain/guest/heap/open_forks.h"

#include <utility>

namespace tine::guest {
namespace {

// Moves the smaller, or joining many forks in reverse would take quadratic time.
void Unite(RangeSet& into, RangeSet& from) {
  if (into.by_address().size() < from.by_address().size()) std::swap(into, from);
  for (const Range range : from.by_address()) into.Add(range);
}

}  // namespace

void OpenForks::Era::HoldOrFree(Range blocks, RangeSet& free) {
  held.Add(blocks);
  for (const Range unseen : born.Within(blocks)) {
    held.Remove(unseen);
    born.Remove(unseen);
    free.Add(unseen);
  }
}

ForkNumber OpenForks::Begin() { return eras_.try_emplace(eras_.end(), ForkNumber{begun_++}, memory())->first; }

void OpenForks::End(ForkNumber fork, RangeSet& free) {
  const auto ended = eras_.find(fork);
  Era& era = ended->second;
  if (ended == eras_.begin()) {
    Unite(free, era.held);
  } else {
    Era& earlier = std::prev(ended)->second;
    for (const Range blocks : era.held.by_address()) earlier.HoldOrFree(blocks, free);
    Unite(earlier.born, era.born);
    Unite(earlier.discarded, era.discarded);
  }
  eras_.erase(ended);
}

void OpenForks::EndAll(RangeSet& free) {
  while (!eras_.empty()) End(eras_.begin()->first, free);
}

void OpenForks::NoteUsed(Range blocks) {
  if (!eras_.empty()) newest().born.Add(blocks);
}

void OpenForks::NoteFreed(Range blocks, RangeSet& free) {
  if (eras_.empty()) {
    free.Add(blocks);
  } else if (!blocks.empty()) {
    newest().HoldOrFree(blocks, free);
  }
}

void OpenForks::NoteDiscarded(Range blocks) {
  if (!eras_.empty()) newest().discarded.Add(blocks);
}

Ranges OpenForks::TakeDiscardedSince(ForkNumber fork, RangeSet& holes) const {
  Ranges taken(memory());
  for (auto era = eras_.find(fork); era != eras_.end(); ++era) {
    for (const Range discarded : era->second.discarded.by_address()) {
      for (const Range hole : holes.Within(discarded)) {
        holes.Remove(hole);
        taken.push_back(hole);
      }
    }
  }
  return taken;
}

}  // namespace tine::guest
