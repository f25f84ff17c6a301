#include "tools/report/test_text.h"

#include <fmt/chrono.h>
#include <fmt/ranges.h>

#include "net/deadline.h"
#include "tools/report/live_tests.h"
#include "tools/report/outcome_text.h"
#include "tools/report/timeouts.h"

namespace tine {
namespace {

std::string NameSome(std::span<const TestCase* const> tests) {
  constexpr std::size_t kMostNamed = 20;
  std::vector<std::string> names;
  for (const TestCase* test : tests.first(std::min(tests.size(), kMostNamed))) names.push_back(OneLine(test->label()));
  if (tests.size() > kMostNamed) names.push_back(fmt::format("and {} more", tests.size() - kMostNamed));
  return fmt::to_string(fmt::join(names, ", "));
}

}  // namespace

RunStatus StatusLike(TestVerdict verdict) {
  using enum RunStatus;
  constexpr std::array kByVerdict = {kOk, kFailed, kFailed, kRunning, kQueued, kAborted, kAborted};
  return kByVerdict.at(std::to_underlying(verdict));
}

std::string CountTests(const TestCases& tests) {
  std::map<TestVerdict, std::size_t> counts;
  std::size_t repeats = 0;
  for (const TestCase& test : tests) {
    if (!test.task.is_root()) counts[test.verdict()] += test.count;
    if (test.is_repeat) repeats += test.count;
  }
  std::size_t total = 0;
  std::vector<std::string> parts;
  for (const auto& [verdict, count] : counts) {
    total += count;
    parts.push_back(fmt::format("{} {}", count, ToString(verdict)));
    if (verdict == TestVerdict::kPassed && repeats > 0) {
      parts.back() += fmt::format(" ({} different, and {} only repeated)", count - repeats, repeats);
    }
  }
  return total == 0 ? "no tests" : fmt::format("{}: {}", Counted(total, "test"), fmt::join(parts, ", "));
}

std::string CountGroup(const TestGroup& group) {
  const std::string count = fmt::format("{} {}", group.members.size(), ToString(group.verdict));
  if (group.is_new_error) return count + ", with a new error";
  return group.new_count == 0 ? count : fmt::format("{}, {} new", count, group.new_count);
}

std::string DescribeMember(const TestGroup::Member& member, std::string_view cluster_flag, const std::string& whose) {
  const TestCase& test = *member.test;
  std::vector<std::string> notes;
  if (!whose.empty()) notes.push_back(OneLine(whose));
  if (test.label() != test.task_word()) notes.push_back(OneLine(test.label()));
  if (test.seed) notes.push_back(fmt::format("seed {}", *test.seed));
  if (const auto time = SimulatedTimeOf(test)) notes.push_back(fmt::format("at time {}", *time));
  if (test.is_new()) notes.emplace_back("new");
  const char* verb = !IsFinished(member.run->status) ? "logs" : test.is_left_over ? "debug" : "replay";
  const std::string command =
      fmt::format("  tine {} {} --task {}{}", verb, ToString(member.run->id), test.task_word(), cluster_flag);
  return notes.empty() ? command : fmt::format("{:54}  # {}", command, fmt::join(notes, ", "));
}

std::string NameRunning(const TestCases& tests) {
  std::vector<std::string> parts;
  for (const TestCase* test : LongestRunning(tests, 3)) {
    parts.push_back(fmt::format("{} for {}", OneLine(test->label()),
                                DescribeDuration(test->running_for.value_or(std::chrono::seconds()))));
  }
  return fmt::to_string(fmt::join(parts, ", "));
}

std::string DescribeTimeLeft(std::chrono::nanoseconds time) {
  return fmt::format("about {} left, until {:%R}", DescribeDuration(time),
                     fmt::localtime((WallClock() + time) / std::chrono::seconds(1)));
}

std::string WarnOfNewLead(RunId run) {
  return fmt::format(
      "tine: run {} has changed its lead, so some that had failed may count as waiting or running for now",
      ToString(run));
}

std::string NameUnfinished(const TestCases& tests) {
  std::vector<const TestCase*> unfinished;
  for (const TestCase& test : tests) {
    if (test.verdict() == TestVerdict::kUnfinished && !test.task.is_root()) unfinished.push_back(&test);
  }
  return unfinished.empty() ? "" : fmt::format("{} unfinished: {}", unfinished.size(), NameSome(unfinished));
}

std::vector<std::string> DescribeWaivers(const TestCases& tests) {
  std::map<std::string_view, std::vector<const TestCase*>> waived;
  std::map<std::string_view, std::vector<const TestCase*>> passed;
  for (const TestCase& test : tests) {
    if (test.waived) waived[test.waived->reason].push_back(&test);
    if (!test.unneeded_waiver.empty()) passed[test.unneeded_waiver].push_back(&test);
  }
  std::vector<std::string> lines;
  for (const auto& [reason, some] : waived) {
    lines.push_back(OneLine(fmt::format("{} waived, for {}: {}", some.size(), reason, NameSome(some))));
  }
  for (const auto& [reason, some] : passed) {
    lines.push_back(OneLine(
        fmt::format("{} passed, and no longer in need of the waiver for {}: {}", some.size(), reason, NameSome(some))));
  }
  return lines;
}

std::string DescribeLabels(const Labels& labels) {
  std::string text;
  for (const auto& [name, value] : labels) text += fmt::format("{}{}={}", text.empty() ? "" : " ", name, value);
  return OneLine(text);
}

}  // namespace tine
