#include "compute/schedule/shares.h"

#include <algorithm>
#include <cmath>

#include "compute/schedule/holdings.h"
#include "compute/schedule/pace.h"

namespace tine::schedule {
namespace {

using namespace std::chrono_literals;

constexpr Duration kHalfLife = 10s;
constexpr Duration kFadeStep = 100ms;
constexpr Duration kForgotten = 1ms;

// While these last, a user's use counts for that many times less on this node. Other nodes make up for it.
constexpr Duration kStint = 2s;
constexpr int kStintDiscount = 2;
constexpr int kTieDiscount = 4;

// A large cluster tells its accountant less often.
constexpr Duration kTellingPeriod = 250ms;
constexpr Duration kTellingPeriodPerNode = 2ms;

constexpr Duration kLoadRemembered = 5s;

// From this many unanswered messages on, each doubles the wait for the next. Or a slow accountant would collect a
// backlog that it takes long to answer, once it is well again.
constexpr int kFewAnswersOwed = 3;
constexpr int kMostDoublings = 4;
static_assert(kTellingPeriod * (1 << kMostDoublings) < kLoadRemembered);

// Whatever another node sends, no sum overflows.
void Add(SlotTime& sum, const SlotTime& more) {
  constexpr Duration kMost = std::chrono::years(100);
  const auto add = [&](Duration had, Duration used) {
    return std::min(had + std::clamp<Duration>(used, 0s, kMost), kMost);
  };
  sum = {add(sum.all, more.all), add(sum.at_home, more.at_home)};
}

void Add(SlotTimes& sums, const SlotTimes& more) {
  for (const auto& [user, used] : more) Add(sums[user], used);
}

}  // namespace

bool Load::IsPressing(const Effort& task) const {
  constexpr int kSlack = 3;  // A test may take twice as long as it did last time, and lose some more to faults.
  return task.time >= Pace::kLong && task.time >= horizon() / kSlack;
}

void Shares::Charge(const std::string& user, Duration used) {
  if (used == 0s) return;
  if (untold_.empty()) untold_since_ = node_.now;
  const SlotTime more{used, at_home_.contains(user) ? used : 0s};
  Add(totals_[user], more);
  Add(untold_[user], more);
}

void Shares::OnServed(const std::string& user) {
  // One who only fills a gap in the favoured user's work, as between two rounds, does not take their place.
  if (node_.now < favoured_until_ && Usage(user) >= Usage(favoured_)) return;
  favoured_ = user;
  favoured_until_ = node_.now + kStint;
}

Duration Shares::Usage(const std::string& user) const {
  const auto found = totals_.find(user);
  if (found == totals_.end()) return {};
  const int discount = IsFavoured(user) ? kStintDiscount : 1;
  const auto at_home = at_home_.find(user);
  if (at_home == at_home_.end()) return found->second.all / discount;
  return found->second.at_home / discount / (at_home->second ? kTieDiscount : 1);
}

Duration Shares::TotalUsage(const std::string& user) const {
  const auto found = totals_.find(user);
  return found != totals_.end() ? found->second.all : 0s;
}

void Shares::SetHeld(Holdings own, std::optional<Transfer> wish) {
  own_held_ = std::move(own);
  wish_ = std::move(wish);
  // The accountant may be slow, or of a release that does not know.
  for (const auto& [user, holding] : own_held_) Add(held_, user, {.lowest_priority = holding.lowest_priority});
}

std::optional<Transfer> Shares::Grant(const std::optional<Transfer>& wish, Holdings& askers) {
  if (!wish) return std::nullopt;
  Transfer grant = FairPartOf(*wish, held_);
  if (grant.slots == 0) return std::nullopt;
  Apply(grant, held_);
  Apply(grant, askers);
  return grant;
}

void Shares::On(NodeId from, const Spent& spent) {
  const NodeId author = spent.author.value_or(from);
  if (author == node_.options.self || (author != from && IsTransient(from))) return;  // It speaks only for itself.
  // It is passed on once at most, though the nodes disagree on who the accountant is.
  if (const NodeId accountant = FindAccountant(node_); spent.author == from && accountant != node_.options.self) {
    return node_.Tell(accountant, spent);
  }
  Fade();
  Add(totals_, spent.times);
  loads_[author] = {node_.now, spent.load, spent.held};
  speeds_[author] = spent.load.speed_percent;
  unanswered_.erase(author);
  std::optional<QueueReply> queue;
  if (spent.queue) queue = queue_.Serve(author, *spent.queue, spent.held);
  AddUpLoads();
  Answer(author, /*relay=*/from, Grant(spent.wish, loads_[author].held), std::move(queue));
}

void Shares::Answer(NodeId node, NodeId relay, std::optional<Transfer> grant, std::optional<QueueReply> queue) {
  Totals totals{totals_, node_.cluster, held_, std::move(grant), std::move(queue)};
  if (relay == node_.options.self) relay = node;
  if (relay != node) totals.addressee = node;
  node_.Tell(relay, std::move(totals));
}

void Shares::On(NodeId from, const Totals& totals) {
  if (totals.addressee) {
    if (IsTransient(from) || totals.addressee == node_.options.self) return;
    Totals passed = totals;
    passed.addressee.reset();
    return node_.Tell(*totals.addressee, std::move(passed));
  }
  relay_.OnAnswer();
  answers_owed_ = std::max(answers_owed_ - 2, 0);  // So that those which were lost are soon forgiven.
  totals_ = untold_;
  Add(totals_, totals.times);
  node_.cluster = totals.load;
  held_ = totals.held;
  if (totals.grant) grant_ = totals.grant;
  if (totals.queue) queue_client_.OnReply(*totals.queue);
}

Load Shares::OwnLoad() const {
  return {work_, node_.options.slots, node_.draining ? 0 : node_.options.task_bytes, remainder_,
          static_cast<std::uint32_t>(std::lround(100 * node_.speed.share().value_or(0)))};
}

std::uint32_t Shares::FindUsualSpeed() {
  const std::vector<NodeId>& live = node_.peers.live();
  std::erase_if(speeds_, [&](const auto& entry) { return !std::ranges::binary_search(live, entry.first); });
  std::vector<std::uint32_t> percents = {OwnLoad().speed_percent};
  for (const auto& [node, percent] : speeds_) percents.push_back(percent);
  percents.resize(1 + live.size());
  return UsualSpeed(std::move(percents));
}

Duration Shares::TellingPeriod() const {
  return std::max<Duration>(kTellingPeriod, kTellingPeriodPerNode * std::ssize(node_.peers.live()));
}

bool Shares::AwaitsAnswers() const {
  const int doublings = answers_owed_ - kFewAnswersOwed + 1;
  return doublings > 0 && node_.now - told_at_ < kTellingPeriod * (1 << doublings);
}

void Shares::Tick() {
  Fade();
  const NodeId accountant = FindAccountant(node_);
  const bool is_accountant = accountant == node_.options.self;
  if (is_accountant) AddUpLoads();
  if (std::exchange(accountant_, accountant) != accountant) answers_owed_ = 0;
  if (AwaitsAnswers()) return;
  const bool is_idle = untold_.empty() && work_ == 0s && remainder_.work == 0s && !queue_client_.has_postings();
  if ((is_idle || node_.now - untold_since_ < TellingPeriod()) && !queue_client_.HasNews()) return;
  if (is_accountant) {
    grant_ = Grant(wish_, own_held_);
    queue_client_.OnReply(queue_.Serve(node_.options.self, queue_client_.MakeRequest(), own_held_));
  } else {
    Spent spent{untold_, OwnLoad(), own_held_, wish_, queue_client_.MakeRequest()};
    const NodeId relay = has_relays_ ? relay_.Next(node_) : accountant;
    if (relay != accountant) spent.author = node_.options.self;
    node_.Tell(relay, std::move(spent));
    answers_owed_ = std::min(answers_owed_ + 1, kFewAnswersOwed - 1 + kMostDoublings);
    told_at_ = node_.now;
  }
  untold_.clear();
  untold_since_ = node_.now;
}

void Shares::AddUpLoads() {
  constexpr Duration kMost = std::chrono::years(100);
  if (node_.now - added_up_ < kFadeStep) return;
  added_up_ = node_.now;
  std::erase_if(loads_,
                [&](const auto& entry) { return node_.now - entry.second.when > node_.peers.Scaled(kLoadRemembered); });
  Load& sum = node_.cluster = OwnLoad();
  held_ = own_held_;
  for (const auto& [node, told] : loads_) {
    for (const auto& [user, holding] : told.held) Add(held_, user, holding);
    const Load& load = told.load;
    sum = {std::min(sum.work + std::clamp<Duration>(load.work, 0s, kMost), kMost), sum.slots + load.slots,
           std::max(sum.most_bytes, load.most_bytes), sum.remainder};
    sum.remainder.Add(load.remainder);
  }
  sum.speed_percent = FindUsualSpeed();
  queue_.Rank(totals_);
  for (const NodeId idle : queue_.ChooseIdleNodes(TellingPeriod() + node_.peers.Scaled(1s))) {
    if (idle == node_.options.self) {
      queue_client_.OnReply(queue_.ServeUnasked(idle));
    } else {
      // An idle node that gets offers asks for more. If it has not, its first relay may be lost.
      const bool second = unanswered_.erase(idle) > 0;
      if (!second) unanswered_.insert(idle);
      Answer(idle, FindRelay(node_, idle, second), std::nullopt, queue_.ServeUnasked(idle));
    }
  }
}

void Shares::Fade() {
  if (node_.now - faded_ < kFadeStep) return;
  const double kept = std::exp2((std::exchange(faded_, node_.now) - node_.now) / (1.0 * kHalfLife));
  const auto fade = [&](Duration used) { return std::chrono::duration_cast<Duration>(used * kept); };
  for (auto& [user, used] : totals_) used = {fade(used.all), fade(used.at_home)};
  std::erase_if(totals_, [](const auto& entry) { return entry.second.all < kForgotten; });
}

}  // namespace tine::schedule
