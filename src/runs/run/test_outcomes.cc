#include "runs/run/test_outcomes.h"

#include <ranges>

namespace tine {
namespace {

TestOutcome OutcomeOf(std::optional<std::string> failure, const TestEnd& end) {
  using enum TestOutcome::Verdict;
  if (failure && end.is_cancelled) return {.reason = *std::move(failure)};
  if (!failure) return {.verdict = kPassed, .cpu_time = end.cpu_time, .is_repeat = end.is_repeat};
  return {.verdict = end.timed_out ? kTimeout : kFailed,
          .reason = *std::move(failure),
          .cpu_time = end.cpu_time,
          .findings = end.findings};
}

TestOutcome OutcomeOf(const Leftover& leftover) {
  if (leftover.verdict == Leftover::Verdict::kUnfinished) return {.reason = leftover.reason};
  const bool has_failed = leftover.verdict == Leftover::Verdict::kFailed;
  return OutcomeOf(has_failed ? std::optional(leftover.reason) : std::nullopt, leftover.test.value_or(TestEnd()));
}

}  // namespace

Result<std::vector<TestOutcome>> ReadTestOutcomes(const RunRecord& record, const TestList& list, BlobSource& source) {
  std::vector<TestOutcome> outcomes(list.tests.size());
  TRY(VisitSteps(record, source, [&](const Step& step) {
    if (step.task.depth() != 1 || step.task.number() >= outcomes.size()) return;
    outcomes[step.task.number()] = OutcomeOf(step.WhyNotPassed(), step.test.value_or(TestEnd()));
  }));
  const std::vector<Leftover> leftovers = TRY(ReadLeftovers(record, source));
  // A test whose files could not be kept is listed twice, and first as unfinished, which is what counts.
  for (const Leftover& leftover : leftovers | std::views::reverse) {
    const std::size_t end = std::min(std::size_t{leftover.first} + leftover.count, outcomes.size());
    for (std::size_t test = leftover.first; test < end; ++test) outcomes[test] = OutcomeOf(leftover);
  }
  return outcomes;
}

}  // namespace tine
