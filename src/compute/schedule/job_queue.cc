#include "compute/schedule/job_queue.h"

#include <bit>
#include <ranges>

#include "compute/schedule/pace.h"

namespace tine::schedule {
namespace {

using namespace std::chrono_literals;

// All nodes are offered the same best few. The others are drawn, for when those have run dry or do not suit a node.
constexpr std::size_t kBestOffers = 8;
constexpr std::size_t kMostUsersAmongBest = 6;
constexpr std::size_t kDrawnOffers = 4;

constexpr Duration kPostingRemembered = 5s;
constexpr std::uint64_t kMostServedUnaskedAtOnce = 32;
constexpr Duration kBetweenNews = 100ms;
constexpr Duration kBetweenAsksWhileIdle = 50ms;

}  // namespace

QueueReply JobQueue::Serve(NodeId from, const QueueRequest& request, const Holdings& held) {
  QueueReply reply;
  for (const Posting& posting : request.postings) {
    const auto known = entries_.find(posting.run);
    if (known != entries_.end() && known->second.posting.epoch > posting.epoch) continue;
    const bool is_known = known != entries_.end() && known->second.posting.epoch == posting.epoch;
    const auto ticket = is_known ? known->second.posting.ticket : posting.ticket;
    if (!ticket || ticket->lead != from) continue;
    Entry& entry = entries_.try_emplace(posting.run, Entry{.arrival = node_.next_serial++}).first->second;
    entry.posting = posting;
    entry.posting.ticket = ticket;
    entry.repeated = node_.now;
    reply.posted.push_back(posting.run);
  }
  for (const RunId run : std::exchange(by_lead_[from], reply.posted)) {
    const auto entry = entries_.find(run);
    const bool is_its_own = entry != entries_.end() && entry->second.posting.ticket->lead == from;
    if (is_its_own && std::ranges::count(reply.posted, run) == 0) entries_.erase(entry);
  }
  served_[from] = node_.now;
  reply.offers = ChooseOffers(from, request.draw, held);
  for (Posting& offer : reply.offers) {
    if (std::ranges::count(request.known, std::pair(offer.run, offer.epoch)) > 0) offer.ticket = nullptr;
  }
  return reply;
}

QueueReply JobQueue::ServeUnasked(NodeId node) {
  served_[node] = node_.now;
  return {.offers = ChooseOffers(node, ++draws_, {})};
}

// As Slots::StandingOf, but for what only each node knows. Users take turns.
void JobQueue::Rank(const SlotTimes& usage) {
  std::erase_if(entries_, [&](const auto& entry) {
    return node_.now - entry.second.repeated > node_.peers.Scaled(kPostingRemembered);
  });
  const auto standing_of = [&](const Entry* entry) {
    const Posting& posting = entry->posting;
    const Duration pressing = node_.cluster.IsPressing(posting.outlook.next) ? posting.outlook.next.time : 0s;
    return std::tuple(!posting.urgent && pressing == 0s, -std::int64_t{posting.ticket->priority}, -pressing,
                      std::bit_width(static_cast<std::uint64_t>(posting.outlook.work / 2s)),
                      !posting.ticket->head_start, entry->arrival);
  };
  std::map<std::string_view, std::vector<const Entry*>> by_user;
  for (const auto& [run, entry] : entries_) by_user[entry.posting.ticket->user].push_back(&entry);
  std::vector<std::pair<Duration, std::string_view>> users;
  best_of_user_.clear();
  for (auto& [user, runs] : by_user) {
    std::ranges::sort(runs, {}, standing_of);
    const auto used = usage.find(std::string(user));
    users.emplace_back(used != usage.end() ? used->second.all / runs.front()->posting.ticket->weight : 0s, user);
    const auto priority_of = [](const Entry* entry) { return entry->posting.ticket->priority; };
    best_of_user_[std::string(user)] = std::ranges::max(runs, {}, priority_of)->posting.run;
  }
  std::ranges::sort(users);
  std::vector<std::tuple<bool, std::size_t, std::size_t, RunId>> places;
  for (std::size_t turn = 0; turn < users.size(); ++turn) {
    for (std::size_t round = 0; const Entry* entry : by_user.at(users[turn].second)) {
      places.emplace_back(turn >= kMostUsersAmongBest, round++, turn, entry->posting.run);
    }
  }
  std::ranges::sort(places);
  ranked_.clear();
  for (const auto& place : places) ranked_.push_back(std::get<RunId>(place));
}

std::vector<Posting> JobQueue::ChooseOffers(NodeId node, std::uint64_t draw, const Holdings& held) const {
  std::vector<Posting> offers;
  const auto offer = [&](RunId run, std::int32_t least_priority = INT32_MIN) {
    const auto entry = entries_.find(run);
    if (entry == entries_.end() || std::ranges::count(offers, run, &Posting::run) > 0) return;
    const RunTicket& ticket = *entry->second.posting.ticket;
    if (ticket.lead != node && ticket.Admits(node) && ticket.priority >= least_priority) {
      offers.push_back(entry->second.posting);
    }
  };
  auto rest = ranked_.begin();
  for (; rest != ranked_.end() && offers.size() < kBestOffers; ++rest) offer(*rest);
  // Those that may take a slot there from their own user.
  for (const auto& [user, holding] : held) {
    const auto best = best_of_user_.find(user);
    if (best != best_of_user_.end() && holding.lowest_priority < INT32_MAX)
      offer(best->second, holding.lowest_priority + 1);
  }
  // By id, so that a node is offered the same ones for as long as they wait.
  if (rest == ranked_.end() || entries_.empty()) return offers;
  for (std::size_t drawn = 0; drawn < kDrawnOffers; ++drawn) {
    const std::uint64_t key = std::to_underlying(KeyFor(PlacementKey{(draw * kDrawnOffers) + drawn}, node));
    const std::uint64_t first = std::to_underlying(entries_.begin()->first);
    const std::uint64_t span = std::bit_ceil((std::to_underlying(entries_.rbegin()->first) - first) / 2 + 1);
    const auto next = entries_.lower_bound(RunId{first + (key & ((2 * span) - 1))});
    offer(next != entries_.end() ? next->first : entries_.begin()->first);
  }
  return offers;
}

std::vector<NodeId> JobQueue::ChooseIdleNodes(Duration time) {
  std::uint64_t backlog = 0;
  for (const auto& [run, entry] : entries_) backlog += entry.posting.backlog;
  if (backlog == 0) return {};
  std::vector<NodeId> nodes = node_.peers.Trusted();
  nodes.push_back(node_.options.self);
  std::vector<std::pair<Time, NodeId>> idle;
  for (const NodeId node : nodes) {
    const auto served = served_.find(node);
    const Time when = served != served_.end() ? served->second : Time::min();
    if (when < node_.now - time) idle.emplace_back(when, node);
  }
  std::ranges::sort(idle);
  nodes.clear();
  for (const auto& [when, node] : idle | std::views::take(std::min(backlog, kMostServedUnaskedAtOnce))) {
    nodes.push_back(node);
  }
  return nodes;
}

bool QueueClient::HasNews() const {
  const Duration silence = node_.now - told_at_;
  if (silence >= kBetweenNews && !std::ranges::equal(told_, std::views::keys(node_.postings))) return true;
  return node_.idle_since && !tickets_.empty() && !node_.draining &&
         silence >= std::max(kBetweenAsksWhileIdle, (node_.now - *node_.idle_since) / 2);
}

QueueRequest QueueClient::MakeRequest() {
  told_.clear();
  told_at_ = node_.now;
  QueueRequest request{.draw = node_.idle_since ? ++draw_ : draw_};
  for (const auto& [run, posting] : node_.postings) {
    told_.push_back(run);
    if (request.postings.push_back(posting); node_.posted.contains(run)) request.postings.back().ticket = nullptr;
  }
  for (const auto& [run, ticket] : tickets_) request.known.emplace_back(run, ticket->epoch);
  return request;
}

void QueueClient::OnReply(const QueueReply& reply) {
  node_.posted = {reply.posted.begin(), reply.posted.end()};
  node_.posted_at = node_.now;
  const auto known = std::exchange(tickets_, {});
  for (Posting offer : reply.offers) {
    if (const auto ticket = known.find(offer.run); !offer.ticket && ticket != known.end())
      offer.ticket = ticket->second;
    if (!offer.ticket || offer.ticket->epoch != offer.epoch) continue;
    tickets_[offer.run] = offer.ticket;
    offers_.push_back(std::move(offer));
  }
}

}  // namespace tine::schedule
