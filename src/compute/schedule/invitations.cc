#include "compute/schedule/invitations.h"

#include "base/rendezvous.h"

namespace tine::schedule {
namespace {

using namespace std::chrono_literals;

constexpr std::uint64_t kFirstInvitations = 8;
constexpr Duration kRenewal = 3s;  // In case the invitation was lost, or its node restarted.
constexpr Duration kLapse = 2 * kRenewal + 1s;
// The invited may all be busy with other jobs, so their number doubles this often, a few times.
constexpr Duration kWidening = 300ms;
constexpr std::int64_t kMostWidenings = 3;
constexpr Duration kBeforePosting = 1500ms;
static_assert(kWidening * kMostWidenings < kBeforePosting && kBeforePosting < kRenewal);
constexpr Duration kPatienceWithAccountant = 5s;
constexpr Duration kBetweenOutlooks = 250ms;
constexpr Duration kSlotReservation = 30ms;

// What it costs a node, in processor time at both ends, to join in a run; and how much work makes that worth while.
constexpr Duration kSandboxWarmUp = 20ms;
constexpr Duration kFetchTimePerByte = 5ns;
constexpr Duration kDearFetch = 100ms;
constexpr std::int64_t kWorkPerWarmUp = 10;
constexpr std::chrono::seconds kDeclining{10};
// A list that has a backlog for this long is not the small one that its first tests suggested.
constexpr Duration kLongestSmallList = 5s;
constexpr Duration kBetweenEndsOfQuickList = 2ms;  // Unless its tests end as often as this.
constexpr Duration kLeadsTimePerTest = 100us;      // More slots than keep the lead busy gain nothing.

}  // namespace

void Recruiter::Tick(std::uint64_t backlog, Duration work) {
  Node& node = link_.node();
  if (backlog == 0) {
    if (!node.postings.empty()) node.postings.erase(link_.run());
    return backlog_since_.reset();
  }
  const Time now = link_.now();
  if (!backlog_since_) backlog_since_ = now, done_before_backlog_ = link_.progress().done;
  const Duration fetch_time = kFetchTimePerByte * static_cast<std::int64_t>(footprint_bytes_);
  const Duration warm_up = kSandboxWarmUp + fetch_time;
  const bool was_urgent = std::exchange(urgent_, work >= warm_up * kWorkPerWarmUp * std::int64_t{kFirstInvitations});
  tied_ = !urgent_ && fetch_time > kDearFetch;
  std::erase_if(invited_, [&](const auto& entry) {
    if (urgent_ && !was_urgent && !entry.second.accepted) return true;
    return now - entry.second.renewed > link_.peers().Scaled(kRenewal) || link_.peers().IsSuspect(entry.first);
  });
  const std::uint64_t working = accepted();
  const std::uint64_t unanswered = std::min(backlog, kFirstInvitations + 2 * working)
                                   << std::min((now - *backlog_since_) / kWidening, kMostWidenings);
  // Even an idle node is little help unless it will work for longer than it fetches.
  Duration time_alone = work > 0s ? work / link_.options().slots : now - *backlog_since_;
  // A loop is likely to go on for as long as it has.
  if (!link_.ticket()->job.tests) time_alone = std::max(time_alone, link_.progress().task_cpu / link_.options().slots);
  const std::uint64_t helpful = fetch_time > kSandboxWarmUp ? time_alone / fetch_time : UINT64_MAX;
  const std::uint64_t most = std::min<std::uint64_t>(working + unanswered, link_.peers().live().size());
  const std::uint64_t wanted = std::min({most, helpful, CountPaidFor(warm_up)});
  // The queue offers it to any node, so it is only for a run that has a use for all that it would invite.
  const RunTicket& ticket = *link_.ticket();
  if (ticket.level >= kLevelOfCommands && ticket.lead == link_.self() && most > 0 && wanted == most &&
      now - *backlog_since_ >= kBeforePosting) {
    const auto nodes = static_cast<std::uint32_t>(std::min<std::uint64_t>(backlog, UINT32_MAX));
    node.postings[link_.run()] = {ticket.run, ticket.epoch, link_.ticket(), urgent_, outlook_, nodes};
  } else {
    node.postings.erase(link_.run());
  }
  if (!IsPosted() && wanted > invited_.size()) InviteMore(wanted - invited_.size());
}

bool Recruiter::IsPosted() const {
  const Node& node = link_.node();
  return node.postings.contains(link_.run()) && node.posted.contains(link_.run()) &&
         node.now - node.posted_at < node.peers.Scaled(kPatienceWithAccountant);
}

// Each node that runs tests also saves packs on three others. It goes by the processor time of those that have run
// here: on a crowded host their durations grow with each node that joins.
std::uint64_t Recruiter::CountPaidFor(Duration warm_up) const {
  const Progress& own = link_.progress();
  const Duration age = link_.now() - *backlog_since_;
  const bool is_quick = std::cmp_greater(own.done, done_before_backlog_ + (age / kBetweenEndsOfQuickList));
  if (!link_.ticket()->job.tests || (age >= kLongestSmallList && !is_quick)) return UINT64_MAX;
  const std::uint64_t slots = link_.options().slots;
  if (own.attempts <= 2 * slots + kFirstInvitations) return UINT64_MAX;  // Too few have ended.
  const auto each = std::chrono::duration<double>(own.task_cpu) / own.attempts;
  const auto paid = static_cast<std::uint64_t>(
      std::min(each * own.forked / (warm_up * kWorkPerWarmUp), each / kLeadsTimePerTest) / slots);
  const std::uint64_t busy = std::ranges::count_if(invited_, [&](const auto& entry) {
    return !entry.second.accepted && link_.now() - entry.second.renewed > kWidening;
  });
  return busy + std::max(kFirstInvitations, paid);
}

void Recruiter::SetOutlook(const Outlook& outlook) {
  const auto differ = [](auto a, auto b) { return std::max(a, b) - std::min(a, b) > std::min(a, b) / 4; };
  if (link_.now() < outlook_changed_ + kBetweenOutlooks) return;
  if (!differ(outlook.next.time, outlook_.next.time) &&
      !differ(outlook.next.memory_bytes, outlook_.next.memory_bytes)) {
    outlook_.work = outlook.work;
    return;
  }
  outlook_ = outlook;
  outlook_changed_ = link_.now();
  if (IsPosted()) return;
  for (const auto& [node, invitation] : invited_) link_.Tell(node, Invite{*link_.ticket(), urgent_, outlook_});
}

void Recruiter::Summon(const std::vector<NodeId>& nodes) {
  for (const NodeId node : nodes) {
    if (link_.peers().IsSuspect(node) || !invited_.try_emplace(node, link_.now()).second) continue;
    link_.Tell(node, Invite{*link_.ticket(), /*urgent=*/true, outlook_});
  }
}

void Recruiter::OnLeased(NodeId node) { invited_[node] = {link_.now(), true}; }

std::size_t Recruiter::accepted() const {
  return std::ranges::count_if(invited_, [](const auto& entry) { return entry.second.accepted; });
}

void Recruiter::InviteMore(std::size_t count) {
  // Always in the same order, so that a run returns to the nodes that have its data; but each owner has its own.
  const PlacementKey key = KeyFor(PlacementKey{std::to_underlying(link_.run())}, link_.self());
  std::vector<NodeId> candidates = Rank(key, link_.Helpers());
  std::erase_if(candidates, [&](NodeId node) { return invited_.contains(node); });
  candidates.resize(std::min(count, candidates.size()));
  for (const NodeId node : candidates) {
    invited_[node] = {link_.now()};
    link_.Tell(node, Invite{*link_.ticket(), urgent_, outlook_});
  }
}

void Offers::OnInvite(NodeId owner, bool urgent, const Outlook& outlook) {
  outlook_ = outlook;
  is_outlook_from_lease_ = false;
  pulled_.try_emplace(owner);
  invited_ = link_.now();
  urgent_ = urgent;
}

void Offers::DeclineForNow() { declined_until_ = link_.now() + kDeclining; }

bool Offers::Promising() const {
  if (link_.now() < declined_until_) return false;
  return std::ranges::any_of(pulled_, [&](const auto& entry) { return !entry.second || ReplyDue(entry.second); });
}

void Offers::PullOrWait(std::uint32_t slots) {
  if (AnyReplyDue()) return;
  // Stay with an owner while it has work: its children share a snapshot.
  auto offer = pulled_.find(last_);
  if (offer == pulled_.end() || offer->second) {
    offer = std::ranges::find_if(pulled_, [](const auto& entry) { return !entry.second; });
  }
  last_ = offer->first;
  offer->second = link_.now();
  link_.Tell(last_, Pull{slots, link_.node().room()});
}

void Offers::Tick() {
  std::erase_if(pulled_, [&](const auto& entry) {
    return link_.draining() || (entry.second && link_.now() - *entry.second > link_.peers().patience());
  });
}

void Offers::LapseUnlessRenewed() {
  if (link_.now() - invited_ > kLapse) pulled_.clear();
}

bool Offers::AnyReplyDue() const {
  return std::ranges::any_of(pulled_, [&](const auto& entry) { return ReplyDue(entry.second); });
}

bool Offers::ReplyDue(const std::optional<Time>& pulled) const {
  return pulled && link_.now() - *pulled < kSlotReservation;
}

}  // namespace tine::schedule
