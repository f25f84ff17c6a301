#include "data/workspace/history.h"

#include <algorithm>

#include "base/check.h"

namespace tine {

History::ForkPoint History::OpenFork(Ref snapshot) {
  return {*open_.insert(open_.end(), Moment{++clock_}), std::move(snapshot)};
}

void History::CloseFork(const ForkPoint& fork) {
  open_.erase(fork.moment);
  if (open_.empty()) closed_.Clear();
  const auto next = open_.lower_bound(fork.moment);
  patched_.CloseFork(fork.moment, next != open_.begin() ? std::optional(*std::prev(next)) : std::nullopt);
  if (!open_.empty() && clock_ < next_sweep_) return;
  const Moment oldest = open_.empty() ? Moment{++clock_} : *open_.begin();
  for (WriteLog* log : {&stored_, &changed_, &merged_, &reduced_}) log->ForgetBefore(oldest);
  freed_.ForgetBefore(oldest);
  // A sweep costs as much as what is left, so wait until as much again has been added.
  next_sweep_ = clock_ + (clock_ - std::to_underlying(oldest));
}

const WriteLog::Stamp& History::StampFor(const TaskId& author) {
  if (latest_.moment != Moment{clock_} || latest_.author != author) latest_ = {Moment{++clock_}, author};
  return latest_;
}

void History::Add(WriteLog& log, BlockIndex block, const TaskId& author, const Mask& mask) {
  if (!open_.empty()) log.Add(block, mask, StampFor(author));
}

void History::Wrote(BlockIndex block, const Mask& stored, const Mask& changed) {
  Add(stored_, block, workspace_.blobs().task(), stored);
  Add(changed_, block, workspace_.blobs().task(), changed);
}

void History::Merged(const TaskId& child, const Edit& edit) { Add(merged_, edit.block, child, edit.mask); }

void History::MergedAll(const TaskId& child, std::span<const Edit> edits) {
  for (std::span<const Edit> some; !edits.empty() && !open_.empty(); edits = edits.subspan(some.size())) {
    some = FirstStretchOrEdit(edits);
    some.size() > 1 ? merged_.AddWhole(some.front().block, EditStretch{some}.end(), StampFor(child))
                    : Merged(child, some.front());
  }
}

void History::Merged(const TaskId& child, const Patch& patch) {
  if (open_.empty()) return;
  patch.is_closed() ? closed_.Add(patch, StampFor(child)) : patched_.Add(*open_.rbegin(), patch, StampFor(child));
}

void History::NoteFreed(const TaskId& author, const Freed& freed) {
  if (!open_.empty()) freed_.Add(freed, StampFor(author));
}

Result<> History::OpenPatchesIn(SectionIndex section, Blocks blocks) {
  if (!closed_.Touch(section, blocks)) return {};
  std::vector<ClosedPatches::Write> writes = closed_.Take(section);
  std::erase_if(writes, [&](const ClosedPatches::Write& write) { return write.stamp.moment < *open_.begin(); });
  std::vector<Ref> outlines;
  for (const auto& [stamp, patch] : writes) outlines.push_back(patch.outline);
  workspace_.blobs().Prefetch(outlines);
  for (const auto& [stamp, patch] : writes) {
    patched_.Add(*std::prev(open_.lower_bound(stamp.moment)), TRY(patch.Open(workspace_.blobs())), stamp);
  }
  return {};
}

Blocks History::BlocksWritten(const ForkPoint& fork, SectionIndex section) const {
  Blocks written = freed_.BlocksWritten(section, fork.moment);
  for (const WriteLog* log : {&stored_, &changed_, &merged_, &reduced_})
    written |= log->BlocksWritten(section, fork.moment);
  return written;
}

SectionIndex History::NextSection(const ForkPoint& fork, SectionIndex section) const {
  SectionIndex next = std::min(closed_.NextSection(section), patched_.NextSection(section, fork.moment));
  for (const WriteLog* log : {&stored_, &changed_, &merged_, &reduced_})
    next = std::min(next, log->NextSection(section));
  return next;
}

bool History::MayClash(const ForkPoint& fork, const Patch& patch) const {
  bool may_clash = false;
  patch.ForEachPart([&](const PatchPart& part) {
    may_clash |= patched_.Touches(part.section, fork.moment) || (BlocksWritten(fork, part.section) & part.blocks) != 0;
  });
  return may_clash;
}

void History::Reduced(const TaskId& child, const RangeSet& places) {
  places.ForEachBlock([&](BlockIndex block, const Mask& mask) { Add(reduced_, block, child, mask); });
}

Result<std::optional<History::Clash>> History::CheckEdits(const ForkPoint& fork, std::span<const Edit> edits) const {
  for (std::span<const Edit> some; !edits.empty(); edits = edits.subspan(some.size())) {
    some = FirstStretchOrEdit(edits);
    if (some.size() > 1 && !MayClash(fork, EditStretch{some})) continue;
    if (std::optional<Clash> clash = TRY(CheckEach(fork, some))) return clash;
  }
  return std::nullopt;
}

Result<std::optional<History::Clash>> History::CheckEach(const ForkPoint& fork, std::span<const Edit> edits) const {
  for (const Edit& edit : edits) {
    std::uint32_t lowest = freed_.FirstOverlap(edit.block, edit.mask, fork.moment);
    for (const WriteLog* log : {&stored_, &merged_, &reduced_}) {
      if (const auto overlap = log->Overlap(edit.block, edit.mask, fork.moment)) {
        lowest = std::min(lowest, overlap->Find(true));
      }
    }
    if (const auto overlap = patched_.Overlap(edit.block, edit.mask, fork.moment)) {
      lowest = std::min(lowest, overlap->Find(true));
    }
    const std::unique_ptr<Bitmap> net = TRY(NetChanges(fork, edit));
    if (net) lowest = std::min(lowest, net->Find(true));
    if (lowest == Bitmap::kBits) continue;

    std::vector<const WriteLog*> logs = {&stored_, &merged_, &reduced_};
    if (net && net->Test(lowest)) logs.push_back(&changed_);
    return ClashAt(fork, StartOf(edit.block) + lowest, logs);
  }
  return std::nullopt;
}

History::Clash History::ClashAt(const ForkPoint& fork, Address address, std::span<const WriteLog* const> logs,
                                const TaskId& except) const {
  const WriteLog::Stamp* last = patched_.LastWrite(address, fork.moment);
  const FreeLog::Entry* free = FreeAt(fork, address);
  if (free != nullptr && free->stamp.author != except && (last == nullptr || free->stamp.moment > last->moment)) {
    last = &free->stamp;
  }
  for (const WriteLog* log : logs) {
    const WriteLog::Stamp* write = log->LastWrite(address, fork.moment);
    if (write != nullptr && (last == nullptr || write->moment > last->moment)) last = write;
  }
  CHECK(last != nullptr);
  return {address, last->author};
}

Result<std::optional<History::Clash>> History::CheckPatch(const ForkPoint& fork, const Patch& patch) const {
  CHECK(!patch.is_closed());
  // Nearly always none. They are then checked as edits would be.
  std::vector<std::pair<PatchPart, Blocks>> suspects;
  patch.ForEachPart([&](const PatchPart& part) {
    const Blocks written =
        patched_.Overlaps(part, fork.moment) ? part.blocks : BlocksWritten(fork, part.section) & part.blocks;
    if (written != 0) suspects.emplace_back(part, written);
  });
  std::optional<Clash> lowest;
  for (const auto& [part, blocks] : suspects) {
    if (lowest && lowest->address < StartOf(part.section)) break;
    for (const std::uint32_t position : PositionsIn{blocks}) {
      Bitmap bytes;
      part.AddTo(BlockAt(part.section, position), bytes);
      const Edit edit{BlockAt(part.section, position), Mask(bytes)};
      lowest = Lower(std::move(lowest), TRY(CheckEdits(fork, {&edit, 1})));
    }
  }
  return lowest;
}

Result<std::optional<History::Clash>> History::CheckFrees(const ForkPoint& fork, std::span<const Freed> frees) {
  // First the lowest byte that another task has freed too. Only the blocks up to there that have other writes are
  // looked at.
  Range rest = {0, abi::kMemoryLimit};
  std::optional<Address> freed_twice;
  for (const Freed& freed : frees) {
    const FreeLog::Entry* earlier = freed_.First(freed.bytes, fork.moment);
    if (earlier == nullptr) continue;
    freed_twice = std::max(freed.bytes.begin, earlier->freed.bytes.begin);
    rest.end = *freed_twice;
    break;
  }
  for (auto ahead = FreesIn(frees, rest); !ahead.empty(); ahead = FreesIn(ahead, rest)) {
    const SectionIndex section = NextSection(fork, SectionOf(std::max(rest.begin, ahead.front().bytes.begin)));
    if (section == kNoSection) break;
    const Range here = rest.Intersect(RangeOf(section));
    rest.begin = RangeOf(section).end;
    if (FreesIn(ahead, here).empty()) continue;
    if (std::optional<Clash> clash = TRY(CheckFreesIn(fork, ahead, here))) return clash;
  }
  if (!freed_twice) return std::nullopt;
  return CheckFreesIn(fork, frees, {*freed_twice, *freed_twice + 1});
}

Result<std::optional<History::Clash>> History::CheckFreesIn(const ForkPoint& fork, std::span<const Freed> frees,
                                                            Range range) {
  const SectionIndex section = SectionOf(range.begin);
  const Blocks written = BlocksWritten(fork, section);
  for (BlockIndex block = range.first_block(); block < range.end_block(); ++block) {
    const Range here = range.Intersect(RangeOf(block));
    const std::span<const Freed> some = FreesIn(frees, here);
    if (some.empty()) continue;
    TRY(OpenPatchesIn(section, OnlyAt(PositionOf(block))));
    if (!Has(written, PositionOf(block)) && !patched_.Touches(section, fork.moment)) continue;
    Bitmap bytes;
    for (const Freed& freed : some) {
      const auto [begin, end] = here.Intersect(freed.bytes).OffsetsIn(block);
      bytes.Set(begin, end);
    }
    const Edit edit{block, Mask(bytes)};
    if (std::optional<Clash> clash = TRY(CheckEdits(fork, {&edit, 1}))) return clash;
  }
  return std::nullopt;
}

bool History::MayClash(const ForkPoint& fork, std::span<const Edit> edits) const {
  for (std::span<const Edit> some; !edits.empty(); edits = edits.subspan(some.size())) {
    some = FirstStretchOrEdit(edits);
    if (some.size() > 1 ? MayClash(fork, EditStretch{some}) : MayClash(fork, some.front())) return true;
  }
  return false;
}

bool History::MayClash(const ForkPoint& fork, const Edit& edit) const {
  if (freed_.FirstOverlap(edit.block, edit.mask, fork.moment) < Bitmap::kBits) return true;
  if (closed_.Touch(SectionOf(edit.block), OnlyAt(PositionOf(edit.block)))) return true;
  if (patched_.Overlap(edit.block, edit.mask, fork.moment)) return true;
  return std::ranges::any_of(std::array{&stored_, &changed_, &merged_, &reduced_}, [&](const WriteLog* log) {
    return log->Overlap(edit.block, edit.mask, fork.moment) != nullptr;
  });
}

bool History::MayClash(const ForkPoint& fork, const EditStretch& stretch) const {
  if (freed_.First(stretch.range(), fork.moment) != nullptr) return true;
  const SectionIndex first = SectionOf(stretch.begin());
  if (std::min(closed_.NextSection(first), patched_.NextSection(first, fork.moment)) <= SectionOf(stretch.end() - 1)) {
    return std::ranges::any_of(stretch.edits, [&](const Edit& edit) { return MayClash(fork, edit); });
  }
  return std::ranges::any_of(std::array{&stored_, &changed_, &merged_, &reduced_}, [&](const WriteLog* log) {
    return log->Touches(stretch.begin(), stretch.end(), fork.moment);
  });
}

Result<std::unique_ptr<Bitmap>> History::NetChanges(const ForkPoint& fork, const Edit& edit) const {
  std::unique_ptr<Bitmap> changed = changed_.Overlap(edit.block, edit.mask, fork.moment);
  if (!changed) return nullptr;
  Block then;
  Block now;
  TRY(workspace_.At(fork.snapshot).Read(edit.block, then));
  TRY(workspace_.Read(edit.block, now));
  *changed &= Bitmap::OfDifferences(then.data(), now.data());
  return changed;
}

std::optional<History::Clash> History::CheckReductions(const ForkPoint& fork, const RangeSet& places) const {
  const TaskId& self = workspace_.blobs().task();
  std::optional<Clash> clash;
  places.ForEachBlock([&](BlockIndex block, const Mask& mask) {
    if (clash) return;
    std::uint32_t lowest = freed_.FirstOverlap(block, mask, fork.moment, /*except=*/self);
    for (const auto& overlap :
         {merged_.Overlap(block, mask, fork.moment), patched_.Overlap(block, mask, fork.moment)}) {
      if (overlap) lowest = std::min(lowest, overlap->Find(true));
    }
    if (lowest < Bitmap::kBits) clash = ClashAt(fork, StartOf(block) + lowest, std::array{&merged_}, /*except=*/self);
  });
  return clash;
}

}  // namespace tine
