#include "toolchain/kernel/process/stopwatch.h"

#include <algorithm>
#include <map>
#include <vector>
#include "toolchain/kernel/process/process.h"

namespace tine::kernel {
namespace {

// So work of a second or more is never timed as less, even in whole seconds.
constexpr Nanoseconds kLeastReach = kSecond;
constexpr std::uint64_t kLapsOfLaterSurvey = 32;
constexpr std::uint64_t kFirstThinning = 4, kMostThinning = 32;
// Shorter laps cost more in their calls than in their counting.
constexpr Nanoseconds kShortestGuess = 100'000;
constexpr Nanoseconds kBriefLap = kSecond / 10;
// One tick of `times`.
constexpr Nanoseconds kLeastRunTime = kSecond / 100;

constinit Nanoseconds work = 0;
constinit Nanoseconds count_until = 0;
constinit Nanoseconds count_for_files_until = 0;
constinit Nanoseconds last_uncounted_work = 0;
constinit std::vector<const Stopwatch*> running;  // Those that were read since the last work that was not counted.
constinit const Stopwatch* quiet = nullptr;

Stopwatch& StopwatchOf(const Process& process) {
  static std::map<std::uint64_t, Stopwatch> by_program;
  return by_program[process.program->number];
}

void PlanCounting() {
  count_until = count_for_files_until;
  for (const Stopwatch* watch : running) count_until = std::max(count_until, watch->CountsUntil(watch == quiet));
}

}  // namespace

Nanoseconds Stopwatch::Reach() const { return std::max(kLeastReach, 4 * usual_lap_); }

void Stopwatch::Read(Nanoseconds work) {
  const Nanoseconds last = std::exchange(read_at_, work);
  if (last == kNever) return;
  if (is_surveying_) return Survey(std::min(work - last, Reach()));
  counted_ -= std::min({counted_, work - last, Probe()});
  if (counted_ == 0) BeginSurvey();
}

bool Stopwatch::SurveyIfBrief() {
  if (is_surveying_ || usual_lap_ >= kBriefLap) return false;
  BeginSurvey();
  return true;
}

void Stopwatch::BeginSurvey() {
  is_surveying_ = true;
  counted_ = laps_ = 0;
  squares_ = 0;
}

void Stopwatch::Survey(Nanoseconds lap) {
  counted_ += lap;
  squares_ += static_cast<double>(lap) * static_cast<double>(lap);
  const bool is_first = thinning_ == 1;
  if (counted_ < kLeastReach && (is_first || ++laps_ < kLapsOfLaterSurvey)) return;
  // Each lap weighs as much as it is long, since the short ones will be counted whole.
  usual_lap_ = static_cast<Nanoseconds>(squares_ / static_cast<double>(counted_));
  thinning_ = std::clamp(2 * thinning_, kFirstThinning, kMostThinning);
  is_surveying_ = false;
  if (usual_lap_ < kShortestGuess) BeginSurvey();
}

void NoteReadingOfClock() {
  Process& process = ThisProcess();
  // Nothing had begun to time its work, but it may still ask how long it has run.
  if (process.has_worked_uncounted && process.run_time < kLeastRunTime) {
    ThisThread().run_time += kLeastRunTime - std::exchange(process.run_time, kLeastRunTime);
  }
  Stopwatch& watch = StopwatchOf(process);
  watch.Read(work);
  quiet = &watch;
  std::erase_if(running, [&](const Stopwatch* other) {
    return other == &watch || std::max(other->CountsUntil(false), other->GuessOfEnd()) <= work;
  });
  running.push_back(&watch);
  PlanCounting();
}

void NoteOtherCall() {
  if (std::exchange(quiet, nullptr) != nullptr) PlanCounting();
}

void NoteStartOfProgram() {
  for (const Process* process = ThisProcess().parent; process != nullptr; process = process->parent) {
    if (Stopwatch& watch = StopwatchOf(*process); watch.SurveyIfBrief()) running.push_back(&watch);
  }
  PlanCounting();
}

void CountWorkFor(Nanoseconds time) {
  count_for_files_until = std::max(count_for_files_until, work + time);
  PlanCounting();
}

Nanoseconds TimeToCount() { return count_until - std::min(count_until, work); }
void NoteWork(Nanoseconds time) { work += time; }

Nanoseconds BeginUncountedWork() {
  ThisProcess().has_worked_uncounted = true;
  Nanoseconds end = work;
  for (const Stopwatch* watch : running) end = std::max(end, watch->GuessOfEnd());
  running.clear();
  last_uncounted_work = Now() + (end - work);
  return end - work;
}

Nanoseconds LastUncountedWork() { return last_uncounted_work; }

}  // namespace tine::kernel
