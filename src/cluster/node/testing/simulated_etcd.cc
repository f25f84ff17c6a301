#include "cluster/node/testing/simulated_etcd.h"

#include <spdlog/spdlog.h>

#include "base/check.h"

namespace tine::simulation {
namespace {

using namespace std::chrono_literals;
using namespace etcd;

constexpr Duration kTick = 250ms;
constexpr Duration kElectionTimeout = 1s;

bool Votes(const EtcdSeats& seats, MemberId id) { return seats.contains(id) && !seats.at(id).learner; }

bool IsMajority(const EtcdSeats& seats, std::ptrdiff_t voters) {
  return 2 * voters > std::ranges::count_if(seats, [](const auto& seat) { return !seat.second.learner; });
}

std::string Describe(const EtcdSeats& seats) {
  std::string text;
  for (const auto& [id, seat] : seats) text += " " + ToString(seat.node) + (seat.learner ? " (a learner)" : "");
  return text;
}

std::pair<std::uint64_t, std::uint64_t> Standing(const EtcdLogEntry* last) {
  return last != nullptr ? std::pair(last->term, last->index) : std::pair(0UL, 0UL);
}

// A node's thread may call the model directly, and could be switched out wherever the model's store takes its lock. One
// that holds a lock is not, so this makes a step of the model one event, as it is when a message causes it.
class OneStep {
 public:
  explicit OneStep(Threads& threads) : thread_(threads.current()) {
    if (thread_ != nullptr) ++thread_->locks_held;
  }
  OneStep(const OneStep&) = delete;
  OneStep& operator=(const OneStep&) = delete;
  ~OneStep() {
    if (thread_ != nullptr) --thread_->locks_held;
  }

 private:
  Threads::Thread* const thread_;
};

}  // namespace

SimulatedEtcd::SimulatedEtcd(Threads& threads, Hooks hooks)
    : threads_(threads), world_(threads.world()), hooks_(std::move(hooks)) {
  CHECK(std::exchange(instance_, this) == nullptr);
  world_.At(kTick, [this] { Tick(); });
}

void SimulatedEtcd::Found(NodeId host, const std::string& token, const std::vector<NodeId>& founders) {
  const auto [founding, is_first] = foundings_.try_emplace(token);
  Log& log = founding->second;
  if (is_first) {
    EtcdLogEntry& first = entries_.emplace_back();
    for (const NodeId node : founders) first.seats[MemberId{++serial_}] = {node};
    log = {.history = ++serial_, .last = &first};
  }
  log.id = std::ranges::find(log.last->seats, host, [](const auto& seat) { return seat.second.node; })->first;
  hooks_.disk(host).model_state() = log;
}

LogPosition SimulatedEtcd::PositionOf(NodeId host) const {
  if (!HasLog(host)) return {};
  const auto [term, index] = Standing(std::any_cast<Log>(hooks_.disk(host).model_state()).last);
  return {term, index};
}

std::uint64_t SimulatedEtcd::RaiseTerm(NodeId host, std::uint64_t by, std::uint64_t at_least) {
  CHECK(!IsRunning(host));
  Log& log = std::any_cast<Log&>(hooks_.disk(host).model_state());
  log.has_voted_in_stalled_election = true;
  return log.fence = std::max(std::max(log.fence, Standing(log.last).first) + by, at_least);
}

void SimulatedEtcd::Join(NodeId host, MemberId id) { hooks_.disk(host).model_state() = Log{learners_.at(id), id}; }

void SimulatedEtcd::Restore(NodeId host) {
  has_been_restored_ = true;
  hooks_.on_restored();
  Log& log = std::any_cast<Log&>(hooks_.disk(host).model_state());
  log.history = ++serial_;
  log.id = MemberId{++serial_};
  log.last = &entries_.emplace_back(log.last, ++serial_, Standing(log.last).second + 1, EtcdSeats{{log.id, {host}}});
}

void SimulatedEtcd::Start(NodeId host) {
  ++starts_;
  if (!HasLog(host)) return;
  Server& server = servers_[host] = {host, world_.life(host), std::any_cast<Log>(hooks_.disk(host).model_state())};
  if (server.log.last != nullptr && server.log.last->seats.size() == 1) Campaign(server);
}

bool SimulatedEtcd::IsRunning(NodeId host) const {
  return servers_.contains(host) && servers_.at(host).life == world_.life(host);
}

void SimulatedEtcd::Tick() {
  world_.At(kTick, [this] { Tick(); });
  std::erase_if(servers_, [&](const auto& server) {
    const DiskTrouble* trouble = world_.disk_trouble(server.first);
    return !IsRunning(server.first) || (trouble != nullptr && trouble->fails);
  });
  for (auto& [host, server] : servers_) {
    if (server.state) Lead(server);
    if (IsAwake(server) && !HasLeader(server) && world_.dice().OneIn(2)) Campaign(server);
  }
}

void SimulatedEtcd::Lead(Server& leader) {
  if (!Replicate(leader)) {
    const bool is_alone = leader.log.last->seats.size() == 1;
    if (!is_alone && world_.now() >= leader.last_quorum + kElectionTimeout) leader.state.reset();
    return;
  }
  std::vector<LeaseId> expired;
  for (const auto& [id, lease] : leader.state->leases) {
    if (lease.until <= world_.now()) expired.push_back(id);
  }
  if (expired.empty()) return;
  const std::vector<Entry> before = leader.state->store.List("")->entries;
  for (const LeaseId id : expired) {
    leader.state->Apply(EtcdLogEntry::Revoke{id});
    Append(leader, EtcdLogEntry::Revoke{id});
  }
  for (const Entry& entry : before) {
    if (!*leader.state->store.Read(entry.key)) OnChanged(entry.key);
  }
}

void SimulatedEtcd::Campaign(Server& candidate) {
  const EtcdLogEntry* last = candidate.log.last;
  if (last == nullptr || !Votes(last->seats, candidate.log.id)) return;
  const auto votes = [&](const auto& entry) {
    const Server& voter = entry.second;
    return AreInTouch(candidate, voter) && Votes(last->seats, voter.log.id) && !HasLeader(voter) &&
           Standing(voter.log.last) <= Standing(last);
  };
  if (!IsMajority(last->seats, std::ranges::count_if(servers_, votes))) return;
  is_stalled_election_outdated_ |= std::ranges::any_of(
      servers_, [&](const auto& entry) { return entry.second.log.has_voted_in_stalled_election && votes(entry); });
  Elect(candidate);
}

void SimulatedEtcd::StallElection(NodeId candidate, const std::vector<NodeId>& voters) {
  const auto vote = [&](NodeId host) {
    servers_.at(host).log.has_voted_in_stalled_election = true;
    Save(servers_.at(host));
  };
  for (auto& [host, server] : servers_) server.state.reset();
  is_stalled_election_outdated_ = false;
  vote(candidate);
  std::ranges::for_each(voters, vote);
  servers_.at(candidate).is_stopped = true;
}

void SimulatedEtcd::ResumeElection(NodeId candidate) {
  if (!IsRunning(candidate) || !std::exchange(servers_.at(candidate).is_stopped, false)) return;
  if (!is_stalled_election_outdated_) Elect(servers_.at(candidate));
}

void SimulatedEtcd::Elect(Server& leader) {
  const OneStep step(threads_);
  const EtcdLogEntry* last = leader.log.last;
  const bool forgets = !last->Follows(latest_);
  spdlog::info("etcd on {} leads{}", ToString(leader.host), forgets ? ", and lacks what was committed" : "");
  leader.state = EtcdState::Replay(last, world_.now());
  leader.log.last = latest_ = &entries_.emplace_back(last, ++serial_, last->index + 1, last->seats);
  Save(leader);
  Replicate(leader);
  if (forgets) OnForgotten();
}

// After `recover`, the old history may still have a leader. What either writes, the other lacks.
void SimulatedEtcd::FollowHistoryOf(const Server& leader) {
  if (!leader.log.last->Follows(std::exchange(latest_, leader.log.last))) OnForgotten();
}

void SimulatedEtcd::OnForgotten() {
  hooks_.on_forgotten(Contents());
  for (const auto& [prefix, count] : changes_) OnChanged(prefix);
}

void SimulatedEtcd::HandOver(NodeId host, NodeId successor) {
  const Result<Server*> leader = LeaderFor(successor);
  if (!leader || (*leader)->host != host) return;
  (*leader)->state.reset();
  Elect(servers_.at(successor));
}

void SimulatedEtcd::AppendUncommitted(NodeId host) {
  Server& server = servers_.at(host);
  const EtcdLogEntry* last = server.log.last;
  server.log.last = &entries_.emplace_back(last, last->term, last->index + 1, last->seats);
  Save(server);
}

bool SimulatedEtcd::IsAwake(const Server& server) const {
  const DiskTrouble* trouble = world_.disk_trouble(server.host);
  if (server.life != world_.life(server.host) || world_.paused(server.host) || server.is_stopped) return false;
  if (trouble == nullptr) return true;
  // Where the others can make a quorum they leave a slow member behind. Where they cannot, they wait for it.
  const auto votes = [](const auto& seat) { return !seat.second.learner; };
  const bool is_needed = server.log.last != nullptr && std::ranges::count_if(server.log.last->seats, votes) <= 2;
  return !trouble->fails && trouble->delay < (is_needed ? kForever : kElectionTimeout);
}

bool SimulatedEtcd::AreInTouch(const Server& one, const Server& other) const {
  if (!IsAwake(one) || !IsAwake(other) || one.log.history != other.log.history) return false;
  return &one == &other || (world_.Reaches(one.host, other.host) && world_.Reaches(other.host, one.host));
}

// One that has lost its quorum still counts until it steps down, which is how an election takes time.
bool SimulatedEtcd::HasLeader(const Server& server) const {
  return std::ranges::any_of(servers_, [&](const auto& entry) {
    return entry.second.state && entry.second.log.history == server.log.history &&
           (&entry.second == &server || AreInTouch(entry.second, server) || !IsAwake(entry.second));
  });
}

bool SimulatedEtcd::Replicate(Server& leader) {
  const EtcdLogEntry* last = leader.log.last;
  std::ptrdiff_t voters = 0;
  for (auto& [host, follower] : servers_) {
    if (!AreInTouch(leader, follower) || Standing(follower.log.last).first > last->term) continue;
    // It has been removed, or has committed what the leader lacks. The real one ends too.
    if (&follower != &leader && (!last->seats.contains(follower.log.id) || !last->Follows(follower.log.last))) {
      follower.life = UINT64_MAX;
      continue;
    }
    voters += Votes(last->seats, follower.log.id);
    if (std::exchange(follower.log.last, last) == last) continue;
    follower.state.reset();
    Save(follower);
  }
  if (!IsMajority(last->seats, voters)) return false;
  leader.last_quorum = world_.now();
  return true;
}

Result<SimulatedEtcd::Server*> SimulatedEtcd::LeaderFor(NodeId host) {
  if (!IsRunning(host)) return Fail(ErrorKind::kUnavailable, "etcd on {} refuses the connection", ToString(host));
  const Server& asked = servers_.at(host);
  for (auto& [other, leader] : servers_) {
    if (leader.state && AreInTouch(leader, asked) && Replicate(leader) && asked.log.last == leader.log.last &&
        Votes(leader.log.last->seats, asked.log.id)) {
      return &leader;
    }
  }
  return Fail(ErrorKind::kUnavailable, "etcd on {} is not part of a quorum", ToString(host));
}

void SimulatedEtcd::Append(Server& leader, EtcdLogEntry::Change change, std::optional<EtcdSeats> seats) {
  FollowHistoryOf(leader);
  if (seats) spdlog::info("etcd's seats are now{}", Describe(*seats));
  const EtcdLogEntry* last = leader.log.last;
  leader.log.last = latest_ =
      &entries_.emplace_back(last, last->term, last->index + 1, seats.value_or(last->seats), std::move(change));
  Save(leader);
  Replicate(leader);
}

// A log that was deleted under a running member stays deleted.
void SimulatedEtcd::Save(const Server& server) const {
  if (HasLog(server.host)) hooks_.disk(server.host).model_state() = server.log;
}

Result<Outcome> SimulatedEtcd::Commit(NodeId host, NodeId writer, const Transaction& transaction) {
  const OneStep step(threads_);
  ++transactions_;
  Server& leader = *TRY(LeaderFor(host));
  Outcome outcome = TRY(leader.state->store.Commit(transaction));
  outcome.cluster = leader.log.history;
  bool writes = false;
  for (const Operation& operation : outcome.succeeded ? transaction.then : transaction.otherwise) {
    writes |= !std::holds_alternative<Get>(operation);
    if (writes) FollowHistoryOf(leader);
    if (const auto* put = std::get_if<Put>(&operation)) hooks_.on_write(writer, *put);
    if (!std::holds_alternative<Get>(operation))
      std::visit([&](const auto& write) { OnChanged(write.key); }, operation);
  }
  if (writes) Append(leader, transaction);
  return outcome;
}

Result<LeaseId> SimulatedEtcd::Grant(NodeId host, Duration time_to_live) {
  Server& leader = *TRY(LeaderFor(host));
  Append(leader, EtcdLogEntry::Grant{time_to_live});
  return leader.state->Apply(EtcdLogEntry::Grant{time_to_live}, world_.now());
}

Result<> SimulatedEtcd::Renew(NodeId host, LeaseId lease) {
  EtcdState& state = *TRY(LeaderFor(host))->state;
  TRY(state.store.RenewLease(lease));
  state.leases.at(lease).until = world_.now() + state.leases.at(lease).time_to_live;
  return {};
}

Result<EtcdSeats> SimulatedEtcd::Seats(NodeId host) { return TRY(LeaderFor(host))->log.last->seats; }

Result<> SimulatedEtcd::RemoveSeat(NodeId host, MemberId id) {
  Server& leader = *TRY(LeaderFor(host));
  EtcdSeats seats = leader.log.last->seats;
  if (seats.erase(id) == 0) return {};
  Append(leader, {}, seats);
  if (id == leader.log.id) leader.state.reset();
  return {};
}

Result<MemberId> SimulatedEtcd::AddLearner(NodeId host, NodeId node, std::uint64_t generation) {
  Server& leader = *TRY(LeaderFor(host));
  EtcdSeats seats = leader.log.last->seats;
  if (std::ranges::any_of(seats, [](const auto& seat) { return seat.second.learner; })) {
    return Fail(ErrorKind::kUnavailable, "too many learner members in cluster");
  }
  const MemberId id{++serial_};
  seats[id] = {node, /*learner=*/true, generation};
  learners_[id] = leader.log.history;
  Append(leader, {}, seats);
  return id;
}

Result<> SimulatedEtcd::Promote(NodeId host, MemberId id) {
  Server& leader = *TRY(LeaderFor(host));
  EtcdSeats seats = leader.log.last->seats;
  const auto is_in_step = [&](const auto& server) {
    return server.second.log.id == id && server.second.log.last == leader.log.last;
  };
  if (!seats.contains(id) || std::ranges::none_of(servers_, is_in_step)) {
    return Fail(ErrorKind::kUnavailable, "the learner has not caught up");
  }
  seats[id].learner = false;
  Append(leader, {}, seats);
  return {};
}

void SimulatedEtcd::FlipBit(NodeId host, const Entry& entry, std::size_t bit) {
  if (!IsRunning(host)) return;
  Server& server = servers_.at(host);
  Entry& served = server.log.flip.emplace(entry, entry).served;
  char& byte = bit / 8 < entry.value.size() ? served.value[bit / 8] : served.key[bit / 8 - entry.value.size()];
  byte = static_cast<char>(byte ^ (1 << bit % 8));
  Save(server);
}

std::vector<Entry> SimulatedEtcd::AsServedBy(NodeId host, std::vector<Entry> entries) const {
  if (!IsRunning(host)) return entries;
  if (const auto& flip = servers_.at(host).log.flip) std::ranges::replace(entries, flip->sound, flip->served);
  return entries;
}

bool SimulatedEtcd::IsCorrupt(NodeId host) {
  if (!IsRunning(host)) return false;
  const std::optional<Flip>& flip = servers_.at(host).log.flip;
  return flip && std::ranges::count(Contents(), flip->sound) > 0;
}

std::vector<Entry> SimulatedEtcd::Contents() {
  const OneStep step(threads_);
  return EtcdState::Replay(latest_, world_.now())->store.List("")->entries;
}

void SimulatedEtcd::OnChanged(std::string_view key) {
  for (auto& [prefix, changes] : changes_) {
    if (!key.starts_with(prefix)) continue;
    ++changes;
    threads_.Wake(&changes);
  }
}

}  // namespace tine::simulation
