#include "compute/schedule/crew.h"

namespace tine::schedule {
namespace {

using namespace std::chrono_literals;

constexpr Duration kWorkingPulse = 500ms;
constexpr Duration kIdlePulse = 3s;
constexpr Duration kLongestIdlePulse = 40s;  // Its connection stays open.
constexpr Duration kShortestPulse = 20ms;
constexpr Duration kLeaderlessLife = 120s;
constexpr Duration kLongestRollCall = 50ms;
constexpr Duration kDoubtPeriod = 2s;

}  // namespace

Crew::Crew(Link& link) : link_(link) {
  link_.progress().counted_since = link_.now() - Time();
  OnNewEpoch();
}

void Crew::OnNewEpoch() {
  members_ = {link_.lead()};
  progress_.clear();
  closing_.reset();
  stalls_.reset();
  link_.NoteMovement();
  link_.unanswered_since().reset();
  heard_ = link_.now();
  if (enlisted_) SendPulse();
}

void Crew::Enlist() {
  if (std::exchange(enlisted_, true)) return;
  heard_ = worked_ = link_.now();
  SendPulse();
}

void Crew::OnPulse(NodeId from, const Pulse& pulse) {
  if (pulse.abort) link_.Abort(pulse.abort->message, pulse.abort->code);
  OnProgress(from, pulse.progress);
  link_.NoteMovement(pulse.still);
  link_.timeline().Merge(pulse.timeline, link_.now());
  heard_ = link_.now();
  const auto first = static_cast<std::uint32_t>(std::min<std::size_t>(pulse.crew_known, members_.size()));
  link_.Tell(from, Roster{first, {members_.begin() + first, members_.end()}, stalls_.value_or(0)});
  if (closing_) closing_->unheard.erase(from);
  EndIfAllHeard();
}

void Crew::OnProgress(NodeId from, const Progress& progress) {
  const auto [known, added] = progress_.try_emplace(from);
  if (added) members_.push_back(from);
  if (progress.attempts >= known->second.attempts) known->second = progress;
  AddCpuShares({{{from, progress.counted_since}, progress.task_cpu}});
}

void Crew::AddCpuShares(const CpuShares& shares) {
  for (const auto& [counter, time] : shares) cpu_shares_[counter] = std::max(cpu_shares_[counter], time);
}

CpuShares Crew::cpu_shares() const {
  CpuShares shares = cpu_shares_;
  shares[{link_.self(), link_.progress().counted_since}] = link_.progress().task_cpu;
  return shares;
}

Progress Crew::Total() const {
  Progress total = link_.progress();
  total.counted_since = total.task_cpu = {};
  for (const auto& [counter, time] : cpu_shares()) total.task_cpu += time;
  for (const auto& [node, share] : progress_) {
    total.forked += share.forked;
    total.done += share.done;
    total.retried += share.retried;
    total.attempts += share.attempts;
    total.usage += share.usage;
    total.counts += share.counts;
    if (link_.peers().HeardSince(node, link_.now() - kIdlePulse)) total.running += share.running;
  }
  return total;
}

void Crew::OnRootEnded(Ending ending) {
  closing_ = {std::move(ending), {}, link_.now() + kLongestRollCall};
  if (std::ranges::any_of(progress_, [](const auto& entry) { return entry.second.forked > 0; })) {
    for (const auto& [node, share] : progress_) {
      link_.Tell(node, RollCall{});
      if (!link_.peers().IsSuspect(node)) closing_->unheard.insert(node);
    }
  }
  EndIfAllHeard();
}

bool Crew::OnRoster(const Roster& roster) {
  heard_ = link_.now();
  link_.unanswered_since().reset();
  if (roster.first == members_.size()) members_.insert(members_.end(), roster.crew.begin(), roster.crew.end());
  const std::uint32_t known = stalls_.value_or(roster.stalls);
  stalls_ = std::max(known, roster.stalls);
  return roster.stalls > known;
}

void Crew::Tick(bool working) {
  EndIfAllHeard();
  if (!enlisted_) return;
  DoubtSilentLead();
  if (working) told_idle_ = false, worked_ = link_.now();
  const Duration idle_pulse =
      std::clamp((link_.now() - worked_) / 2, kIdlePulse, link_.unanswered_since() ? kIdlePulse : kLongestIdlePulse);
  const bool news = (link_.abort() && !told_abort_) || (!working && !told_idle_);
  const bool is_pressing = working || link_.abort();
  const Duration period = news ? kShortestPulse : is_pressing ? kWorkingPulse : idle_pulse;
  if (link_.now() - pulsed_ < period) return;
  told_abort_ = link_.abort().has_value();
  told_idle_ = !working;
  SendPulse();
}

bool Crew::Leaderless() const { return link_.now() - heard_ > kLeaderlessLife; }

void Crew::EndIfAllHeard() {
  if (!closing_ || (!closing_->unheard.empty() && link_.now() < closing_->deadline)) return;
  link_.Emit(RootEnded{link_.run(), link_.ticket()->epoch, link_.abort() ? *link_.abort() : closing_->ending});
  closing_.reset();
}

// Sooner than a worker would be given up on, since whoever acts on the doubt first makes sure.
void Crew::DoubtSilentLead() {
  const Peers& peers = link_.peers();
  const std::optional<Time> since = link_.unanswered_since();
  const bool silent = since && link_.now() - *since > peers.patience() / 3 && !peers.HeardSince(link_.lead(), *since);
  if (link_.now() < next_doubt_ || !(silent || peers.IsSuspect(link_.lead()))) return;
  next_doubt_ = link_.now() + kDoubtPeriod;
  link_.Emit(DoubtLead{link_.ticket()});
}

void Crew::SendPulse() {
  pulsed_ = link_.now();
  if (link_.lead() == link_.self()) return;
  if (!link_.unanswered_since()) link_.unanswered_since() = link_.now();
  link_.Tell(link_.lead(), Pulse{link_.progress(), static_cast<std::uint32_t>(members_.size()), link_.abort(),
                                 link_.timeline().Take(link_.now()), link_.still()});
}

}  // namespace tine::schedule
