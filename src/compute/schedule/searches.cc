#include "compute/schedule/searches.h"

namespace tine::schedule {
namespace {

constexpr std::size_t kMostKept = 16384;
constexpr Duration kLongestSearch = std::chrono::seconds(5);

}  // namespace

bool Searches::KeepIfSought(const Ref& guess, Time now) {
  if (searches_.size() >= kMostKept && !searches_.contains(guess.origin)) return false;
  Search& search = searches_.try_emplace(guess.origin, Search{.until = now + kLongestSearch}).first->second;
  if (search.is_needless || search.seeker.value_or(guess.hash) == guess.hash) {
    search.seeker = guess.hash;
    return false;
  }
  Keep(search, guess);
  return true;
}

void Searches::KeepDenied(const Ref& guess, Time now) {
  if (searches_.size() >= kMostKept) return;
  Keep(searches_.try_emplace(guess.origin, Search{.until = now + kLongestSearch}).first->second, guess);
}

std::vector<Ref> Searches::OnLocated(const TaskId& origin) {
  const auto search = searches_.extract(origin);
  return search ? Release(search.mapped()) : std::vector<Ref>();
}

std::vector<Ref> Searches::OnFetchEnded(const Ref& ref) {
  const auto found = searches_.find(ref.origin);
  if (found == searches_.end() || found->second.seeker != ref.hash) return {};
  found->second.is_needless = true;
  return Release(found->second);
}

void Searches::Tick(Time now) {
  for (auto it = searches_.begin(); it != searches_.end();) {
    if (now <= it->second.until) {
      ++it;
      continue;
    }
    kept_ -= it->second.guesses.size();
    it = searches_.erase(it);
  }
}

void Searches::Keep(Search& search, const Ref& guess) {
  if (kept_ >= kMostKept) return;
  search.guesses.push_back(guess);
  ++kept_;
}

std::vector<Ref> Searches::Release(Search& search) {
  kept_ -= search.guesses.size();
  return std::exchange(search.guesses, {});
}

}  // namespace tine::schedule
