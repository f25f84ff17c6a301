#include "runs/run/publication.h"

#include <algorithm>

#include "runs/run/task_names.h"

namespace tine {
namespace {

// For each child that had ended, once the run has printed too much.
constexpr std::uint64_t kMostLateTextBytes = 1 << 20;

// Of the root's child that the task is, or is below.
std::uint32_t ChildNumberOf(const TaskId& task) { return TaskId::FirstTryOf(task.AncestorAt(1).number()); }

bool Contains(std::span<const ChildRange> ranges, std::uint32_t child) {
  const auto range = std::ranges::upper_bound(ranges, child, {}, &ChildRange::end);
  return range != ranges.end() && range->first <= child;
}

}  // namespace

Result<> Publication::Resume(const Published& saved, BlobSource& source, const TextVisitor& visit) {
  has_resumed_ = true;
  dropped_earlier_ = saved.dropped;
  {
    const MutexLock lock(mutex_);
    forked_ = saved.forked;
    for (std::size_t i = 0; i < saved.with_files.size(); i += 2) {
      for (std::uint32_t child = saved.with_files[i]; child < saved.with_files[i + 1]; ++child)
        with_files_.insert(child);
    }
  }
  const auto add = [&](const Transcript& addition) { return AddUnlessBroken(addition, visit); };
  warnings_ahead_ = saved.record.warnings.size();
  TRY(add({.warnings = saved.record.warnings}));
  std::vector<ForkNames> names = TRY(ReadForkNames(saved.record, source));
  names_ahead_ = names.size();
  TRY(add({.names = std::move(names)}));
  TRY(ReadText(saved.record, source, [&](const TaskId& task, abi::Stream stream, ByteView text) {
    text_bytes_ahead_ += text.size();
    if (!task.is_root()) text_ahead_by_child_[ChildNumberOf(task)][stream] += text.size();
    return add({.text = {{task, stream, Payload{ToBytes(text)}}}});
  }));
  return VisitSteps(saved.record, source, [&](Step step) {
    ++steps_ahead_;
    if (step.task.depth() == 1) {
      joined_earlier_[ChildNumberOf(step.task)] = {steps_ahead_, step.task.number(), !step.conflict.empty()};
    }
    std::ignore = add({.steps = {std::move(step)}});
  });
}

void Publication::Add(const Transcript& addition, const TextVisitor& visit) {
  {
    const MutexLock lock(mutex_);
    for (const Step& step : addition.steps) {
      if (step.task.depth() == 1 && with_event_only_.erase(step.task.number()) == 0)
        with_step_only_.insert(step.task.number());
    }
  }
  const bool is_behind = text_bytes_ahead_ > 0 || steps_ahead_ > 0 || warnings_ahead_ > 0 || names_ahead_ > 0;
  std::ignore = is_behind ? AddUnlessBroken(WithoutRepeats(addition), visit) : AddUnlessBroken(addition, visit);
}

Result<> Publication::AddUnlessBroken(const Transcript& addition, const TextVisitor& visit) {
  const auto visit_and_note = [&](const TaskId& task, abi::Stream stream, ByteView text) {
    const Result<> taken = visit ? visit(task, stream, text) : Result<>();
    was_refused_ = !taken;
    return taken;
  };
  const Result<> added = state_ ? builder_.Add(addition, visit_and_note) : Result<>();
  if (!added) state_ = added;
  if (state_) return {};
  for (const TextPiece& piece : addition.text) {
    if (!piece.task.is_root()) dropped_text_.insert(ChildNumberOf(piece.task));
  }
  for (const Step& step : addition.steps) {
    if (step.task.depth() == 1) dropped_steps_[ChildNumberOf(step.task)] = step.WhyNotPassed();
  }
  return added;
}

Transcript Publication::WithoutRepeats(const Transcript& addition) {
  Transcript fresh;
  for (const TextPiece& piece : addition.text) {
    const Bytes* text = std::get_if<Bytes>(&piece.text.value);
    const std::size_t repeated = text != nullptr ? std::min<std::uint64_t>(text->size(), text_bytes_ahead_) : 0;
    if (repeated == 0) {
      fresh.text.push_back(piece);
      continue;
    }
    text_bytes_ahead_ -= repeated;
    if (!piece.task.is_root()) text_ahead_by_child_[ChildNumberOf(piece.task)][piece.stream] -= repeated;
    fresh.text.push_back({piece.task, piece.stream, Payload{ToBytes(ByteView(*text).subspan(repeated))}});
  }
  const auto unrepeated = [](const auto& items, std::uint64_t& ahead) {
    const std::uint64_t repeated = std::min<std::uint64_t>(items.size(), ahead);
    ahead -= repeated;
    return std::vector(items.begin() + static_cast<std::ptrdiff_t>(repeated), items.end());
  };
  fresh.steps = unrepeated(addition.steps, steps_ahead_);
  fresh.warnings = unrepeated(addition.warnings, warnings_ahead_);
  fresh.names = unrepeated(addition.names, names_ahead_);
  return fresh;
}

void Publication::Witness(const std::vector<TaskEvent>& events) {
  const MutexLock lock(mutex_);
  for (const TaskEvent& event : events) {
    if (const auto* forked = std::get_if<event::Forked>(&event)) {
      const ForkSpec& fork = *forked->fork;
      if (fork.first_child < TaskId::kSecondTry) forked_ = std::max(forked_, fork.first_child + fork.count);
    }
    const auto* joined = std::get_if<event::Joined>(&event);
    if (joined == nullptr) continue;
    if (with_step_only_.erase(joined->child) == 0) with_event_only_.insert(joined->child);
    if (!joined->conflicted && WritesToFiles(*joined->result)) with_files_.insert(TaskId::FirstTryOf(joined->child));
  }
}

Result<Published> Publication::SoFar(BlobSink& sink) {
  BlobSink* const usual = std::exchange(sink_.to, &sink);
  Result<RunRecord> record = builder_.SoFar(RunStatus::kRunning);
  sink_.to = usual;
  Published published{TRY(std::move(record))};
  for (const auto [first, end] : JoinedWithFiles())
    published.with_files.insert(published.with_files.end(), {first, end});
  published.forked = forked();
  return published;
}

std::uint32_t Publication::forked() const {
  const MutexLock lock(mutex_);
  return forked_;
}

std::vector<ChildRange> Publication::JoinedWithFiles() const {
  std::vector<ChildRange> ranges;
  const MutexLock lock(mutex_);
  std::set<std::uint32_t> unwitnessed;
  for (const std::uint32_t child : with_step_only_) unwitnessed.insert(TaskId::FirstTryOf(child));
  std::vector<std::uint32_t> children;
  std::ranges::set_union(with_files_, unwitnessed, std::back_inserter(children));
  for (const std::uint32_t child : children) {
    if (ranges.empty() || ranges.back().end != child) ranges.push_back({child, child});
    ++ranges.back().end;
  }
  return ranges;
}

std::vector<ChildRange> Publication::AllDropped(std::vector<ChildRange> now) const {
  now.insert(now.end(), dropped_earlier_.begin(), dropped_earlier_.end());
  std::ranges::sort(now, {}, &ChildRange::first);
  std::vector<ChildRange> all;
  for (const ChildRange& range : now) {
    if (all.empty() || all.back().end < range.first) all.push_back(range);
    all.back().end = std::max(all.back().end, range.end);
  }
  return all;
}

void Publication::Correct(Salvage& salvage, bool may_drop) const {
  if (has_resumed_) CorrectForEarlierEpochs(salvage, may_drop);
  if (state_) return;
  // A write that failed may have left half a piece, after which no text would be its task's.
  salvage.most_text_bytes = was_refused_ ? kMostLateTextBytes : 0;
  // The engine leaves the verdict of a joined child to its step, and omits the child unless it has files.
  std::set<std::uint32_t> listed;
  for (const Salvage::Child& child : salvage.ended) listed.insert(ChildNumberOf(child.task));
  for (const auto& [number, failure] : dropped_steps_) {
    if (!listed.contains(number)) salvage.ended.push_back({.task = TaskId::Root().Child(number)});
  }
  for (Salvage::Child& child : salvage.ended) {
    const std::uint32_t number = ChildNumberOf(child.task);
    child.lacks_text = dropped_text_.contains(number);
    if (const auto step = dropped_steps_.find(number); step != dropped_steps_.end()) {
      child.was_joined = false;
      child.failure = step->second;
    }
  }
}

// Leaves what the engine would have given, had its own root come as far as the furthest one.
void Publication::CorrectForEarlierEpochs(Salvage& salvage, bool may_drop) const {
  const MutexLock lock(mutex_);
  salvage.dropped = AllDropped(std::move(salvage.dropped));
  const auto find_join = [&](std::uint32_t number) {
    const auto join = joined_earlier_.find(number);
    return join == joined_earlier_.end() ? nullptr : &join->second;
  };
  const std::uint32_t known = std::max(forked_, salvage.ever_forked.value_or(salvage.forked));
  std::erase_if(salvage.ended, [&](const Salvage::Child& child) {
    if (child.was_joined) return false;
    const std::uint32_t number = ChildNumberOf(child.task);
    if (const EarlierJoin* join = find_join(number)) return join->conflicted || join->child != child.task.number();
    // Nobody can tell what a lost root did with the forks that it made after its last save.
    return Contains(salvage.dropped, number) || (may_drop && number >= known);
  });

  std::set<std::uint32_t> ended;
  const auto unjoined = std::ranges::find(salvage.ended, false, &Salvage::Child::was_joined);
  std::ranges::sort(unjoined, salvage.ended.end(), {}, [&](const Salvage::Child& child) {
    const EarlierJoin* join = find_join(ChildNumberOf(child.task));
    return std::pair(join != nullptr ? join->step : UINT64_MAX, child.task.number());
  });
  for (Salvage::Child& child : salvage.ended) {
    const std::uint32_t number = ChildNumberOf(child.task);
    ended.insert(number);
    if (child.was_joined) continue;
    child.was_joined = joined_earlier_.contains(number);
    if (text_ahead_by_child_.contains(number)) child.published = text_ahead_by_child_.at(number);
  }

  if (salvage.ever_forked) salvage.ever_forked = std::max(*salvage.ever_forked, forked_);
  // The engine knows of the children below `salvage.forked`, and of no others but those that have ended.
  std::vector<Leftover> doubtful = std::exchange(salvage.unfinished, {});
  if (forked_ > salvage.forked) doubtful.push_back({salvage.forked, forked_ - salvage.forked});
  for (const Leftover& range : doubtful) {
    for (std::uint32_t child = range.first; child < range.first + range.count; ++child) {
      const bool was_joined = joined_earlier_.contains(child);
      if (ended.contains(child) || (was_joined ? !with_files_.contains(child) : Contains(salvage.dropped, child))) {
        continue;
      }
      const std::string reason = was_joined ? "it had ended, but its files were lost with the node that ran it" : "";
      Leftover* last = salvage.unfinished.empty() ? nullptr : &salvage.unfinished.back();
      if (last != nullptr && last->first + last->count == child && last->reason == reason) {
        ++last->count;
      } else {
        salvage.unfinished.push_back({child, 1, Leftover::Verdict::kUnfinished, reason});
      }
    }
  }
}

}  // namespace tine
