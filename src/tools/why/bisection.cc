#include "tools/why/bisection.h"

#include <algorithm>
#include <cmath>
#include <ranges>

namespace tine {

std::optional<std::size_t> Bisection::last_good() const {
  for (const auto& [place, verdict] : verdicts_ | std::views::reverse) {
    if (verdict == TrialVerdict::kPasses) return place;
  }
  return std::nullopt;
}

std::size_t Bisection::first_bad() const {
  const auto fails = [](const auto& tried) { return tried.second == TrialVerdict::kFails; };
  return std::find_if(verdicts_.lower_bound(last_good().value_or(0)), verdicts_.end(), fails)->first;
}

std::vector<std::size_t> Bisection::UntriedAfterFirstBad() const {
  std::vector<std::size_t> places;
  const std::size_t bad = first_bad();
  for (std::size_t place = verdicts_.rbegin()->first; place > bad; --place) {
    if (!verdicts_.contains(place)) places.push_back(place);
  }
  return places;
}

std::vector<std::size_t> Bisection::Next(std::size_t most) const {
  const std::optional<std::size_t> good = last_good();
  std::vector<std::size_t> open;  // The latest first.
  for (std::size_t place = first_bad(); place-- > good.value_or(0);) {
    if (!verdicts_.contains(place)) open.push_back(place);
  }
  if (open.size() <= most) return open;
  std::vector<std::size_t> chosen;
  for (std::size_t i = 1, back = 0; i <= most; ++i) {
    const double share = static_cast<double>(i) / static_cast<double>(most);
    back = good ? i * (open.size() + 1) / (most + 1)
                : std::max<std::size_t>(back + 1, std::lround(std::pow(open.size(), share)));
    chosen.push_back(open.at(back - 1));
  }
  return chosen;
}

}  // namespace tine
