#pragma once

#include "tools/debug/glimpse.h"
#include "tools/debug/instant.h"
#include "tools/debug/skipper.h"

namespace tine {

// Replays a task towards an instant, as often as it takes. It is for one call.
class InstantSearch final : private Debuggee::Driver {
 public:
  struct Hit {
    Instant instant;
    std::optional<abi::Address> watched;     // Nothing, at a breakpoint.
    std::size_t sightings_passed = 0;        // Of the goal's.
    std::shared_ptr<const Glimpse> glimpse;  // At a breakpoint of FindLastHit's.
  };

  InstantSearch(PastTask::Replayer& replayer, DebugTarget target, Instant goal, std::stop_token stop);

  // Hands an execution to `heir` as it pauses at the goal, and returns how that ends.
  Result<TaskResult> Reach(Debuggee::Driver& heir);
  // With the shortcuts that have been made on the way.
  const Instant& goal() const { return goal_; }

  // The last arrival at one of the breakpoints before the goal; or, if that is later, the end of the last instruction
  // or join that changed a watched place, or touched one that is watched for reads too. That may be the goal itself.
  Result<std::optional<Hit>> FindLastHit(Stops stops);
  // Any arrival that is shortly before the goal: at one of these, or else wherever a replay is seen to pass.
  Result<std::optional<Hit>> FindNearArrival(std::set<abi::Address> landmarks);

 private:
  enum class End : std::uint8_t { kNotYet, kArrived, kOvershot, kUnsure, kLost };
  // In a long loop with no tick, the goal's own breakpoint is hit at every turn. So all of that tick is searched
  // without it first, in the hope that there is no hit, before the goal or after.
  enum class GoalsTick : std::uint8_t { kUntried, kWhole, kUpToGoal };
  // One execution.
  struct Pass {
    std::size_t sightings_passed = 0;
    std::size_t complete_from = 0;  // See Instant::At.
    Instant now;
    End end = End::kNotYet;
    std::unique_ptr<Skipper> skipper;
    bool sees_goal = true;  // Whether it would pause at the goal's next sighting.
    // No hit has been missed since this progress, and since the goal had so many shortcuts more than at first.
    std::uint64_t searched_from = 0;
    std::size_t shortcuts_before = 0;
    std::size_t shortcuts_made = 0;
    std::uint64_t traps_seen = 0;
    std::uint64_t avoidable_traps = 0;
    std::optional<abi::Address> last_glance;
    std::uint64_t first_progress = 0;
    std::chrono::nanoseconds began{};
    std::optional<std::chrono::nanoseconds> entered_goals_tick;  // By the task's processor time.
    std::vector<Bytes> watched_contents;
    std::optional<Hit> hit;
    std::optional<std::size_t> hit_index;  // In `now`, until its instant has been worked out.
  };

  Result<Resume> OnPause(Debuggee& debuggee, const Pause& pause) override;
  Result<> OnCall(Debuggee& debuggee) override;
  void OnJoin(const Debuggee& debuggee, std::optional<std::uint64_t> number) override;
  bool wants_text() const override { return is_handed_over() && heir_->wants_text(); }
  void OnText(abi::Stream stream, ByteView text) override;
  void OnNotice(std::string_view line) override;

  Result<TaskResult> RunPass();
  // After a pass that has not settled it. False if there is nothing earlier.
  Result<bool> PrepareNextPass();

  bool ends_at_goal() const { return last_progress_ == goal_.progress() && goals_tick_ != GoalsTick::kWhole; }
  bool is_skipping() const { return pass_.skipper && pass_.skipper->is_skipping(); }
  bool is_handed_over() const { return heir_ != nullptr && pass_.end == End::kArrived; }
  Result<> EndIfPast(std::uint64_t progress);
  bool MayBePastGoal(std::uint64_t progress) const {
    return goals_tick_ == GoalsTick::kWhole && progress == goal_.progress();
  }
  std::unexpected<Error> EndPass(End end);
  Result<> SkipIfWorthIt(Debuggee& debuggee, const Pause& pause, std::uint64_t progress);
  Result<Resume> Arrive(Debuggee& debuggee, const Pause& pause);
  Result<> CheckpointIfDue(Debuggee& debuggee, const Pause& pause, std::uint64_t progress);
  bool IsNearItsEnd(const Debuggee& debuggee, std::uint64_t progress) const;
  Result<> Notice(Debuggee& debuggee, const Pause& pause);
  Result<std::optional<abi::Address>> FindWatchHit(Debuggee& debuggee, const Pause& pause);
  void SettleHit();
  Result<> BeginSearching(Debuggee& debuggee, std::uint64_t progress);
  void SetStops(Debuggee& debuggee) const;

  PastTask::Replayer& replayer_;
  const DebugTarget target_;
  const std::stop_token stop_;
  Instant goal_;
  Stops stops_;
  Debuggee::Driver* heir_ = nullptr;

  std::uint64_t last_progress_ = goal_.progress();  // What follows this, up to the goal, has no hit.
  std::uint64_t starts_before_ = last_progress_;
  std::uint64_t patience_ = Skipper::kFirstPatience;
  unsigned losses_ = 0;
  bool learns_landmarks_ = false;
  bool has_overshot_ = false;
  GoalsTick goals_tick_ = GoalsTick::kUntried;
  std::set<Hash> skipped_from_;  // By Checkpoint::contents.
  Instant::Shortcut start_;
  Pass pass_;
};

}  // namespace tine
