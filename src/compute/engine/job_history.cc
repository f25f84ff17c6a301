#include "compute/engine/job_history.h"

#include <algorithm>
#include <ranges>

namespace tine::engine {
namespace {

using namespace std::chrono_literals;
using schedule::Duration;
using schedule::Effort;

constexpr std::size_t kMostChildren = 1 << 17;
constexpr std::uint32_t kWidestFork = 1 << 20;
constexpr std::uint32_t kMostKinds = 1024;  // The sample of each is lent by itself.
constexpr double kMostSeconds = 1e6;
constexpr double kMostCost = 1e100;
constexpr std::uint64_t kMostBytes = 1ULL << 48;

double CostOf(const ChildHint& hint) {
  const double cost = hint.cost.value_or(0);
  return cost > 0 ? std::min(cost, kMostCost) : 0;  // It may not be a number.
}

Effort MedianOf(const schedule::Efforts& run) {
  std::vector<Effort> efforts;
  std::ranges::copy(std::views::values(run.notable), std::back_inserter(efforts));
  std::ranges::sort(efforts, std::greater(), &Effort::time);
  const std::size_t middle = boost::icl::length(run.passed) / 2;
  return middle < efforts.size() ? efforts[middle] : Effort();
}

// The `unknown` that are alone of their kind, or of one beyond the largest so many, are taken for one kind together;
// unless there is a usual length for them.
std::vector<std::uint32_t> NumberKinds(std::span<const ChildHint> hints, const std::vector<std::uint32_t>& unknown,
                                       bool has_usual) {
  std::map<std::uint32_t, std::vector<std::uint32_t>> by_kind;
  for (const std::uint32_t index : unknown) by_kind[hints[index].kind.value_or(0)].push_back(index);
  std::vector<std::vector<std::uint32_t>> groups;
  std::ranges::move(std::views::values(by_kind), std::back_inserter(groups));
  std::ranges::sort(groups, {}, [](const auto& group) { return std::pair(-std::ssize(group), group.front()); });
  std::vector<std::uint32_t> kinds(unknown.empty() ? 0 : hints.size(), schedule::Kinds::kNone);
  for (std::uint32_t number = 0; const std::vector<std::uint32_t>& group : groups) {
    const bool is_own_kind = group.size() > 1 && number < kMostKinds;
    if (!is_own_kind && has_usual) break;
    for (const std::uint32_t index : group) kinds[index] = number;
    if (is_own_kind) ++number;
  }
  return kinds;
}

}  // namespace

ChildKey KeyOfChild(std::string_view name, std::uint32_t number) {
  return name.empty() ? ChildKey{number} : schedule::FingerprintOf(AsBytes(name));
}

bool JobHistory::IsNews(const schedule::Efforts& run) const {
  const bool is_empty = children.empty() && at_least.empty();
  return !run.notable.empty() || !run.cut_short.empty() || (!run.passed.empty() && !is_empty);
}

void JobHistory::Add(const schedule::Efforts& run, const std::map<std::uint32_t, ChildKey>& named) {
  const auto key_of = [&](std::uint32_t number) {
    return named.contains(number) ? named.at(number) : KeyOfChild("", number);
  };
  if (at_least.size() + run.cut_short.size() > kMostChildren) at_least.clear();
  for (const auto& [number, effort] : run.cut_short) at_least[key_of(number)].RaiseTo(effort);
  if (children.size() + run.notable.size() > kMostChildren) children.clear();
  if (2 * boost::icl::length(run.passed) >= children.size()) usual = MedianOf(run);
  for (const schedule::Interval& numbers : run.passed) {
    for (std::uint32_t number = numbers.lower(); number < numbers.upper(); ++number) {
      const ChildKey key = key_of(number);
      at_least.erase(key);
      if (const auto notable = run.notable.find(number); notable != run.notable.end()) {
        children[key] = notable->second;
      } else if (usual == Effort()) {
        children.erase(key);
      } else if (children.size() < kMostChildren) {
        children[key] = {};
      }
    }
  }
}

schedule::Forecast JobHistory::Foresee(const ForkSpec& fork, std::span<const ChildHint> hints) const {
  if ((children.empty() && at_least.empty() && hints.empty()) || fork.count > kWidestFork) return {};
  const ChildHint no_hint;
  std::vector<std::pair<std::uint32_t, Duration>> least_times;
  schedule::Forecast forecast;
  std::vector<std::uint32_t> guessed;
  std::vector<std::uint32_t> unknown;
  double most_cost = 0;
  double measured_cost = 0;
  double measured_seconds = 0;
  for (std::uint32_t index = 0; index < fork.count; ++index) {
    const ChildHint& hint = index < hints.size() ? hints[index] : no_hint;
    const ChildKey key = KeyOfChild(hint.name, TaskId::FirstTryOf(fork.first_child + index));
    const auto past = children.find(key);
    Effort& effort = forecast.children.emplace_back(past != children.end() ? past->second : usual);
    if (const auto least = at_least.find(key); least != at_least.end()) {
      effort.RaiseTo({.memory_bytes = least->second.memory_bytes});
      least_times.emplace_back(index, least->second.time);
    }
    effort.memory_bytes = std::min(hint.memory_bytes.value_or(effort.memory_bytes), kMostBytes);
    if (hint.kind && !hint.cost && past == children.end() && !at_least.contains(key)) unknown.push_back(index);
    if (!hint.cost) continue;
    most_cost = std::max(most_cost, CostOf(hint));
    if (past == children.end()) {
      guessed.push_back(index);
    } else {
      measured_cost += CostOf(hint);
      measured_seconds += effort.time / 1.0s;
    }
  }
  const bool is_unit_known = measured_cost > 0 && measured_seconds > 0;
  const double unit =
      std::min(is_unit_known ? measured_seconds / measured_cost : 1, kMostSeconds / std::max(most_cost, 1 / kMostCost));
  for (const std::uint32_t index : guessed) {
    forecast.children[index].time = std::chrono::duration_cast<Duration>(CostOf(hints[index]) * unit * 1.0s);
  }
  for (const auto& [index, time] : least_times) forecast.children[index].RaiseTo({.time = time});
  forecast.is_guess = !guessed.empty() && !is_unit_known;
  if (!forecast.is_guess) forecast.kinds = NumberKinds(hints, unknown, /*has_usual=*/!children.empty());
  return forecast;
}

}  // namespace tine::engine
