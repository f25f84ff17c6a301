#include "cluster/health/judge.h"

#include <algorithm>

#include "base/check.h"
#include "base/rendezvous.h"

namespace tine::health {
namespace {

using namespace std::chrono_literals;

constexpr Duration kLate = 200ms;
constexpr Duration kLeastPatience = 700ms;
constexpr Duration kLeastPatienceInHaste = 250ms;
constexpr Duration kOwnPause = 500ms;  // A tick that is this late shows that this node was held up.

constexpr Duration kCloseProbePeriod = 200ms;
constexpr Duration kAccusedProbePeriod = 500ms;
constexpr Duration kRoutinePeriod = 2s;
// Not every probe, since a thousand nodes may be probing one closely.
constexpr Duration kLargeProbePeriod = 2s;
constexpr Duration kInterest = 20s;  // In a node that is not live. By then a request will find out again.
constexpr Duration kMemory = 5min;
constexpr std::size_t kNeighbours = 2;
constexpr std::size_t kWitnesses = 6;
// In a swamped cluster every peer seems silent, and to probe them all would keep it so.
constexpr std::ptrdiff_t kMostProbesAtOnce = 8;

// Slowness is relative, so that a cluster that is slow all over accuses nobody; but below these it does no harm.
constexpr Duration kHarmlessDiskWait = 50ms;
constexpr Duration kHarmlessRoundTrip = 200ms;
constexpr int kSlowerToAccuse = 5;
constexpr int kSlowerToStayAccused = 2;

// A peer whose messages still come is alive, and its answer is probably in a queue. But it may not be hearing us.
constexpr int kPatienceWhileHeard = 3;
// Each report goes to every node. So those who are not witnesses take turns to speak, and only if nobody else has.
constexpr Duration kTurnPerNode = 5ms;
constexpr std::size_t kMostOwnComplaints = 8;
constexpr std::size_t kMostComplaints = 256;

static_assert(kWitnesses >= kNeighbours, "a neighbour that finds a fault speaks at once");
static_assert(Judge::kTick < kLeastPatienceInHaste && kOwnPause < kLeastPatience);

bool IsSlower(Duration time, Duration harmless, Duration usual, const Record& record) {
  return time > harmless &&
         time > usual * (record.standing() == Standing::kOk ? kSlowerToAccuse : kSlowerToStayAccused);
}

std::optional<etcd::Incarnation> LifeOf(const etcd::LiveNodes& live, NodeId node) {
  const auto found = live.find(node);
  return found == live.end() ? std::nullopt : std::optional(found->second);
}

}  // namespace

void Judge::SetCluster(const etcd::LiveNodes& live, Reports reports, Verdicts verdicts, Time now) {
  // A node that has lost its own lease was probably the one at fault.
  const bool reborn = LifeOf(live, self_) != LifeOf(live_, self_);
  for (auto& [node, peer] : peers_) {
    if (!reborn && LifeOf(live, node) == LifeOf(live_, node)) continue;
    peer.link = peer.disk = {};
    peer.disk_stalled = peer.lost_traffic = false;
    peer.accused_since.reset();
    if (peer.probing_since) peer.probing_since = now;
  }
  live_ = live;
  ring_.clear();
  for (const auto& [node, incarnation] : live_) ring_.push_back(node);
  reports_ = std::move(reports);
  verdicts_ = std::move(verdicts);

  std::set<NodeId> named;
  for (const auto& [reporter, report] : reports_) {
    for (const Complaint& complaint : report.complaints) {
      if (LifeOf(live_, complaint.node) != complaint.incarnation) continue;
      named.insert(complaint.node);
      if (complaint.resource == Resource::kLink) named.insert(reporter);
    }
  }
  std::erase_if(named, [&](NodeId node) { return !IsWitnessOf(node); });
  for (const NodeId node : named) {
    if (!witnessed_.contains(node)) Suspect(node, now);
  }
  witnessed_ = std::move(named);
}

Judge::Request Judge::OnSent(NodeId node, Time due, Temper temper, Need need) {
  const Standing tolerated = need == Need::kAnyNode ? Standing::kOk : StandingOrFailed(node);
  return pending_.emplace(Request{++requests_}, Pending{node, due, temper, tolerated}).first->first;
}

void Judge::Suspect(NodeId node, Time now) {
  Peer& peer = peers_[node];
  peer.last_wanted = now;
  peer.probe_due |= !peer.probing_since && peer.last_probed <= now - strain_(kCloseProbePeriod);
}

void Judge::OnLoss(NodeId node) {
  if (!live_.contains(node)) return;
  Peer& peer = peers_[node];
  peer.probe_due |= !std::exchange(peer.lost_traffic, true);
}

void Judge::OnProbeEnded(NodeId node, const std::optional<Answer>& answer, Time now) {
  Peer& peer = peers_.at(node);
  CHECK(peer.probing_since.has_value());
  const Duration took = now - *std::exchange(peer.probing_since, std::nullopt);
  if (!answer) {
    peer.large_passed.reset();
    return peer.link.Observe(Finding::kStalled, took, now, lease());
  }

  if (peer.probe_is_large) peer.large_passed = now;
  if (peer.probe_is_huge) peer.lost_traffic = false;
  peer.disk_stalled = answer->disk_wait >= strain_(kDiskStall);
  peer.round_trip = took;
  if (node != self_) strain_.OnAnswer(node, took, now);
  // The probe may have waited out a pause, and must not make the next pause take three times as long to notice.
  peer.probe_due |= std::exchange(peer.silent, false);
  const Duration harmless = strain_(kHarmlessRoundTrip);
  const bool far = took > harmless && IsSlower(took, harmless, QuickestRoundTrip(node), peer.link);
  peer.link.Observe(far ? Finding::kSlow : Finding::kFine, {}, now, lease());

  // This node's own disk has nothing to be compared with. Its peers will do that.
  const Duration usual = node == self_ ? Duration() : answer->own_disk_wait;
  const Finding disk = !IsSlower(answer->disk_wait, strain_(kHarmlessDiskWait), usual, peer.disk) ? Finding::kFine
                       : peer.disk_stalled                                                        ? Finding::kStalled
                                                                                                  : Finding::kSlow;
  peer.disk.Observe(disk, answer->disk_wait, now, lease());
}

Judge::Due Judge::Tick(Time now) {
  const bool was_held_up = tick_due_ && now - *tick_due_ > kOwnPause;
  strain_.OnTick(tick_due_.value_or(now), now);
  for (auto& [node, peer] : peers_) {
    if (was_held_up) {
      if (peer.probing_since) peer.probing_since = now;
      peer.link.Restart();
      peer.disk.Restart();
    }
    if (IsOverdue(node, peer, Temper::kPatient, now)) {
      peer.silent = true;
      peer.link.Observe(Finding::kStalled, now - *peer.probing_since, now, lease());
    }
    const bool accused = peer.link.standing() != Standing::kOk || peer.disk.standing() != Standing::kOk;
    peer.accused_since = accused ? std::optional(peer.accused_since.value_or(now)) : std::nullopt;
  }
  Due due;
  GiveUpRequests(now, due);
  StartProbes(now, due);
  // Its own ticks must not add to the load.
  if (strain_.factor() > 1) due.sleep = strain_(kTick);
  tick_due_ = now + due.sleep;
  return due;
}

void Judge::GiveUpRequests(Time now, Due& due) {
  bool any_silent = std::ranges::any_of(peers_, [](const auto& entry) { return entry.second.silent; });
  for (const auto& [request, pending] : pending_) {
    if (now - pending.due < strain_(kLate)) continue;
    Suspect(pending.node, now);
    Peer& peer = peers_.at(pending.node);
    if (IsOverdue(pending.node, peer, any_silent ? Temper::kPatient : pending.temper, now)) {
      due.given_up.push_back({request, Resource::kLink});
      any_silent = peer.silent = true;
    } else if (peer.disk_stalled && StandingOrFailed(pending.node) > pending.tolerated) {
      // Not before the verdict, which shows that other nodes can do better.
      due.given_up.push_back({request, Resource::kDisk});
    } else if (StandingOf(pending.node) == Standing::kFailed && pending.tolerated < Standing::kFailed &&
               pending.node != self_) {
      // Probes take only one of the connections to it, and its reply may need another.
      due.given_up.push_back({request, Resource::kLink});
    }
  }
  for (const GivenUp& given_up : due.given_up) pending_.erase(given_up.request);
}

void Judge::StartProbes(Time now, Due& due) {
  std::optional<NodeId> neighbour;
  // Not before it is live: as a cluster starts, every newcomer would take the first few nodes for its neighbours.
  if (now >= next_routine_ && live_.contains(self_) && ring_.size() > 1) {
    const std::size_t place = std::ranges::lower_bound(ring_, self_) - ring_.begin();
    neighbour = ring_[(place + 1 + routines_++ % std::min(kNeighbours, ring_.size() - 1)) % ring_.size()];
    peers_.try_emplace(*neighbour);
  }
  if (now >= next_routine_) next_routine_ = now + strain_(kRoutinePeriod);
  due.sleep = pending_.empty() ? next_routine_ - now : kTick;

  std::set<std::pair<Time, NodeId>> in_turn;
  std::ptrdiff_t under_way = 0;
  for (auto& [node, peer] : peers_) {
    const std::optional<Duration> period = ProbePeriod(node, peer, now);
    if (!period) peer.silent = false;
    const bool wanted = peer.probe_due || (period && peer.last_probed <= now - strain_(*period));
    const bool can_wait = node != neighbour && !witnessed_.contains(node) && peer.last_wanted <= peer.last_probed;
    if (peer.probing_since) {
      ++under_way;
    } else if (wanted && can_wait) {
      in_turn.emplace(peer.last_probed, node);
    } else if (wanted || node == neighbour) {
      due.probes.push_back(BeginProbe(node, /*routine=*/!wanted, now));
    }
    if (period || (peer.probing_since && *peer.probing_since < now)) due.sleep = kTick;
    if (peer.probing_since) due.sleep = std::min(due.sleep, kLeastPatience);
  }
  for (const auto& [last_probed, node] : in_turn) {
    if (under_way++ < kMostProbesAtOnce) due.probes.push_back(BeginProbe(node, /*routine=*/false, now));
    due.sleep = std::min(due.sleep, under_way > kMostProbesAtOnce ? kTick : kLeastPatience);
  }
  std::erase_if(peers_, [&](const auto& entry) {
    return !entry.second.probing_since && !entry.second.probe_due && entry.second.last_probed < now - kMemory;
  });
}

Judge::Probe Judge::BeginProbe(NodeId node, bool routine, Time now) {
  Peer& peer = peers_.at(node);
  peer.probe_due = false;
  peer.probing_since = peer.last_probed = now;
  peer.probe_is_large = !peer.large_passed || *peer.large_passed <= now - strain_(kLargeProbePeriod);
  peer.probe_is_huge = peer.lost_traffic || (peer.probe_is_large && witnessed_.contains(node));
  const bool is_in_doubt = peer.silent || peer.link.is_bad() || peer.link.standing() != Standing::kOk ||
                           peer.lost_traffic || witnessed_.contains(node) || contact_with_(node).is_connecting;
  peer.probe_dials =
      (routine || (is_in_doubt && !strain_.is_high())) && peer.dial_passed <= now - strain_(kRoutinePeriod);
  return {node, routine, peer.probe_is_large, peer.probe_is_huge, peer.probe_dials};
}

std::optional<Duration> Judge::ProbePeriod(NodeId node, const Peer& peer, Time now) const {
  const bool in_trouble = peer.silent || peer.link.is_bad() || peer.disk.is_bad();
  if (!live_.contains(node)) {
    return in_trouble && peer.last_wanted > now - kInterest ? std::optional(kAccusedProbePeriod) : std::nullopt;
  }
  if (peer.accused_since) return kAccusedProbePeriod;
  if (in_trouble) return kCloseProbePeriod;
  return witnessed_.contains(node) ? std::optional(kRoutinePeriod) : std::nullopt;
}

std::set<NodeId> Judge::silent() const {
  std::set<NodeId> nodes;
  for (const auto& [node, peer] : peers_) {
    if (peer.silent) nodes.insert(node);
  }
  return nodes;
}

std::vector<Complaint> Judge::Complaints(Time now) const {
  std::size_t in_all = 0;
  for (const auto& [reporter, report] : reports_) in_all += report.complaints.size();
  const auto is_published = [own = reports_.find(self_), this](const Complaint& complaint) {
    return own != reports_.end() && std::ranges::any_of(own->second.complaints, [&](const Complaint& other) {
             return other.node == complaint.node && other.resource == complaint.resource;
           });
  };
  std::vector<Complaint> standing;
  std::vector<Complaint> fresh;
  for (const auto& [node, peer] : peers_) {
    if (!peer.accused_since || node == self_ || !live_.contains(node)) continue;
    const auto turn = std::to_underlying(KeyFor(PlacementKey{std::to_underlying(self_)}, node)) % live_.size();
    const bool may_speak = IsWitnessOf(node) || (!verdicts_.contains(node) &&
                                                 now - *peer.accused_since >= static_cast<int>(turn) * kTurnPerNode);
    for (const auto& [resource, record] : {std::pair(Resource::kLink, peer.link), {Resource::kDisk, peer.disk}}) {
      if (record.standing() == Standing::kOk) continue;
      const Complaint complaint{node, live_.at(node), resource, record.standing()};
      if (is_published(complaint)) {
        standing.push_back(complaint);
      } else if (may_speak && record.is_bad() && in_all < kMostComplaints) {
        fresh.push_back(complaint);
      }
    }
  }
  standing.insert(standing.end(), fresh.begin(), fresh.end());
  standing.resize(std::min(standing.size(), kMostOwnComplaints));
  std::ranges::sort(standing, {}, [](const Complaint& one) { return std::pair(one.node, one.resource); });
  return standing;
}

Standing Judge::StandingOf(NodeId node) const {
  const auto verdict = verdicts_.find(node);
  return verdict == verdicts_.end() ? Standing::kOk : verdict->second.standing;
}

Standing Judge::StandingOrFailed(NodeId node) const {
  return live_.contains(node) ? StandingOf(node) : Standing::kFailed;
}

bool Judge::IsOverdue(NodeId node, const Peer& peer, Temper temper, Time now) const {
  if (!peer.probing_since) return false;
  const Duration patience =
      std::max(strain_(temper == Temper::kHasty ? kLeastPatienceInHaste : kLeastPatience), 3 * peer.round_trip);
  const Duration unanswered = now - *peer.probing_since;
  if (unanswered < patience) return false;
  const bool is_dialling = peer.probe_dials && peer.dial_passed < peer.last_probed;
  return is_dialling || unanswered >= kPatienceWhileHeard * patience || contact_with_(node).heard < now - patience;
}

Duration Judge::QuickestRoundTrip(NodeId except) const {
  std::optional<Duration> quickest;
  for (const auto& [node, peer] : peers_) {
    if (node == except || node == self_ || peer.round_trip == Duration()) continue;
    quickest = std::min(quickest.value_or(peer.round_trip), peer.round_trip);
  }
  return quickest.value_or(peers_.at(except).round_trip);
}

std::size_t Judge::DistanceTo(NodeId node) const {
  if (!live_.contains(self_) || !live_.contains(node)) return 0;
  const auto apart = std::ranges::lower_bound(ring_, node) - std::ranges::lower_bound(ring_, self_);
  return (apart + std::ssize(ring_)) % std::ssize(ring_);
}

bool Judge::IsWitnessOf(NodeId node) const {
  const std::size_t distance = DistanceTo(node);
  return distance > 0 && distance <= kWitnesses;
}

}  // namespace tine::health
