#include "tools/debug/rewinder.h"

#include "base/threads.h"
#include "tools/debug/instant_search.h"

namespace tine {
namespace {

using Why = Pause::Why;

constexpr std::size_t kFirstMostSteps = 256;

// Takes over at one instant, and steps towards a later one.
class Stepper final : public Debuggee::Driver {
 public:
  Stepper(const InstantSearch& search, std::span<const Sighting> ahead, std::size_t most_steps,
          std::span<const Tracer::Watch> watches)
      : search_(search), ahead_(ahead), steps_left_(most_steps), watches_(watches) {}

  Result<Resume> OnPause(Debuggee& debuggee, const Pause& pause) override {
    if (pause.why == Why::kGlance || pause.why == Why::kInterrupt) return Resume{.step = true};
    const Sighting seen = TRY(Sighting::Of(debuggee, pause));
    const bool is_first = trace_.sightings.empty();
    if (is_first) trace_ = search_.goal();
    const std::size_t seen_before = trace_.sightings.size();
    if (trace_.sightings.empty() || !is_first) {
      // For a few instructions of the runtime's, the count of ticks is half changed. Nothing could lead back there.
      if (seen.progress >= trace_.progress() && seen.progress <= ahead_.front().progress)
        trace_.sightings.push_back(seen);
      if (seen == ahead_.front()) ahead_ = ahead_.subspan(1);
    }
    if (is_first || trace_.sightings.size() > seen_before) glimpses_.push_back(TRY(Glimpse::Of(debuggee, watches_)));
    if (has_arrived() || --steps_left_ == 0) return Fail(ErrorKind::kCancelled, "it has stepped enough");
    // A step passes over the instruction after one that is emulated.
    debuggee.SetStops({.breakpoints = {ahead_.front().address}});
    return Resume{.step = true, .passes_breakpoint = true};
  }

  bool has_arrived() const { return ahead_.empty(); }
  bool is_done() const { return has_arrived() || steps_left_ == 0; }
  const Instant& trace() const { return trace_; }
  const auto& glimpses() const { return glimpses_; }

 private:
  const InstantSearch& search_;
  std::span<const Sighting> ahead_;
  std::size_t steps_left_;
  std::span<const Tracer::Watch> watches_;
  Instant trace_;
  std::vector<std::shared_ptr<const Glimpse>> glimpses_;
};

}  // namespace

Rewinder::Rewinder(PastTask& task, DebugTarget target)
    : target_(std::move(target)), replayer_(task, /*is_paced=*/false), landmarks_(*task.past().context().program) {}

void Rewinder::Prepare(const Instant& from) {
  auto promise = std::make_shared<std::promise<Result<Trace>>>();
  prepared_for_ = from.sightings;
  prepared_ = promise->get_future();
  preparing_ = StartThread([this, from, promise](const std::stop_token& stop) {
    promise->set_value(Rewinder(replayer_.task(), target_).TraceUpTo(from, {}, stop));
  });
}

Result<> Rewinder::AwaitPreparation(const std::stop_token& stop) {
  constexpr std::chrono::milliseconds kBetweenLooks{20};
  while (prepared_.wait_for(kBetweenLooks) != std::future_status::ready) {
    if (stop.stop_requested()) return Fail(ErrorKind::kCancelled, "interrupted");
  }
  if (Result<Trace> trace = prepared_.get()) trace_ = *std::move(trace);
  return {};
}

Result<Rewinder::Landing> Rewinder::StepBack(const Instant& from, const Stops& stops, const std::stop_token& stop) {
  if (from.sightings.empty()) return Landing{.pause = {.why = Why::kNoHistory}};
  if (prepared_.valid() && from.sightings == prepared_for_) TRY(AwaitPreparation(stop));
  if (!trace_.has_step_before(from)) trace_ = TRY(TraceUpTo(from, stops, stop));
  if (trace_.glimpses.size() <= 1) return Landing{.pause = {.why = Why::kNoHistory}};

  std::vector<Sighting>& steps = trace_.steps.sightings;
  const Sighting left = steps.back();
  steps.pop_back();
  trace_.glimpses.pop_back();
  // A crash comes where the last step had ended.
  if (left.comes_unasked && left.address == steps.back().address) return StepBack(trace_.end(), stops, stop);
  return Landing{.instant = trace_.end(), .pause = {.why = Why::kStep}, .glimpse = trace_.glimpses.back()};
}

Result<Rewinder::Landing> Rewinder::ContinueBack(const Instant& from, const Stops& stops, const std::stop_token& stop) {
  std::optional<InstantSearch::Hit> hit;
  if (!stops.empty() && !from.sightings.empty())
    hit = TRY(InstantSearch(replayer_, target_, from, stop).FindLastHit(stops));
  if (!hit) return Landing{.pause = {.why = Why::kNoHistory}};
  if (!hit->watched)
    return Landing{.instant = hit->instant, .pause = {.why = Why::kBreakpoint}, .glimpse = hit->glimpse};
  Landing landing = TRY(StepBack(hit->instant, stops, stop));
  landing.pause = {.why = Why::kWatch, .watched = *hit->watched};
  return landing;
}

// Steps are slow, so they begin at the last landmark. If that is too far back, they show where better ones are.
Result<Rewinder::Trace> Rewinder::TraceUpTo(const Instant& end, const Stops& stops, const std::stop_token& stop) {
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
    Stepper stepper(search, std::span(end.sightings).subspan(last.sightings_passed), most_steps, stops.watches);
    const Result<TaskResult> ended = search.Reach(stepper);
    if (!stepper.is_done()) {
      TRY(ended);
      return Fail(ErrorKind::kNotFound, "a replay does not step to this place again");
    }
    const Instant& steps = stepper.trace();
    if (stepper.has_arrived()) {
      return Trace{.steps = steps,
                   .first_step = std::max<std::size_t>(last.instant.sightings.size(), 1) - 1,
                   .glimpses = stepper.glimpses()};
    }
    for (const Sighting& seen : steps.sightings) landmarks_.AddExits(seen.address, landmarks);
    landmarks.insert(steps.sightings.back().address);
  }
}

}  // namespace tine
