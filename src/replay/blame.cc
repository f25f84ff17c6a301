#include "replay/blame.h"

#include "replay/late_writes.h"

namespace tine {
namespace {

Result<std::optional<Blame::Effect>> EffectOn(std::span<const Range> places, const event::Joined& joined,
                                              BlobSource& blobs) {
  bool stored = false, reduced = false;
  for (const Range place : places) {
    stored = stored || LateWrites::Touch(*joined.result, place) || TRY(joined.result->Writes(place, blobs));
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

Result<> AddBlame(PastRun& past, const TaskId& task, std::span<const Range> places, std::vector<Blame>& found) {
  const SavedRun& saved = past.saved();
  if (saved.JoinsOf(task).empty()) return {};
  std::vector<TaskId> parents;
  const std::vector<TaskEvent> events = TRY(past.EventsThroughJoinOf(saved.JoinsOf(task).back()));
  for (const Range place : places) past.blobs().Prefetch(BundlesTouching(place, events));
  for (const TaskEvent& event : events) {
    const auto* joined = std::get_if<event::Joined>(&event);
    if (joined == nullptr) continue;
    const TaskId child = task.Child(joined->child);
    const std::optional<StepNumber> step = saved.StepOf(child);
    if (!step) return Fail(ErrorKind::kAbort, "the record lacks the join of task {}", child.ToString());
    const std::optional<Blame::Effect> effect = TRY(EffectOn(places, *joined, past.blobs()));
    if (effect) found.emplace_back(*step, child, *effect);
    if (!saved.JoinsOf(child).empty()) parents.push_back(child);
  }
  for (const TaskId& child : parents) past.ExecuteSoon(child);
  for (const TaskId& child : parents) TRY(AddBlame(past, child, places, found));
  return {};
}

}  // namespace

std::string_view ToString(Blame::Effect effect) {
  constexpr std::array kNames = {"merged", "reduced", "conflicted"};
  return kNames.at(std::to_underlying(effect));
}

Result<std::vector<Blame>> FindBlame(PastRun& past, const TaskId& task, std::span<const Range> places) {
  std::vector<Blame> found;
  TRY(AddBlame(past, task, places, found));
  std::ranges::sort(found, {}, &Blame::step);
  return found;
}

}  // namespace tine
