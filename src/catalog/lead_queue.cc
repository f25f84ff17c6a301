#include "catalog/lead_queue.h"

namespace tine {

bool LeadQueue::Add(RunId run, Place place) {
  User& user = users_[place.user];
  if (!place.started_before && user.waiting.size() >= limits_.waiting_per_user) return false;
  user.waiting.insert(TurnOf(run, place));
  places_.emplace(run, std::move(place));
  return true;
}

std::optional<RunId> LeadQueue::Next() {
  if (running_ >= limits_.running + limits_.reserve) return std::nullopt;
  User* best = nullptr;
  const auto standing = [](const User& user) { return std::pair(user.running, *user.waiting.begin()); };
  for (auto& [name, user] : users_) {
    if (user.waiting.empty()) continue;
    const bool is_new = std::get<bool>(*user.waiting.begin());
    if (running_ >= limits_.running && user.running > 0 && is_new) continue;
    if (best == nullptr || standing(user) < standing(*best)) best = &user;
  }
  if (best == nullptr) return std::nullopt;
  ++best->running;
  ++running_;
  return std::get<RunId>(best->waiting.extract(best->waiting.begin()).value());
}

void LeadQueue::Remove(RunId run) {
  const Place place = std::move(places_.extract(run).mapped());
  User& user = users_.at(place.user);
  if (user.waiting.erase(TurnOf(run, place)) == 0) {
    --user.running;
    --running_;
  }
  if (user.running == 0 && user.waiting.empty()) users_.erase(place.user);
}

}  // namespace tine
