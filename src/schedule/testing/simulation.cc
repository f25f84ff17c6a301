#include "schedule/testing/simulation.h"

namespace tine::schedule::testing {
namespace {

using namespace std::chrono_literals;

constexpr Duration kMembershipLease = 2s;

}  // namespace

Simulation::Simulation(std::uint64_t seed, std::uint32_t nodes, std::uint32_t slots)
    : random_(seed), slots_(slots), hosts_(nodes) {
  for (std::uint32_t i = 0; i < nodes; ++i) hosts_[i].node = std::make_unique<SimulatedNode>(*this, NodeId{i}, slots);
  PublishMembers();
}

const Job& Simulation::Submit(ModelProgram program, NodeId lead, std::string user) {
  const RunId run{jobs_.size() + 1};
  Job& job = jobs_[run] = {std::move(program), {.run = run, .epoch = Epoch{1}, .lead = lead, .user = std::move(user)}};
  Lead(job);
  return job;
}

bool Simulation::RunUntil(const std::function<bool()>& condition, Duration limit) {
  const Time deadline = now_ + limit;
  while (!condition()) {
    if (events_.empty() || events_.begin()->first > deadline) {
      now_ = deadline;
      return false;
    }
    const auto event = events_.extract(events_.begin());
    now_ = event.key();
    event.mapped()();
  }
  return true;
}

void Simulation::RunFor(Duration time) {
  RunUntil([] { return false; }, time);
}

bool Simulation::AllEnded() const {
  return std::ranges::all_of(jobs_, [](const auto& entry) { return entry.second.ending.has_value(); });
}

bool Simulation::AllForgotten() const {
  return std::ranges::all_of(hosts_, [](const Host& host) { return !host.node || host.node->empty(); });
}

void Simulation::Crash(NodeId node, Duration down_for) {
  Host& crashed = host(node);
  if (!crashed.node) return;
  crashed.node.reset();
  ++crashed.incarnation;
  crashed.paused_until = now_;
  At(kMembershipLease, [=, this] { ReplaceLeads(node); });
  At(down_for, [=, this] {
    host(node).node = std::make_unique<SimulatedNode>(*this, node, slots_);
    PublishMembers();
  });
}

void Simulation::Pause(NodeId node, Duration time) {
  host(node).paused_until = std::max(host(node).paused_until, now_ + time);
  if (time <= kMembershipLease) return;
  At(kMembershipLease, [=, this] { ReplaceLeads(node); });
  At(time, [this] { PublishMembers(); });
}

void Simulation::CutOneWay(NodeId from, NodeId to, Duration time) {
  At(time, [this, cut = cuts_.emplace(from, to)] { cuts_.erase(cut); });
}

void Simulation::At(Duration delay, std::function<void()> action) { events_.emplace(now_ + delay, std::move(action)); }

void Simulation::AtNode(NodeId node, Duration delay, std::function<void()> action) {
  At(delay, [this, node, incarnation = host(node).incarnation, action = std::move(action)] {
    const Host& target = host(node);
    if (!target.node || target.incarnation != incarnation) return;
    if (target.paused_until > now_) return AtNode(node, target.paused_until - now_, action);
    action();
    most_attempts_ = std::max(most_attempts_, target.node->attempts());
  });
}

void Simulation::Transmit(NodeId from, NodeId to, const std::function<void(SimulatedNode&)>& deliver) {
  if (cuts_.contains({from, to}) || Chance(weather_.loss)) return;
  if (!host(to).node && Chance(0.5)) {
    AtNode(from, 1ms, [=, this] { host(from).node->Tell([&](Scheduler& scheduler) { scheduler.OnLoss(to); }); });
  }
  for (int copies = 1 + Chance(weather_.duplication); copies > 0; --copies) {
    const Duration delay = 100us + 1us * static_cast<int>(Below(Chance(weather_.long_delay) ? 2'000'000 : 200));
    // It may reach a later incarnation than it was meant for.
    At(delay, [=, this] {
      ++traffic(to).messages_received;
      AtNode(to, {}, [=, this] { deliver(*host(to).node); });
    });
  }
}

Duration Simulation::QueueBlob(NodeId from) {
  Host& sender = host(from);
  sender.link_busy_until = std::max(sender.link_busy_until, now_) + sender.time_per_blob;
  return sender.link_busy_until - now_;
}

void Simulation::OnRootEnded(SimulatedNode& lead, const RootEnded& ended) {
  const Answer* answer = std::get_if<Answer>(&ended.ending);
  ReadOutputs(lead, ended, answer ? Decode<ModelState>(*answer->bytes, "result")->blobs : std::vector<Ref>());
}

void Simulation::ReadOutputs(SimulatedNode& lead, const RootEnded& ended, std::vector<Ref> unread) {
  Job& job = jobs_.at(ended.run);
  const auto current = [&job, ended] { return !job.ending && job.ticket.epoch == ended.epoch; };
  if (!current()) return;
  if (unread.empty()) {
    job.ending = ended.ending;
    job.ended_at = now_;
    return lead.Tell([&](Scheduler& scheduler) { scheduler.EndRun(ended.run, ended.epoch); });
  }
  lead.Tell([&](Scheduler& scheduler) { scheduler.Prefetch(ended.run, unread); });
  const Ref ref = unread.back();
  unread.pop_back();
  lead.Fetch(ended.run, ref, current, [=, this, &lead] { ReadOutputs(lead, ended, unread); });
}

void Simulation::Lead(const Job& job) {
  AtNode(job.ticket.lead, {}, [this, ticket = job.ticket] {
    host(ticket.lead).node->Tell([&](Scheduler& scheduler) {
      if (scheduler.Lead(ticket)) scheduler.StartRoot(ticket.run, ticket.epoch);
    });
  });
}

void Simulation::ReplaceLeads(NodeId node) {
  PublishMembers();
  const std::vector<NodeId> members = Members();
  if (members.empty()) return At(1s, [=, this] { ReplaceLeads(node); });
  for (auto& [run, job] : jobs_) {
    if (job.ticket.lead != node) continue;
    // A lead that was only paused finds out sooner or later that it is no longer one.
    AtNode(node, 1s * static_cast<int>(Below(20)), [this, node, old = job.ticket] {
      host(node).node->Tell([&](Scheduler& scheduler) { scheduler.Resign(old.run, old.epoch); });
    });
    if (job.ending) continue;
    job.ticket.epoch = Epoch{std::to_underlying(job.ticket.epoch) + 1};
    job.ticket.lead = members[Below(members.size())];
    job.ticket.resumed = true;
    Lead(job);
  }
}

void Simulation::PublishMembers() {
  const auto members = std::make_shared<const std::vector<NodeId>>(Members());
  for (const NodeId node : *members) {
    AtNode(node, {}, [=, this] { host(node).node->Tell([&](Scheduler& scheduler) { scheduler.SetPeers(*members); }); });
  }
}

std::vector<NodeId> Simulation::Members() {
  std::vector<NodeId> members;
  for (std::uint32_t i = 0; i < hosts_.size(); ++i) {
    if (hosts_[i].node && hosts_[i].paused_until <= now_) members.push_back(NodeId{i});
  }
  return members;
}

}  // namespace tine::schedule::testing
