#include "compute/schedule/sources.h"

#include <ranges>

namespace tine::schedule {
namespace {

using namespace std::chrono_literals;

// In blobs. 64 of them are 4 MiB: several round trips' worth on any link within a site.
constexpr double kLeastWindow = 8;
constexpr double kMostWindow = 64;
constexpr std::size_t kMostAsked = 1024;  // Of all sources together.
constexpr std::size_t kLeastBurst = 16;
constexpr Duration kPromptFetch = 400ms;

constexpr Duration kLeastLagOfSlow = 500ms;
constexpr Duration kLongestRest = 2s;
constexpr int kSlowFactor = 4;
constexpr int kSamplesOfLag = 16;
constexpr Duration kBetweenMedians = 100ms;

}  // namespace

void Sources::Queue(NodeId node, Ref guess) {
  if (!queued_.insert(guess.hash).second) return;
  Source& source = sources_[node];
  source.guesses.push_back(std::move(guess));
  NoteIfReady(node, source);
}

std::optional<Sources::Guess> Sources::TakeGuess() {
  const auto can_serve = [&] {
    const Source& source = sources_.at(last_served_);
    return !source.guesses.empty() && source.has_room() && asked_ < kMostAsked;
  };
  while (!is_in_burst_ || !can_serve()) {
    if (std::exchange(is_in_burst_, false)) NoteIfReady(last_served_, sources_.at(last_served_));
    if (ready_.empty() || asked_ + kLeastBurst > kMostAsked) return std::nullopt;
    const auto next = ready_.upper_bound(last_served_);
    last_served_ = ready_.extract(next != ready_.end() ? next : ready_.begin()).value();
    is_in_burst_ = true;
  }
  std::deque<Ref>& guesses = sources_.at(last_served_).guesses;
  Guess guess{last_served_, std::move(guesses.front())};
  guesses.pop_front();
  queued_.erase(guess.ref.hash);
  return guess;
}

void Sources::DropGuesses() {
  for (Source& source : sources_ | std::views::values) source.guesses.clear();
  queued_.clear();
}

bool Sources::HasRoom(NodeId node) const {
  const auto found = sources_.find(node);
  return found == sources_.end() || found->second.has_room();
}

void Sources::OnAsked(NodeId node) {
  Source& source = sources_[node];
  if (source.asked++ == 0) source.owing_since = link_.now();
  ++asked_;
}

void Sources::OnSettled(NodeId node) {
  Source& source = sources_.at(node);
  --source.asked;
  --asked_;
  NoteIfReady(node, source);
}

// Blobs wait in their holder's memory, and if it has many readers a long queue would look like a loss. So its window is
// as wide as keeps them prompt.
void Sources::OnDelivered(NodeId node, Duration took) {
  Source& source = sources_.at(node);
  source.window = std::clamp(source.window + (took > kPromptFetch ? -0.5 : 1), kLeastWindow, kMostWindow);
  source.lag += (took - source.lag) / (source.lag == 0s ? 1 : kSamplesOfLag);
  source.owing_since = link_.now();
}

void Sources::OnGivenUp(NodeId node, Duration lag) {
  Source& source = sources_.at(node);
  source.lag = std::max(source.lag, lag);
  source.busy_until = link_.now() + std::min(lag, kLongestRest);
}

std::optional<Duration> Sources::LagIfSlow(NodeId node) const {
  const auto found = sources_.find(node);
  if (found == sources_.end() || usual_lag_ == 0s) return std::nullopt;
  const Source& source = found->second;
  // One that has nothing to send is tried again, and so is kept as busy as it can be.
  if (source.asked == 0 && link_.now() >= source.busy_until) return std::nullopt;
  const Duration lag = LagOf(source);
  if (lag < std::max(link_.peers().Scaled(kLeastLagOfSlow), kSlowFactor * usual_lag_)) return std::nullopt;
  return lag;
}

void Sources::Tick() {
  if (link_.now() < next_tick_ || asked_ == 0) return;
  next_tick_ = link_.now() + kBetweenMedians;
  std::vector<Duration> lags;
  for (const Source& source : sources_ | std::views::values) {
    if (source.lag > 0s) lags.push_back(LagOf(source));
  }
  if (lags.empty()) return;
  const auto median = lags.begin() + ((std::ssize(lags) - 1) / 2);
  std::ranges::nth_element(lags, median);
  usual_lag_ = *median;
}

Duration Sources::LagOf(const Source& source) const {
  if (source.asked == 0) return source.lag;
  // A lone task's guesses reach far ahead of it. But when many wait, each guess is for one of them.
  const std::size_t queued = link_.node().fetching > link_.options().slots ? source.guesses.size() : 0;
  const auto turns = static_cast<std::int64_t>(1 + (static_cast<double>(queued) / source.window));
  return std::max(source.lag * turns, link_.now() - source.owing_since);
}

void Sources::NoteIfReady(NodeId node, const Source& source) {
  if (!source.guesses.empty() && 4 * static_cast<double>(source.asked) <= 3 * source.window) ready_.insert(node);
}

}  // namespace tine::schedule
