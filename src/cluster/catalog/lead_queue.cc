#include "cluster/catalog/lead_queue.h"

#include <algorithm>

namespace tine {
namespace {

using namespace std::chrono_literals;

// A flood is more than one arrival in this time, after the first few.
constexpr auto kCalmGap = 500ms;
constexpr int kFirstFew = 4;
constexpr auto kLongestFloodMemory = 4s;  // So a lull of a second or two does not end a flood.

}  // namespace

bool LeadQueue::Add(RunId run, Place place, Time now) {
  User& user = users_[place.user];
  if (!place.started_before && user.waiting.size() >= limits_.waiting_per_user) return false;
  const bool outranked =
      !user.waiting.empty() && places_.at(std::get<RunId>(*user.waiting.begin())).priority > place.priority;
  const bool alone = !place.started_before && CameAlone(now);
  if (alone && !outranked && running_ + head_starts_.size() < limits_.total() && Fits(place)) head_starts_.insert(run);
  user.waiting.insert(TurnOf(run, place));
  places_.emplace(run, std::move(place));
  return true;
}

std::optional<LeadQueue::Start> LeadQueue::Next() {
  if (!head_starts_.empty()) return Start{Take(head_starts_.extract(head_starts_.begin()).value()), true};
  const User* best = nullptr;
  const auto standing = [](const User& user) {
    const auto& [is_new, rank, submit_time, run] = *user.waiting.begin();
    return std::tuple(user.running.size(), is_new, submit_time, run);
  };
  for (const auto& [name, user] : users_) {
    if (MayStart(user) && (best == nullptr || standing(user) < standing(*best))) best = &user;
  }
  if (best == nullptr) return std::nullopt;
  return Start{Take(std::get<RunId>(*best->waiting.begin()))};
}

void LeadQueue::Remove(RunId run) {
  const Place place = std::move(places_.extract(run).mapped());
  User& user = users_.at(place.user);
  head_starts_.erase(run);
  if (user.waiting.erase(TurnOf(run, place)) == 0) {
    user.running.erase(user.running.find(place.priority));
    --running_;
    reserved_bytes_ -= place.memory_bytes;
  }
  if (user.running.empty() && user.waiting.empty()) users_.erase(place.user);
}

bool LeadQueue::CameAlone(Time now) {
  calm_from_ = std::min(std::max(calm_from_, now) + kCalmGap, now + kLongestFloodMemory);
  return calm_from_ <= now + kFirstFew * kCalmGap;
}

bool LeadQueue::Fits(const Place& place) const {
  return place.memory_bytes == 0 || reserved_bytes_ == 0 ||
         reserved_bytes_ + place.memory_bytes <= limits_.memory_bytes;
}

bool LeadQueue::MayStart(const User& user) const {
  if (user.waiting.empty() || running_ >= limits_.running + limits_.reserve) return false;
  const Place& next = places_.at(std::get<RunId>(*user.waiting.begin()));
  return (running_ < limits_.running && Fits(next)) || next.started_before || user.running.empty() ||
         next.priority > *user.running.rbegin();
}

RunId LeadQueue::Take(RunId run) {
  const Place& place = places_.at(run);
  User& user = users_.at(place.user);
  user.waiting.erase(TurnOf(run, place));
  user.running.insert(place.priority);
  ++running_;
  reserved_bytes_ += place.memory_bytes;
  return run;
}

}  // namespace tine
