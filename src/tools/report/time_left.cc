#include "tools/report/time_left.h"

#include <unordered_map>

namespace tine {
namespace {

using namespace std::chrono_literals;
using Seconds = std::chrono::duration<double>;

constexpr double kMostDisagreement = 2;

class Expectations {
 public:
  Expectations(const TestCases& tests, const TestCases& before) {
    for (const TestCase& test : before) {
      if (test.cpu_time) last_time_[test.name] = *test.cpu_time;
    }
    Seconds now{};
    Seconds then{};
    for (const TestCase& test : tests) {
      if (!test.cpu_time) continue;
      Sum& section = sections_[test.section()];
      section = {section.time + *test.cpu_time, section.count + 1};
      if (const auto last = last_time_.find(test.name); last != last_time_.end()) {
        now += *test.cpu_time;
        then += last->second;
      }
    }
    if (then > 0s) scale_ = now / then;
  }

  std::optional<Seconds> Of(const TestCase& test) const {
    if (const auto last = last_time_.find(test.name); last != last_time_.end()) return last->second * scale_;
    const auto section = sections_.find(test.section());
    if (section == sections_.end()) return std::nullopt;
    return section->second.time / section->second.count;
  }

 private:
  struct Sum {
    Seconds time{};
    std::size_t count = 0;
  };

  std::unordered_map<std::string_view, Seconds> last_time_;
  std::unordered_map<std::string_view, Sum> sections_;
  double scale_ = 1;
};

}  // namespace

std::optional<std::chrono::nanoseconds> EstimateTimeLeft(const TestCases& tests, const TestCases& before,
                                                         const ListPace& pace) {
  const Expectations expectations(tests, before);
  // Which of those that are shown as running have a slot is not known, so each has its share.
  const auto shown = std::ranges::count_if(tests, [](const TestCase& test) { return test.running_for.has_value(); });
  const double share = std::min(1.0, static_cast<double>(pace.busy_slots) / std::max<double>(shown, 1));
  Seconds done{};
  Seconds left{};
  Seconds longest{};
  Seconds most_overdue{};
  for (const TestCase& test : tests) {
    if (!test.is_pending) {
      done += test.cpu_time.value_or(0s);
      continue;
    }
    const std::optional<Seconds> expected = expectations.Of(test);
    if (!expected) return std::nullopt;
    const Seconds running_for = test.running_for.value_or(0s);
    const Seconds used = std::min(running_for, *expected) * share;
    done += used;
    left += *expected - used;
    longest = std::max(longest, *expected - used);
    most_overdue = std::max(most_overdue, running_for - *expected);
  }
  if (pace.busy_slots == 0 || done == 0s || longest == 0s) return std::nullopt;
  const Seconds by_slots = std::max(longest, left / pace.busy_slots);
  const Seconds by_rate = std::max<Seconds>(longest, left / done * pace.age);
  const auto [shorter, longer] = std::minmax(by_slots, by_rate);
  if (longer > shorter * kMostDisagreement || most_overdue > longer) return std::nullopt;
  return std::chrono::round<std::chrono::nanoseconds>(
      std::min<Seconds>((shorter + longer) / 2, std::chrono::years(100)));
}

}  // namespace tine
