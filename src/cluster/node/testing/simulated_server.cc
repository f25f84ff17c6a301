// The simulator's own definitions of etcd::ServerProcess and etcd::Seat, which are all that etcd::Member knows of the
// etcd program. The linker prefers them to the shipped ones, so the shipped Member and its charter run on a
// SimulatedEtcd. If it complains of two definitions, then Member calls a function that is missing here.
#include <unistd.h>

#include "base/small_file.h"
#include "cluster/etcd/seat.h"
#include "cluster/node/testing/round_trip.h"
#include "cluster/node/testing/simulated_etcd.h"

namespace tine::etcd {
namespace {

using namespace std::chrono_literals;
using simulation::EtcdSeats;
using simulation::MemberId;
using simulation::SimulatedEtcd;

constexpr auto kPatience = 400ms;
constexpr auto kLearnerPatience = 20s;

SimulatedEtcd& Etcd() { return SimulatedEtcd::instance(); }

// Each seed is a process of its own.
NodeId& LastToAnswer(NodeId asker) {
  static std::map<NodeId, NodeId> members;
  return members[asker];
}

// Tries each of the other members, or ours if it is alone. Like a Gateway, it begins with the one that answered last.
template <class T>
Result<T> AskAnother(const MemberOptions& options, const std::function<Result<T>(NodeId host)>& act) {
  Result<T> result = Fail(ErrorKind::kUnavailable, "there is no other member");
  std::vector<MemberAddress> members = options.members;
  std::ranges::rotate(members, std::ranges::find(members, LastToAnswer(options.own().node), &MemberAddress::node));
  for (const MemberAddress& member : members) {
    if (member == options.own() && options.members.size() > 1) continue;
    result = simulation::RoundTrip<T>(Etcd().threads(), member.node, simulation::Line::kEtcd, kPatience,
                                      [act, host = member.node](const auto& reply) { reply(act(host)); });
    if (!result) continue;
    LastToAnswer(options.own().node) = member.node;
    return result;
  }
  Etcd().threads().Sleep(kPatience);
  return result;
}

Result<EtcdSeats> ListSeats(const MemberOptions& options) {
  return AskAnother<EtcdSeats>(options, [](NodeId host) { return Etcd().Seats(host); });
}

Result<> RemoveSeat(const MemberOptions& options, MemberId id) {
  return AskAnother<void>(options, [id](NodeId host) { return Etcd().RemoveSeat(host, id); });
}

std::vector<std::string> VoterIds(const EtcdSeats& seats) {
  std::vector<std::string> ids;
  for (const auto& [id, seat] : seats) {
    if (!seat.learner) ids.push_back(std::to_string(std::to_underlying(id)));
  }
  return ids;
}

bool IsStrangerTo(const std::vector<MemberAddress>& seats, const MemberOptions& options,
                  const EtcdSeats::value_type& listed) {
  return listed.second.generation <= options.generation &&
         std::ranges::count(seats, listed.second.node, &MemberAddress::node) == 0;
}

}  // namespace

Bootstrap Bootstrap::Of(const std::vector<MemberAddress>& members) {
  Bootstrap bootstrap;
  for (const MemberAddress& member : members) bootstrap.peer_urls[member.node] = "";
  return bootstrap;
}

Result<ServerProcess> ServerProcess::Prepare(const MemberOptions& options) {
  TRY(MakeSyncedFolder(options.folder));
  return ServerProcess(options, "");
}

// A learner's URL is its id.
Result<> ServerProcess::Start(const Bootstrap& bootstrap) {
  const NodeId self = options_.own().node;
  if (!HasLog() && !bootstrap.founding_token.empty()) {
    std::vector<NodeId> founders;
    for (const auto& [node, url] : bootstrap.peer_urls) founders.push_back(node);
    Etcd().Found(self, bootstrap.founding_token, founders);
  } else if (const std::string& url = bootstrap.peer_urls.at(self); !HasLog() && !url.empty()) {
    Etcd().Join(self, MemberId{std::stoull(url)});
  }
  Etcd().Start(self);
  running_ = std::make_unique<Running>(Process::Find(getpid()).value(), options_.members.size() == 1);
  return {};
}

bool ServerProcess::Reap() {
  if (!running_ || Etcd().IsRunning(options_.own().node)) return false;
  return !std::exchange(running_, nullptr)->was_stopped;
}

void ServerProcess::Interrupt() {
  running_->was_stopped = true;
  Etcd().Kill(options_.own().node);
}

void ServerProcess::Kill() {
  Etcd().Kill(options_.own().node);
  running_.reset();
}

bool ServerProcess::HasLog() const { return Etcd().HasLog(options_.own().node); }

LogPosition ServerProcess::ReadPosition() const { return Etcd().PositionOf(options_.own().node); }

Result<std::uint64_t> ServerProcess::RaiseTerm(std::uint64_t by, std::uint64_t at_least) {
  if (!HasLog()) return Fail(ErrorKind::kUnavailable, "the log is gone");
  return Etcd().RaiseTerm(options_.own().node, by, at_least);
}

Result<> ServerProcess::SetLogAside() const {
  Etcd().DropLog(options_.own().node);
  return {};
}

Result<> ServerProcess::PrepareRestoredLog(const std::string& /*founding_token*/) const {
  if (!HasLog()) return Fail(ErrorKind::kUnavailable, "the log is gone");
  return {};
}

// NOLINTBEGIN(readability-convert-member-functions-to-static): the shipped ones are not.
bool ServerProcess::HasLeftWholeLog() const { return true; }
bool ServerProcess::HasRoom() const { return true; }
std::string ServerProcess::LastComplaint() const { return "it has been removed, or its log or its disk is bad"; }
void ServerProcess::TrimOutput() {}
// NOLINTEND(readability-convert-member-functions-to-static)

Result<> ServerProcess::UseRestoredLog() const {
  if (!HasLog()) return Fail(ErrorKind::kUnavailable, "the log is gone");
  Etcd().Restore(options_.own().node);
  return {};
}

// The gateways are never called.
Seat::Seat(const MemberOptions& options, const std::stop_token& stop)
    : options_(options), stop_(stop), own_({options.own()}, 0, {}), others_({options.own()}, 0, {}) {}

Result<Revision> Seat::CheckVoting() {
  const NodeId self = options_.own().node;
  const Result<Outcome> read = Etcd().Commit(self, self, {});
  if (!read) Etcd().threads().Sleep(kPatience);
  cluster_ = TRY(read).cluster;
  return read->revision;
}

bool Seat::OthersHaveQuorum() { return options_.members.size() > 1 && ListSeats(options_).has_value(); }

bool Seat::OthersCommit() {
  const auto write = [self = options_.own().node](NodeId host) {
    return Etcd().Commit(host, self, {.then = {Delete{"quorum"}}});
  };
  return AskAnother<Outcome>(options_, write).has_value();
}

Result<std::size_t> Seat::CountVoters() { return VoterIds(TRY(Etcd().Seats(options_.own().node))).size(); }

Result<std::size_t> Seat::CountVotersAt(const std::vector<MemberAddress>& seats) {
  const NodeId self = options_.own().node;
  EtcdSeats listed = TRY(Etcd().Seats(self));
  std::erase_if(listed, [&](const auto& seat) { return IsStrangerTo(seats, options_, seat); });
  const std::vector<std::string> voters = VoterIds(listed);
  return voters.size() - TRY(Etcd().Commit(self, self, Notices(voters))).entries.size();
}

bool Seat::IsCorrupt(Revision /*revision*/) { return Etcd().IsCorrupt(options_.own().node) && OthersHaveQuorum(); }

Result<> Seat::EvictStrangers(Floor floor) {
  EtcdSeats seats = TRY(ListSeats(options_));
  const std::vector<std::string> voters = VoterIds(seats);
  std::erase_if(seats, [&](const auto& seat) { return !IsStrangerTo(options_.members, options_, seat); });
  if (const std::vector<std::string> leaving = VoterIds(seats); !leaving.empty()) {
    const auto give = [self = options_.own().node, notices = Notices(voters, leaving)](NodeId host) {
      return Etcd().Commit(host, self, notices);
    };
    TRY(floor.Check(voters.size(), TRY(AskAnother<Outcome>(options_, give)).entries));
  }
  for (const auto& [id, seat] : seats) TRY(RemoveSeat(options_, id));
  return {};
}

Result<Bootstrap> Seat::Vacate(Floor floor) {
  const NodeId self = options_.own().node;
  const auto is_stuck = [&](MemberId learner) {
    const std::string id = std::to_string(std::to_underlying(learner));
    if (std::exchange(blocking_learner_, id) != id) evict_learner_at_ = After(kLearnerPatience);
    return Passed(evict_learner_at_);
  };
  TRY(EvictStrangers(floor));
  for (const auto& [id, seat] : TRY(ListSeats(options_))) {
    if (seat.node == self || (seat.learner && is_stuck(id))) TRY(RemoveSeat(options_, id));
  }
  const MemberId id = TRY(AskAnother<MemberId>(options_, [self, generation = options_.generation](NodeId host) {
    return Etcd().AddLearner(host, self, generation);
  }));
  return Bootstrap{{{self, std::to_string(std::to_underlying(id))}}};
}

Result<> Seat::AskForPromotion() {
  for (const auto& [id, seat] : TRY(ListSeats(options_))) {
    if (seat.node != options_.own().node) continue;
    if (!seat.learner) return {};
    return AskAnother<void>(options_, [learner = id](NodeId host) { return Etcd().Promote(host, learner); });
  }
  return Fail(ErrorKind::kNotFound, "the others have removed it");
}

}  // namespace tine::etcd
