#include "tools/debug/rewinder.h"

#include "tools/debug/instant_search.h"

namespace tine {
namespace {

using Why = Pause::Why;

constexpr std::size_t kFirstMostSteps = 256;

// Takes over at one instant, and steps towards a later one.
class Stepper final : public Debuggee::Driver {
 public:
  Stepper(const InstantSearch& search, std::span<const Sighting> ahead, std::size_t most_steps)
      : search_(search), ahead_(ahead), steps_left_(most_steps) {}

  Result<Resume> OnPause(Debuggee& debuggee, const Pause& pause) override {
    if (pause.why == Why::kGlance || pause.why == Why::kInterrupt) return Resume{.step = true};
    const Sighting seen = TRY(Sighting::Of(debuggee, pause));
    const bool is_first = trace_.sightings.empty();
    if (is_first) trace_ = search_.goal();
    if (trace_.sightings.empty() || !is_first) {
      // For a few instructions of the runtime's, the count of ticks is half changed. Nothing could lead back there.
      if (seen.progress >= trace_.progress() && seen.progress <= ahead_.front().progress)
        trace_.sightings.push_back(seen);
      if (seen == ahead_.front()) ahead_ = ahead_.subspan(1);
    }
    if (has_arrived() || --steps_left_ == 0) return Fail(ErrorKind::kCancelled, "it has stepped enough");
    // A step passes over the instruction after one that is emulated.
    debuggee.SetStops({.breakpoints = {ahead_.front().address}});
    return Resume{.step = true, .passes_breakpoint = true};
  }

  bool has_arrived() const { return ahead_.empty(); }
  bool is_done() const { return has_arrived() || steps_left_ == 0; }
  const Instant& trace() const { return trace_; }

 private:
  const InstantSearch& search_;
  std::span<const Sighting> ahead_;
  std::size_t steps_left_;
  Instant trace_;
};

}  // namespace

Rewinder::Rewinder(PastTask& task, const DebugTarget& target)
    : target_(target), replayer_(task, /*is_paced=*/false), landmarks_(*task.past().context().program) {}

Result<Rewinder::Landing> Rewinder::StepBack(const Instant& from, const std::stop_token& stop) {
  const auto has_earlier_step = [this] { return trace_.sightings.size() > first_step_ + 1; };
  if (from.sightings.empty()) return Landing{.pause = {.why = Why::kNoHistory}};
  if (!has_earlier_step() || EndOfTrace().sightings != from.sightings) TRY(TraceUpTo(from, stop));
  if (!has_earlier_step()) return Landing{.pause = {.why = Why::kNoHistory}};

  const Sighting left = trace_.sightings.back();
  trace_.sightings.pop_back();
  // A crash comes where the last step had ended.
  if (left.comes_unasked && left.address == trace_.sightings.back().address) return StepBack(EndOfTrace(), stop);
  return Landing{.instant = EndOfTrace(), .pause = {.why = Why::kStep}};
}

Result<Rewinder::Landing> Rewinder::ContinueBack(const Instant& from, const Stops& stops, const std::stop_token& stop) {
  std::optional<InstantSearch::Hit> hit;
  if (!stops.empty() && !from.sightings.empty())
    hit = TRY(InstantSearch(replayer_, target_, from, stop).FindLastHit(stops));
  if (!hit) return Landing{.pause = {.why = Why::kNoHistory}};
  if (!hit->watched) return Landing{.instant = hit->instant, .pause = {.why = Why::kBreakpoint}};
  return Landing{.instant = TRY(StepBack(hit->instant, stop)).instant,
                 .pause = {.why = Why::kWatch, .watched = *hit->watched}};
}

// Steps are slow, so they begin at the last landmark. If that is too far back, they show where better ones are.
Result<> Rewinder::TraceUpTo(const Instant& end, const std::stop_token& stop) {
  std::set<abi::Address> landmarks;
  landmarks_.AddBefore(end.sightings.back().address, landmarks);
  if (landmarks.contains(end.sightings.back().address)) {
    landmarks_.AddBefore(end.sightings.back().top_of_stack, landmarks);  // It has just been called.
  }
  landmarks.insert(end.sightings.back().address);  // It may be in a loop.
  for (std::size_t most_steps = kFirstMostSteps;; most_steps += most_steps / 2) {
    const InstantSearch::Hit last =
        TRY(InstantSearch(replayer_, target_, end, stop).FindNearArrival(landmarks)).value_or(InstantSearch::Hit());
    InstantSearch search(replayer_, target_, last.instant, stop);
    Stepper stepper(search, std::span(end.sightings).subspan(last.sightings_passed), most_steps);
    const Result<TaskResult> ended = search.Reach(stepper);
    if (!stepper.is_done()) {
      TRY(ended);
      return Fail(ErrorKind::kNotFound, "a replay does not step to this place again");
    }
    trace_ = stepper.trace();
    first_step_ = std::max<std::size_t>(last.instant.sightings.size(), 1) - 1;
    if (stepper.has_arrived()) return {};
    for (const Sighting& seen : trace_.sightings) landmarks_.AddExits(seen.address, landmarks);
    landmarks.insert(trace_.sightings.back().address);
  }
}

}  // namespace tine
