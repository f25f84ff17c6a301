#include "tools/replay/blame.h"

#include "tools/replay/past_memory.h"

namespace tine {
namespace {

Result<std::optional<Blame::Effect>> EffectOn(std::span<const Range> places, const event::Joined& joined,
                                              BlobSource& blobs) {
  bool stored = false, reduced = false;
  for (const Range place : places) {
    stored = stored || TRY(joined.result->Writes(place, blobs));
    reduced = reduced || (!stored && TRY(joined.result->contributions.Touch(place, blobs)));
  }
  if (!stored && !reduced) return std::nullopt;
  if (joined.conflicted) return Blame::Effect::kConflicted;
  return stored ? Blame::Effect::kMerged : Blame::Effect::kReduced;
}

std::vector<Ref> BundlesTouching(Range place, std::span<const TaskEvent> events) {
  std::vector<Ref> refs;
  for (const TaskEvent& event : events) {
    const auto* joined = std::get_if<event::Joined>(&event);
    if (joined == nullptr) continue;
    for (const Bundle& bundle : joined->result->contributions.bundles) {
      if (!bundle.extent.Intersect(place).empty()) refs.push_back(bundle.edits);
    }
  }
  return refs;
}

// Where a place is, as one task goes through its events. It is followed again only if a pointer may have changed.
class Follower {
 public:
  Follower(const BlamedPlace& place, PastMemory& memory, BlobSource& blobs)
      : place_(place), memory_(memory), blobs_(blobs) {}

  // The bytes that the place has just before the event, or just after; but none unless that is a join.
  Result<std::vector<Range>> Pass(const TaskEvent& event) {
    const bool is_join = std::holds_alternative<event::Joined>(event);
    std::vector<Range> around;
    if (is_join) TRY(AddRanges(around));
    memory_.Advance(event);
    if (ranges_ && TRY(std::visit([&](const auto& typed) { return MayMove(typed); }, event))) ranges_.reset();
    if (is_join && !ranges_) TRY(AddRanges(around));
    return around;
  }

 private:
  Result<> AddRanges(std::vector<Range>& ranges) {
    if (!ranges_) {
      pointers_.clear();
      const auto found = place_.follow([&](Address address, MutableByteView bytes) -> Result<> {
        const Range range = {address, address + bytes.size()};
        if (range.Valid()) pointers_.push_back(range);
        std::ranges::copy(TRY(memory_.Read(range)), bytes.begin());
        return {};
      });
      if (!found && found.error().kind != ErrorKind::kBadInput) return std::unexpected(found.error());
      ranges_ = found.value_or(std::vector<Range>());
    }
    std::ranges::copy(*ranges_, std::back_inserter(ranges));
    return {};
  }

  bool HasPointerIn(Range range) const {
    return std::ranges::any_of(pointers_, [&](Range pointer) { return !pointer.Intersect(range).empty(); });
  }
  bool HasPointerIn(const Edit& edit) const {
    return std::ranges::any_of(pointers_, [&](Range pointer) {
      if (pointer.Intersect(edit.extent()).empty()) return false;
      Bitmap bytes = edit.mask.ToBitmap();
      bytes &= RangeSet{{pointer}}.In(edit.block);
      return !bytes.empty();
    });
  }

  Result<bool> MayMove(const event::Wrote& wrote) const { return HasPointerIn(wrote.edit); }
  Result<bool> MayMove(const event::Discarded& discarded) const { return HasPointerIn(discarded.range); }
  Result<bool> MayMove(const event::Joined& joined) const {
    return TRY(EffectOn(pointers_, joined, blobs_)).has_value();
  }
  Result<bool> MayMove(const event::Reduced& reduced) const {
    return std::ranges::any_of(reduced.totals, [&](const Edit& edit) { return HasPointerIn(edit); });
  }
  Result<bool> MayMove(const auto& /*no write*/) const { return false; }

  const BlamedPlace& place_;
  PastMemory& memory_;
  BlobSource& blobs_;
  std::optional<std::vector<Range>> ranges_;
  std::vector<Range> pointers_;  // What was read to find `ranges_`.
};

// Returns the children that have joins of their own.
Result<std::vector<TaskId>> AddOwnSteps(PastRun& past, const TaskId& task, const BlamedPlace& place, Blames& found) {
  const SavedRun& saved = past.saved();
  const std::unique_ptr<PastMemory> memory =
      TRY(PastMemory::AtStart(past, task, TRY(past.EventsThroughJoinOf(saved.JoinsOf(task).back()))));
  for (const Range range : place.at_end) past.blobs().Prefetch(BundlesTouching(range, memory->events()));
  Follower follower(place, *memory, past.blobs());
  std::vector<TaskId> parents;
  for (const TaskEvent& event : memory->events()) {
    const std::vector<Range> ranges = place.follow ? TRY(follower.Pass(event)) : place.at_end;
    const auto* joined = std::get_if<event::Joined>(&event);
    if (joined == nullptr) continue;
    const TaskId child = task.Child(joined->child);
    const std::optional<StepNumber> step = saved.StepOf(child);
    if (!step) return Fail(ErrorKind::kAbort, "the record lacks the join of task {}", child.ToString());
    if (const auto effect = TRY(EffectOn(ranges, *joined, past.blobs()))) {
      found.of_place.emplace_back(*step, child, *effect);
    } else if (ranges != place.at_end) {
      const auto later = TRY(EffectOn(place.at_end, *joined, past.blobs()));
      if (later) found.of_later_bytes.emplace_back(*step, child, *later);
    }
    if (!saved.JoinsOf(child).empty()) parents.push_back(child);
  }
  return parents;
}

Result<> AddBlame(PastRun& past, const TaskId& task, const BlamedPlace& place, Blames& found) {
  if (past.saved().JoinsOf(task).empty()) return {};
  const std::vector<TaskId> parents = TRY(AddOwnSteps(past, task, place, found));
  for (const TaskId& child : parents) past.ExecuteSoon(child);
  for (const TaskId& child : parents) TRY(AddBlame(past, child, place, found));
  return {};
}

}  // namespace

std::string_view ToString(Blame::Effect effect) {
  constexpr std::array kNames = {"merged", "reduced", "conflicted"};
  return kNames.at(std::to_underlying(effect));
}

Result<Blames> FindBlame(PastRun& past, const TaskId& task, const BlamedPlace& place) {
  Blames found;
  TRY(AddBlame(past, task, place, found));
  std::ranges::sort(found.of_place, {}, &Blame::step);
  std::ranges::sort(found.of_later_bytes, {}, &Blame::step);
  return found;
}

}  // namespace tine
