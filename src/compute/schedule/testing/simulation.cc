#include "compute/schedule/testing/simulation.h"

#include "base/error_code.h"

namespace tine::schedule::testing {
namespace {

using namespace std::chrono_literals;

constexpr Duration kMembershipLease = 2s;
constexpr Duration kLongestGathering = 1s;      // As in PackSaver.
constexpr Duration kLongestBetweenSaves = 10s;  // As in ProgressKeeper.

}  // namespace

Simulation::Simulation(std::uint64_t seed, std::uint32_t nodes, std::uint32_t slots)
    : ComputeWorld(seed, nodes, slots) {
  PublishMembers();
}

const Job& Simulation::Submit(ModelProgram program, NodeId lead, std::string user) {
  return Submit(std::move(program), {.lead = lead, .user = std::move(user)});
}

const Job& Simulation::Submit(ModelProgram program, RunTicket ticket, Forecast forecast) {
  const RunId run = ticket.run = RunId{jobs_.size() + 1};
  ticket.epoch = Epoch{1};
  Job& job = jobs_[run] = {std::move(program), std::move(ticket), std::move(forecast)};
  Lead(job);
  return job;
}

bool Simulation::AllEnded() const {
  return std::ranges::all_of(jobs_, [](const auto& entry) { return entry.second.ending.has_value(); });
}

void Simulation::OnCrash(NodeId node) {
  ComputeWorld::OnCrash(node);
  At(kMembershipLease, [=, this] { ReplaceLeads(node); });
}

void Simulation::OnRestart(NodeId node) {
  ComputeWorld::OnRestart(node);
  PublishMembers();
}

void Simulation::Pause(NodeId node, Duration time) {
  World::Pause(node, time);
  if (time <= kMembershipLease) return;
  At(kMembershipLease, [=, this] { ReplaceLeads(node); });
  At(time, [this] { PublishMembers(); });
}

void Simulation::JudgeFailed(NodeId node) {
  failed_.insert(node);
  ReplaceLeads(node);
}

void Simulation::Load(NodeId node, const LoadSaved& load, std::function<void(Result<Bytes>)> then) {
  AtNode(node, 1ms, [load, then = std::move(then)] {
    if (load.own_disk_only) return then(Fail(ErrorKind::kNotFound, "not here"));
    then(SavedBlobs().at(load.hash));
  });
}

void Simulation::ReadClock(NodeId node, const RunTicket& /*ticket*/, const ClockReading& /*reading*/,
                           std::function<void(Result<Duration>)> then) {
  AtNode(node, 1ms, [then = std::move(then)] { then(Duration()); });
}

void Simulation::OnRootEnded(NodeId lead, const RootEnded& ended) {
  const Error* error = std::get_if<Error>(&ended.ending);
  if (Job& job = jobs_.at(ended.run); error != nullptr && error->code == ErrorCode::kRootCrawls) {
    std::vector<NodeId> others = Members();
    std::erase(others, lead);
    if (job.ticket.epoch == ended.epoch) HandOver(job, others.empty() ? lead : others[Below(others.size())]);
    return node(lead).Tell([&](Scheduler& scheduler) { scheduler.Resign(ended.run, ended.epoch); });
  }
  const Answer* answer = std::get_if<Answer>(&ended.ending);
  ReadOutputs(node(lead), ended, answer ? Decode<ModelState>(*answer->bytes, "result")->blobs : std::vector<Ref>());
}

void Simulation::OnTaskEnded(NodeId node, RunId run, const Finished& finished) {
  if (!saves_results_ || finished.task.depth() != 1 || jobs_.at(run).ending) return;
  AtNode(node, kLongestGathering, [=, this] {
    const NodeId lead = jobs_.at(run).ticket.lead;
    if (!up(lead) || paused(lead) || !Reaches(node, lead)) return OnTaskEnded(node, run, finished);
    AtNode(lead, kLongestBetweenSaves, [=, this, epoch = jobs_.at(run).ticket.epoch] {
      if (jobs_.at(run).ticket.epoch == epoch) saved_[run][node].push_back(finished);
    });
  });
}

void Simulation::ReadOutputs(SimulatedNode& lead, const RootEnded& ended, std::vector<Ref> unread) {
  Job& job = jobs_.at(ended.run);
  const auto current = [&job, ended] { return !job.ending && job.ticket.epoch == ended.epoch; };
  if (!current()) return;
  if (unread.empty()) {
    job.ending = ended.ending;
    job.ended_at = now();
    return lead.Tell([&](Scheduler& scheduler) { scheduler.EndRun(ended.run, ended.epoch); });
  }
  lead.Tell([&](Scheduler& scheduler) { scheduler.Prefetch(ended.run, unread); });
  const Ref ref = unread.back();
  unread.pop_back();
  lead.Fetch(ended.run, ref, current, [=, this, &lead](const std::optional<Error>& error) {
    ReadOutputs(lead, error ? RootEnded{ended.run, ended.epoch, *error} : ended, unread);
  });
}

void Simulation::Lead(const Job& job) {
  AtNode(job.ticket.lead, {}, [this, ticket = job.ticket] {
    node(ticket.lead).Tell([&](Scheduler& scheduler) {
      if (!scheduler.Lead(ticket)) return;
      for (const auto& [maker, results] : saved_[ticket.run])
        scheduler.Restore(ticket.run, ticket.epoch, maker, results);
      scheduler.StartRoot(ticket.run, ticket.epoch);
    });
  });
}

void Simulation::ReplaceLeads(NodeId lost) {
  PublishMembers();
  const std::vector<NodeId> members = Members();
  if (members.empty()) return At(1s, [=, this] { ReplaceLeads(lost); });
  for (auto& [run, job] : jobs_) {
    if (job.ticket.lead != lost) continue;
    // A lead that was only paused finds out sooner or later that it is no longer one.
    AtNode(lost, dice().Below(20s), [this, lost, old = job.ticket] {
      node(lost).Tell([&](Scheduler& scheduler) { scheduler.Resign(old.run, old.epoch); });
    });
    if (!job.ending) HandOver(job, members[Below(members.size())]);
  }
}

void Simulation::HandOver(Job& job, NodeId next) {
  job.ticket.epoch = Epoch{std::to_underlying(job.ticket.epoch) + 1};
  job.ticket.lead = next;
  job.ticket.resumed = true;
  Lead(job);
}

void Simulation::PublishMembers() {
  const auto members = std::make_shared<const std::vector<NodeId>>(Members());
  std::vector<NodeId> hearers = *members;
  hearers.insert(hearers.end(), failed_.begin(), failed_.end());
  for (const NodeId hearer : hearers) {
    AtNode(hearer, {}, [=, this, failed = failed_] {
      node(hearer).Tell([&](Scheduler& scheduler) { scheduler.SetPeers(*members, failed); });
    });
  }
}

std::vector<NodeId> Simulation::Members() {
  std::vector<NodeId> members;
  for (std::uint32_t i = 0; i < node_count(); ++i) {
    if (up(NodeId{i}) && !paused(NodeId{i}) && !failed_.contains(NodeId{i})) members.push_back(NodeId{i});
  }
  return members;
}

}  // namespace tine::schedule::testing
