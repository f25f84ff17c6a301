#include "tools/debug/instant_search.h"

#include <algorithm>

#include "base/error_code.h"

namespace tine {
namespace {

using Why = Pause::Why;

// Of the time between checkpoints, to the cost of one. While it skips they are few, since each sprint is shorter.
constexpr int kTimePerCost = 10;
constexpr int kTimePerCostWhileSkipping = 2;
constexpr std::chrono::milliseconds kNearEnd{40};  // Two of the Skipper's looks.
constexpr std::chrono::milliseconds kLongWithoutLandmark{1};
constexpr unsigned kMostLosses = 2;
constexpr std::chrono::seconds kLongestTick{5};  // A longer one may be a hang.

}  // namespace

InstantSearch::InstantSearch(PastTask::Replayer& replayer, DebugTarget target, Instant goal, std::stop_token stop)
    : replayer_(replayer), target_(std::move(target)), stop_(std::move(stop)), goal_(std::move(goal)) {}

Result<TaskResult> InstantSearch::Reach(Debuggee::Driver& heir) {
  for (heir_ = &heir;; TRY(PrepareNextPass())) {
    Result<TaskResult> result = RunPass();
    if (pass_.end == End::kArrived || pass_.end == End::kNotYet) return result;
  }
}

Result<std::optional<InstantSearch::Hit>> InstantSearch::FindLastHit(Stops stops) {
  stops_ = std::move(stops);
  while (true) {
    const Result<TaskResult> result = RunPass();
    if (pass_.end == End::kNotYet) return std::unexpected(result.error());
    SettleHit();
    if (pass_.end == End::kArrived && pass_.hit) return pass_.hit;
    if (!TRY(PrepareNextPass())) return std::nullopt;
  }
}

Result<std::optional<InstantSearch::Hit>> InstantSearch::FindNearArrival(std::set<abi::Address> landmarks) {
  learns_landmarks_ = true;
  goals_tick_ = GoalsTick::kUpToGoal;
  return FindLastHit({.breakpoints = std::move(landmarks)});
}

Result<TaskResult> InstantSearch::RunPass() {
  start_ = {.start = replayer_.task().LastBefore(starts_before_)};
  std::erase_if(goal_.shortcuts, [this](const Instant::Shortcut& shortcut) {
    return shortcut.start.position.progress < start_.start.position.progress;
  });
  if (!goal_.shortcuts.empty()) start_ = goal_.shortcuts.back();
  // To skip from here has settled nothing before.
  if (skipped_from_.contains(start_.start.checkpoint.value_or(Checkpoint()).contents)) patience_ *= 2;
  pass_ = {.sightings_passed = start_.sightings_passed, .complete_from = start_.sightings_passed, .now = goal_};
  pass_.now.sightings.resize(start_.sightings_passed);
  if (goal_.shortcuts.empty() && start_.start.checkpoint) pass_.now.AddShortcut(start_.start, 0);

  Result<TaskResult> result = Debuggee::Run(replayer_, start_.start, target_, *this, stop_);
  if (!result && result.error().code == ErrorCode::kBadCheckpoint) {
    goal_.shortcuts.clear();
    return RunPass();
  }
  if (result && pass_.end == End::kNotYet) pass_.end = End::kLost;
  return result;
}

Result<bool> InstantSearch::PrepareNextPass() {
  if (pass_.end == End::kLost) {
    // A checkpoint that was taken as the runtime changed the count of ticks may seem earlier than it is.
    if (!start_.start.checkpoint || ++losses_ > kMostLosses) {
      return Fail(ErrorKind::kNotFound, "a replay does not find this place again; step forward, and try from there");
    }
    goal_.shortcuts.clear();
    starts_before_ = std::min(starts_before_, start_.start.position.progress);
    return true;
  }
  if (pass_.end == End::kUnsure) {
    goals_tick_ = GoalsTick::kUpToGoal;
    return true;
  }
  const bool has_skipped = pass_.skipper && pass_.skipper->has_skipped();
  const bool ran_long = pass_.last_glance && !has_skipped && pass_.skipper->time_to_run() > kLongWithoutLandmark;
  if (learns_landmarks_ && ran_long && stops_.breakpoints.insert(*pass_.last_glance).second) return true;
  has_overshot_ |= pass_.end == End::kOvershot;
  if (pass_.end == End::kArrived) last_progress_ = std::min(last_progress_, pass_.searched_from);
  if (pass_.end == End::kArrived && goals_tick_ == GoalsTick::kUntried) goals_tick_ = GoalsTick::kWhole;
  starts_before_ = std::min(starts_before_, last_progress_);

  // The next starts from the last checkpoint before what has been searched.
  if (is_skipping()) pass_.shortcuts_before = pass_.shortcuts_made;
  const std::size_t used_up = pass_.shortcuts_made - pass_.shortcuts_before + (has_skipped ? 0 : 1);
  goal_.shortcuts.resize(goal_.shortcuts.size() - std::min(goal_.shortcuts.size(), used_up));
  if (!has_skipped) return start_.start.checkpoint.has_value();
  skipped_from_.insert(start_.start.checkpoint.value_or(Checkpoint()).contents);
  if (pass_.end == End::kArrived && !pass_.skipper->has_skipped_within_tick()) patience_ *= 2;
  return true;
}

Result<Resume> InstantSearch::OnPause(Debuggee& debuggee, const Pause& pause) {
  if (is_handed_over()) return heir_->OnPause(debuggee, pause);
  if (goal_.sightings.empty()) return Arrive(debuggee, pause);
  const std::uint64_t progress = TRY(debuggee.progress().Read());
  TRY(EndIfPast(progress));
  if (!pass_.skipper) {
    pass_.skipper = std::make_unique<Skipper>(last_progress_, patience_, /*may_skip_last_tick=*/!stops_.empty(),
                                              [&debuggee] { return debuggee.processor_time(); });
    pass_.first_progress = progress;
    pass_.began = debuggee.processor_time();
    TRY(BeginSearching(debuggee, progress));
  }
  if (is_skipping()) pass_.shortcuts_before = pass_.shortcuts_made;
  if (!MayBePastGoal(progress)) TRY(CheckpointIfDue(debuggee, pause, progress));
  const bool is_event = pause.why != Why::kGlance && pause.why != Why::kInterrupt;
  if (is_event) TRY(Notice(debuggee, pause));
  if (!is_event) pass_.last_glance = debuggee.tracer().registers()[REG_RIP];
  if (MayBePastGoal(progress)) {
    const std::chrono::nanoseconds now = debuggee.processor_time();
    pass_.entered_goals_tick = pass_.entered_goals_tick.value_or(now);
    if (is_event || now - *pass_.entered_goals_tick > kLongestTick) return EndPass(End::kUnsure);
  }
  if (pass_.sightings_passed == goal_.sightings.size()) return Arrive(debuggee, pause);
  TRY(SkipIfWorthIt(debuggee, pause, progress));
  std::chrono::nanoseconds time_to_run = pass_.skipper->time_to_run();
  // Nothing says how near a failure is, and all since the last checkpoint must be run again.
  if (last_progress_ == TaskPosition::kFailing) {
    time_to_run = std::min(time_to_run, kNearEnd + kTimePerCost * debuggee.checkpoint_cost());
  }
  return Resume{.passes_breakpoint = is_event, .glance_after = time_to_run};
}

Result<> InstantSearch::SkipIfWorthIt(Debuggee& debuggee, const Pause& pause, std::uint64_t progress) {
  const std::uint64_t traps = debuggee.trap_count() - std::exchange(pass_.traps_seen, debuggee.trap_count());
  const bool is_for_goal = progress == goal_.progress() && pause.why == Why::kBreakpoint &&
                           !stops_.breakpoints.contains(debuggee.tracer().registers()[REG_RIP]);
  if (!is_for_goal) pass_.avoidable_traps += traps;
  const bool was_skipping = is_skipping();
  pass_.skipper->OnPause(progress, pass_.avoidable_traps, pause.why == Why::kGlance);
  if (is_skipping() == was_skipping) return {};
  if (was_skipping) return BeginSearching(debuggee, progress);
  pass_.sees_goal = progress == goal_.progress();
  pass_.searched_from = last_progress_;
  pass_.hit.reset();
  pass_.hit_index.reset();
  SetStops(debuggee);
  return {};
}

// A join, or a logged call, beyond the goal might never return.
Result<> InstantSearch::OnCall(Debuggee& debuggee) {
  if (is_handed_over()) return heir_->OnCall(debuggee);
  const std::uint64_t progress = TRY(debuggee.progress().Read());
  return MayBePastGoal(progress) ? EndPass(End::kUnsure) : EndIfPast(progress);
}

void InstantSearch::OnJoin(const Debuggee& debuggee, std::optional<std::uint64_t> number) {
  if (is_handed_over()) heir_->OnJoin(debuggee, number);
}

void InstantSearch::OnText(abi::Stream stream, ByteView text) {
  if (is_handed_over()) heir_->OnText(stream, text);
}

void InstantSearch::OnNotice(std::string_view line) {
  if (is_handed_over()) heir_->OnNotice(line);
}

Result<> InstantSearch::EndIfPast(std::uint64_t progress) {
  if (progress > last_progress_) {
    if (ends_at_goal() && pass_.sees_goal) return EndPass(End::kLost);
    return EndPass(is_skipping() ? End::kOvershot : End::kArrived);
  }
  // Where a task begins to end there is always a pause.
  const bool may_have_missed_goal =
      progress == goal_.progress() && progress != TaskPosition::kFailing && !pass_.sees_goal;
  return may_have_missed_goal ? EndPass(End::kOvershot) : Result<>();
}

std::unexpected<Error> InstantSearch::EndPass(End end) {
  pass_.end = end;
  return Fail(ErrorKind::kCancelled, "the pass is over");
}

Result<Resume> InstantSearch::Arrive(Debuggee& debuggee, const Pause& pause) {
  if (heir_ == nullptr) return EndPass(End::kArrived);
  pass_.end = End::kArrived;
  debuggee.SetStops({});
  return heir_->OnPause(debuggee, pause);
}

bool InstantSearch::IsNearItsEnd(const Debuggee& debuggee, std::uint64_t progress) const {
  const auto done = static_cast<double>(progress - pass_.first_progress);
  const auto left = static_cast<double>(last_progress_ - progress);
  return pass_.first_progress != 0 && left > 0 && left * (debuggee.processor_time() - pass_.began) < done * kNearEnd;
}

Result<> InstantSearch::CheckpointIfDue(Debuggee& debuggee, const Pause& pause, std::uint64_t progress) {
  if (pause.why != Why::kGlance && pause.why != Why::kBreakpoint) return {};
  int per_cost = kTimePerCost;
  if (is_skipping() && pause.why == Why::kGlance) {
    // Where ticks are no guide, nothing but a checkpoint leads back to where a sprint has ended.
    per_cost = has_overshot_ || pass_.skipper->has_skipped_within_tick() ? 0 : kTimePerCostWhileSkipping;
  }
  std::chrono::nanoseconds unsaved = per_cost * debuggee.checkpoint_cost();
  // Many more passes will come this way.
  if (pause.why == Why::kGlance && IsNearItsEnd(debuggee, progress)) {
    unsaved = std::min(unsaved, kNearEnd + debuggee.checkpoint_cost() / 4);
  }
  if (const std::optional<PastTask::Start> taken = TRY(debuggee.CheckpointAfter(unsaved))) {
    goal_.AddShortcut(*taken, pass_.sightings_passed);
    pass_.now.AddShortcut(*taken, pass_.now.sightings.size());
    ++pass_.shortcuts_made;
  }
  return {};
}

Result<> InstantSearch::Notice(Debuggee& debuggee, const Pause& pause) {
  if (!pause.again) {
    const Sighting seen = TRY(Sighting::Of(debuggee, pause));
    if (seen.progress != pass_.now.progress()) {
      SettleHit();
      pass_.complete_from = 0;
    }
    pass_.now.Advance(seen);
    if (seen == goal_.sightings[pass_.sightings_passed]) {
      ++pass_.sightings_passed;
      if (pass_.sightings_passed < goal_.sightings.size()) SetStops(debuggee);
    }
  }
  if (is_skipping()) return {};
  const Sighting& seen = pass_.now.sightings.back();
  const std::optional<abi::Address> watched = TRY(FindWatchHit(debuggee, pause));
  const bool is_at_breakpoint = !seen.comes_unasked && stops_.breakpoints.contains(seen.address) &&
                                pass_.sightings_passed < goal_.sightings.size();
  if (!watched && !is_at_breakpoint) return {};
  pass_.hit = {.watched = is_at_breakpoint ? std::nullopt : watched, .sightings_passed = pass_.sightings_passed};
  if (is_at_breakpoint && !learns_landmarks_) pass_.hit->glimpse = TRY(Glimpse::Of(debuggee, stops_.watches));
  pass_.hit_index = pass_.now.sightings.size() - 1;
  return {};
}

// A simulator stores most of its signals in every cycle, and gdb would pass over those that stay the same one by one.
Result<std::optional<abi::Address>> InstantSearch::FindWatchHit(Debuggee& debuggee, const Pause& pause) {
  constexpr std::array kAfterStores = {Why::kWatch, Why::kMerge, Why::kJoined, Why::kJoinedPart};
  if (std::ranges::count(kAfterStores, pause.why) == 0) return std::nullopt;
  const std::vector<Bytes> before = std::exchange(pass_.watched_contents, TRY(debuggee.ReadWatched(stops_)));
  for (std::size_t i = 0; i < before.size(); ++i) {
    const auto& [range, reads_too] = stops_.watches[i];
    if (before[i] != pass_.watched_contents[i] || (reads_too && range.begin == pause.watched)) return range.begin;
  }
  return std::nullopt;
}

void InstantSearch::SettleHit() {
  if (const auto index = std::exchange(pass_.hit_index, std::nullopt); index && pass_.hit) {
    pass_.hit->instant = pass_.now.At(*index, pass_.complete_from);
  }
}

Result<> InstantSearch::BeginSearching(Debuggee& debuggee, std::uint64_t progress) {
  pass_.searched_from = progress == TaskPosition::kFailing ? debuggee.progress().last_counted() : progress;
  pass_.sees_goal = true;
  pass_.watched_contents = TRY(debuggee.ReadWatched(stops_));
  SetStops(debuggee);
  return {};
}

void InstantSearch::SetStops(Debuggee& debuggee) const {
  Stops stops = is_skipping() ? Stops() : stops_;
  if (pass_.sees_goal && ends_at_goal()) stops.Add(goal_.sightings[pass_.sightings_passed].trigger());
  debuggee.SetStops(stops);
}

}  // namespace tine
