#include "compute/schedule/scheduler.h"

#include <ranges>

namespace tine::schedule {
namespace {

using namespace std::chrono_literals;

// With no peers to answer to, or a long task in every slot, wake-ups would only take time from the tasks.
constexpr Duration kCalmTick = 50ms;
constexpr Duration kIdleTick = 200ms;
// A longer gap between events means that this node was paused, and must not be held against its peers.
constexpr Duration kLongestStep = 2 * kIdleTick;

constexpr std::size_t kMostEndedKept = 4096;

}  // namespace

Scheduler::Scheduler(Options options) : node_(std::move(options)) {}
Scheduler::~Scheduler() = default;

void Scheduler::Advance(Time now) {
  const Duration step = std::max(now - last_advance_.value_or(now), Duration(0));
  node_.now += runs_.empty() ? step : std::min(step, kLongestStep);
  slot_time_ += std::min(step, kLongestStep) * std::min(node_.running, node_.options.slots);
  last_advance_ = now;
}

void Scheduler::Tick() {
  std::vector<RunId> due;
  if (node_.now - all_ticked_ >= Run::kDozingTick) {
    all_ticked_ = node_.now;
    std::ranges::copy(std::views::keys(runs_), std::back_inserter(due));
  } else {
    due.assign(node_.awake.begin(), node_.awake.end());
  }
  for (const RunId id : due) {
    Run& run = *Find(id);
    run.Tick();
    if (run.expired()) Forget(id, /*is_over=*/false);
  }
  for (const NodeId suspect : node_.peers.TakeDueProbes()) node_.Tell(suspect, Probe{});
  shares_.Tick();
  TakeUpOffers();
  slots_.Tick();
}

std::optional<Duration> Scheduler::TickPeriod() const {
  if (runs_.empty()) return std::nullopt;
  const bool is_calm = node_.busy_slots >= node_.options.slots && node_.now - node_.task_changed > Run::kDozingTick;
  Duration period = kIdleTick;
  for (const auto& [id, run] : runs_) {
    if (!run->busy()) continue;
    const bool has_timers = !node_.peers.live().empty() && (!is_calm || !run->fetches().empty());
    if (has_timers || run->tasks().lined_up()) return kBusyTick;
    period = kCalmTick;
  }
  return period;
}

void Scheduler::TakeEffects(std::vector<Effect>& effects) {
  while (!node_.loopback.empty()) {
    const Message message = std::move(node_.loopback.front());
    node_.loopback.pop_front();
    if (Run* run = Find(message.run)) run->OnMessage(node_.options.self, message);
  }
  slots_.Fill();
  std::ranges::move(node_.effects, std::back_inserter(effects));
  node_.effects.clear();
}

void Scheduler::OnMessage(NodeId from, const Message& message) {
  node_.peers.OnHeard(from);
  std::visit(
      [&]<class Body>(const Body& body) {
        if constexpr (requires { shares_.On(from, body); }) {
          shares_.On(from, body);
          TakeUpOffers();
        } else if constexpr (std::is_same_v<Body, Probe>) {
          node_.Tell(from, Alive{});
        } else if constexpr (!std::is_same_v<Body, Alive>) {
          OnRunMessage(from, message);
        }
      },
      message.body);
}

void Scheduler::OnRunMessage(NodeId from, const Message& message) {
  if (node_.draining && std::holds_alternative<Invite>(message.body)) return;
  Run* run = Find(message.run);
  if (run != nullptr && !run->ticket().Admits(from)) return;
  if (std::holds_alternative<End>(message.body)) {
    Bury(message.run, message.epoch);
    if (run != nullptr && run->ticket().epoch <= message.epoch) Forget(message.run, /*is_over=*/true);
    return;
  }
  if (const auto* news = std::get_if<NewEpoch>(&message.body)) {
    if (run != nullptr && news->ticket.run == message.run) run->Adopt(news->ticket);
    return;
  }
  const RunTicket* ticket = nullptr;
  const auto* recall = std::get_if<Recall>(&message.body);
  const bool has_checkpoints = recall != nullptr && !node_.options.checkpoints(message.run).empty();
  if (recall != nullptr && (run != nullptr || has_checkpoints)) ticket = &recall->ticket;
  if (const auto* invite = std::get_if<Invite>(&message.body)) ticket = &invite->ticket;
  if (const auto* keep = std::get_if<Keep>(&message.body)) ticket = &keep->ticket;
  if (const auto* keep = std::get_if<KeepCheckpoint>(&message.body)) ticket = &keep->ticket;
  if (ticket != nullptr && ticket->run == message.run && !Buried(message.run, message.epoch)) run = &Admit(*ticket);
  if (run == nullptr) return OnUnknownRun(from, message);
  if (has_checkpoints) run->Enlist();
  run->OnMessage(from, message);
}

void Scheduler::TakeUpOffers() {
  for (const Posting& offer : shares_.TakeOffers()) {
    const Run* known = Find(offer.run);
    const NodeId lead = offer.ticket->lead;
    if (lead == node_.options.self || (known != nullptr && known->ticket().epoch > offer.epoch)) continue;
    OnRunMessage(lead, {offer.run, offer.epoch, Invite{*offer.ticket, offer.urgent, offer.outlook}});
  }
}

Result<> Scheduler::Lead(const RunTicket& ticket) {
  const Run* known = Find(ticket.run);
  if (Buried(ticket.run, ticket.epoch) ||
      (known != nullptr && (known->ticket().epoch > ticket.epoch || FindLed(ticket.run, ticket.epoch) != nullptr))) {
    return Fail(ErrorKind::kCancelled, "the run has ended, or has another lead");
  }
  Admit(ticket).Lead();
  return {};
}

void Scheduler::StartRoot(RunId run, Epoch epoch) {
  if (Run* led = FindLed(run, epoch)) led->tasks().StartRoot();
}

void Scheduler::StopRoot(RunId run, Epoch epoch) {
  if (Run* led = FindLed(run, epoch)) led->tasks().StopRoot();
}

void Scheduler::Resign(RunId run, Epoch epoch) {
  if (Run* led = FindLed(run, epoch)) led->Resign({ErrorKind::kCancelled, "the lead was given up"});
}

void Scheduler::MoveRootIfCheap(RunId run, Epoch epoch) {
  if (Run* led = FindLed(run, epoch)) led->MoveRootIfCheap();
}

void Scheduler::Restore(RunId run, Epoch epoch, NodeId maker, std::span<const Finished> results) {
  if (Run* led = FindLed(run, epoch)) led->tasks().Restore(maker, results);
}

CpuShares Scheduler::cpu_shares(RunId run, Epoch epoch) const {
  const Run* led = FindLed(run, epoch);
  return led != nullptr ? led->crew().cpu_shares() : CpuShares();
}

void Scheduler::RestoreCpuShares(RunId run, Epoch epoch, const CpuShares& shares) {
  if (Run* led = FindLed(run, epoch)) led->crew().AddCpuShares(shares);
}

void Scheduler::RecallRootsChildren(RunId run, Epoch epoch) {
  if (Run* led = FindLed(run, epoch)) led->tasks().RecallRootsChildren();
}

bool Scheduler::IsRecallingRootsChildren(RunId run, Epoch epoch) const {
  const Run* led = FindLed(run, epoch);
  return led != nullptr && led->tasks().IsRecalling(TaskId::Root());
}

void Scheduler::EndRun(RunId run, Epoch epoch) {
  if (FindLed(run, epoch) == nullptr) return;
  Bury(run, epoch);
  Forget(run, /*is_over=*/true);
}

RootsChildren Scheduler::ListRootsChildren(RunId run, Epoch epoch) const {
  const Run* led = FindLed(run, epoch);
  return led != nullptr ? led->tasks().forks().ListRootsChildren() : RootsChildren();
}

Indexes Scheduler::AbandonedByRoot(RunId run, Epoch epoch) const {
  const Run* led = FindLed(run, epoch);
  return led != nullptr ? led->tasks().forks().abandoned_by_root() : Indexes();
}

bool Scheduler::CancelTest(RunId run, Epoch epoch, std::uint32_t test) {
  Run* led = FindLed(run, epoch);
  return led != nullptr && led->tasks().CancelTest(test);
}

void Scheduler::RestoreCancelled(RunId run, Epoch epoch, std::span<const std::uint32_t> tests) {
  if (Run* led = FindLed(run, epoch)) led->tasks().SetCancelled(tests);
}

std::optional<NodeId> Scheduler::FindNodeOfTest(RunId run, Epoch epoch, std::uint32_t test) const {
  const Run* led = FindLed(run, epoch);
  const Forks::Loan* loan = led != nullptr ? led->tasks().forks().FindLoan(TaskId::Root().Child(test)) : nullptr;
  return loan != nullptr ? std::optional(loan->node) : std::nullopt;
}

Efforts Scheduler::efforts(RunId run, Epoch epoch) const {
  const Run* led = FindLed(run, epoch);
  return led != nullptr ? led->tasks().forks().efforts() : Efforts();
}

std::vector<StartedChild> Scheduler::ListStartedChildren(RunId run, Epoch epoch) const {
  const Run* led = FindLed(run, epoch);
  return led != nullptr ? led->tasks().forks().ListStartedChildren() : std::vector<StartedChild>();
}

std::optional<Progress> Scheduler::progress(RunId run, Epoch epoch) const {
  const Run* led = FindLed(run, epoch);
  if (led == nullptr) return std::nullopt;
  Progress total = led->crew().Total();
  total.left = led->tasks().forks().EstimateTimeLeft();
  return total;
}

std::optional<Activity> Scheduler::Observe(RunId run, Epoch epoch) const {
  Run* led = FindLed(run, epoch);
  return led != nullptr ? std::optional(led->Observe()) : std::nullopt;
}

std::vector<NodeId> Scheduler::BeginRetiring(RunId run) {
  Run* led = Find(run);
  return led != nullptr && led->directory().BeginRetiring() ? led->crew().members() : std::vector<NodeId>();
}

bool Scheduler::RunsAlone(RunId run) const {
  constexpr std::uint64_t kFewestRounds = 8;
  const Run* known = Find(run);
  return known != nullptr && known->leading() && known->tasks().forks().rounds_kept_here() >= kFewestRounds;
}

bool Scheduler::IsHolder(RunId run, const TaskId& origin) const {
  const Run* known = Find(run);
  if (known == nullptr || origin.empty()) return false;
  if (origin.is_root()) return known->leading();
  const std::optional<Lineage::Done> done = known->tasks().lineage().FindDone(origin);
  return done && done->record->holder == node_.options.self;
}

void Scheduler::Abort(RunId run, std::string reason, ErrorCode code) {
  if (Run* known = Find(run)) known->link().Abort(std::move(reason), code);
}

void Scheduler::Fork(const AttemptId& id, const std::shared_ptr<const ForkSpec>& spec, const FreshBlobs& fresh,
                     Forecast forecast) {
  if (Run* run = Find(id.run)) run->tasks().Fork(id, spec, fresh, std::move(forecast));
}

std::vector<Ending> Scheduler::Await(const AttemptId& id, const Join& join) {
  Run* run = Find(id.run);
  return run != nullptr ? run->tasks().Await(id, join) : std::vector<Ending>();
}

Preview Scheduler::LookAhead(const AttemptId& id, const Join& join) {
  Run* run = Find(id.run);
  return run != nullptr ? run->tasks().LookAhead(id, join) : Preview();
}

void Scheduler::Skip(const AttemptId& id, const Join& join) {
  if (Run* run = Find(id.run)) run->tasks().Skip(id, join);
}

void Scheduler::Grant(const AttemptId& id, std::uint32_t first_child, std::uint32_t index, Range grant) {
  if (Run* run = Find(id.run)) run->tasks().Grant(id, first_child, index, grant);
}

void Scheduler::Abandon(const AttemptId& id, std::uint32_t first_child) {
  if (Run* run = Find(id.run)) run->tasks().Abandon(id, first_child);
}

bool Scheduler::IsUnderWay(const AttemptId& id) const {
  const Run* run = Find(id.run);
  const Claim* claim = run != nullptr ? run->tasks().FindClaim(id.task) : nullptr;
  return claim != nullptr && claim->serial == id.serial;
}

bool Scheduler::IsAwaited(const AttemptId& id) const {
  const Run* run = Find(id.run);
  return run != nullptr && run->tasks().IsAwaited(id.task);
}

bool Scheduler::HasBacklog(RunId id) const {
  const Run* run = Find(id);
  return run != nullptr && run->tasks().HasWorkHere();
}

bool Scheduler::IsInUnawaitedTree(const AttemptId& id) const {
  if (!IsUnderWay(id) || IsAwaited(id)) return false;
  const Tasks& tasks = Find(id.run)->tasks();
  const Claim::Phase phase = tasks.FindClaim(id.task)->phase;
  if (phase == Claim::Phase::kLinedUp) return false;
  return phase == Claim::Phase::kAwaiting || (tasks.FindClaim(id.task.Parent()) && !tasks.IsAwaited(id.task.Parent()));
}

bool Scheduler::IsYoungAndFetching(const AttemptId& id) const {
  constexpr std::chrono::seconds kYouth{10};
  if (!IsUnderWay(id) || id.task.is_root()) return false;
  const Claim& claim = *Find(id.run)->tasks().FindClaim(id.task);
  return claim.phase == Claim::Phase::kFetching && !claim.awaits_client && !claim.remake && claim.forked == 0 &&
         node_.now - claim.since < kYouth;
}

std::uint64_t Scheduler::BytesToShed(RunId id) const {
  const Run* run = Find(id);
  return run != nullptr ? run->tasks().lineage().answer_bytes() : 0;
}

void Scheduler::ShedResults(RunId id) {
  if (Run* run = Find(id)) run->tasks().ShedResults();
}

void Scheduler::SetFetching(const AttemptId& id, bool fetching) {
  if (Run* run = Find(id.run)) run->tasks().SetFetching(id, fetching);
}

void Scheduler::BeginAwaitingClient(const AttemptId& id) {
  if (Run* run = Find(id.run)) run->tasks().SetFetching(id, /*fetching=*/true, /*from_client=*/true);
}

void Scheduler::OnCrawling(const AttemptId& id) {
  if (IsUnderWay(id)) Find(id.run)->OnCrawling(id.task);
}

void Scheduler::OnTurns(const AttemptId& id, Duration offered, Duration used) {
  sandbox_cpu_ += used;
  if (IsUnderWay(id)) Find(id.run)->tasks().OnTurns(id.task, offered, used);
}

// They count too, since a node whose cores are busy serving others is not slow.
void Scheduler::OnOwnThreads(Duration total) {
  const Duration used = total - std::exchange(own_threads_cpu_, total);
  const Duration offered = std::exchange(slot_time_, {});
  node_.speed.Observe(offered, std::min(used, offered) + std::exchange(sandbox_cpu_, {}));
}

void Scheduler::FailAttempt(const AttemptId& id, Error error) {
  if (IsUnderWay(id)) Find(id.run)->tasks().FailAttempt(id.task, std::move(error));
}

void Scheduler::Finish(const AttemptId& id, Ending ending, const Cost& cost) {
  ++attempts_;
  task_cpu_ += cost.cpu;
  Run* run = Find(id.run);
  if (run == nullptr) return;
  if (const Claim* claim = run->tasks().FindClaim(id.task); claim != nullptr && claim->serial == id.serial) {
    sandbox_cpu_ += std::max(cost.sandbox_cpu - claim->cpu_seen, Duration());
  }
  run->link().progress().task_cpu += cost.cpu;
  run->link().progress().usage.Count(id.task, cost.phases, node_.options.slots);
  Counts& counts = run->link().progress().counts;
  counts.faults += cost.faults;
  counts.fresh_bytes = std::max(counts.fresh_bytes, cost.fresh_bytes);
  counts.moved_bytes = node_.options.traffic(id.run).received_bytes;
  run->tasks().Finish(id, std::move(ending), cost);
}

void Scheduler::Promote(const AttemptId& id) {
  if (Run* run = Find(id.run)) run->tasks().Promote(id);
}

void Scheduler::PutBack(const AttemptId& id) {
  if (Run* run = Find(id.run)) run->tasks().PutBack(id);
}

void Scheduler::OnScouted(const ScoutChildren& order, std::span<const FirstTouch> touches) {
  Run* run = Find(order.run);
  if (run == nullptr) return;
  run->link().progress().counts.scouts += touches.size();
  run->tasks().OnScouted(order, touches);
}

bool Scheduler::IsSaving() const {
  return node_.draining &&
         std::ranges::any_of(runs_, [](const auto& entry) { return entry.second->tasks().IsSaving(); });
}

bool Scheduler::MayCheckpoint(const AttemptId& id) const {
  Run* run = Find(id.run);
  return run != nullptr && run->tasks().MayCheckpoint(id);
}

void Scheduler::OnCheckpointTaken(const AttemptId& id, Duration work) {
  if (Run* run = Find(id.run)) return run->OnCheckpointTaken(id, work);
  node_.effects.push_back(RemoveCheckpoint{id.run, id.task, Duration::max()});
}

void Scheduler::OnCheckpointCopied(const CopyCheckpoint& copy, std::optional<Duration> work) {
  if (Run* run = Find(copy.run)) {
    // It is the owner that has a pending task's copied.
    if (run->tasks().forks().IsPending(copy.task))
      run->link().Tell(node_.options.self, CheckpointKept{copy.task, work});
    return run->link().Tell(copy.from, CheckpointKept{copy.task, work});
  }
  node_.effects.push_back(RemoveCheckpoint{copy.run, copy.task, Duration::max()});
}

void Scheduler::Fetch(RunId run, const Ref& ref, const TaskId& reader) {
  if (Run* known = Find(run)) known->fetches().Demand(ref, /*relay=*/0, reader);
}

void Scheduler::TryFetch(RunId run, const Ref& ref) {
  if (Run* known = Find(run)) known->fetches().Try(ref);
}

void Scheduler::Prefetch(RunId run, std::span<const Ref> refs) {
  if (Run* known = Find(run)) known->fetches().Guess(refs);
}

void Scheduler::OnBlobStored(RunId run, const Hash& hash) {
  if (Run* known = Find(run)) known->directory().OnStored(hash);
}

void Scheduler::OnBlobLacking(RunId run, NodeId node, const Hash& hash) {
  if (Run* known = Find(run)) known->fetches().OnLacking(node, hash);
}

void Scheduler::OnOwnBlobLost(const AttemptId& id) {
  if (IsUnderWay(id)) Find(id.run)->directory().OnOwnBlobLost(id.task);
}

void Scheduler::OnSavedMissing(RunId run, const Hash& hash, const Error& error) {
  if (Run* known = Find(run)) known->directory().OnSavedMissing(hash, error);
}

std::shared_ptr<const RunTicket> Scheduler::ticket(RunId run) const {
  Run* known = Find(run);
  return known != nullptr ? known->link().ticket() : nullptr;
}

std::set<NodeId> Scheduler::HealthyCrew(RunId run) const {
  const Run* known = Find(run);
  if (known == nullptr) return {};
  std::set<NodeId> crew;
  for (const NodeId node : known->crew().members()) {
    if (std::ranges::binary_search(peers().live(), node) && !peers().IsSuspect(node)) crew.insert(node);
  }
  return crew;
}

std::optional<NodeId> Scheduler::HolderOf(RunId run, const TaskId& task) const {
  const Run* known = Find(run);
  const auto done = known != nullptr ? known->tasks().lineage().FindDone(task) : std::nullopt;
  return done ? std::optional(done->record->holder) : std::nullopt;
}

std::optional<Finished> Scheduler::FindFinished(RunId run, const TaskId& task) const {
  const Run* known = Find(run);
  const auto done = known != nullptr ? known->tasks().lineage().FindDone(task) : std::nullopt;
  if (!done) return std::nullopt;
  return done->family->Remember(done->assignment.index, done->assignment.grants.size());
}

std::map<TaskId, std::uint32_t> Scheduler::CountForks(RunId run) const {
  std::map<TaskId, std::uint32_t> counts;
  const Run* known = Find(run);
  if (known == nullptr) return counts;
  for (const auto& [task, claim] : known->tasks().claims().all()) {
    if (!task.is_root() && !claim.remake && claim.phase != Claim::Phase::kQueued) counts[task] = claim.forked;
  }
  return counts;
}

bool Scheduler::Remake(RunId run, Epoch epoch, const TaskId& task) {
  Run* led = FindLed(run, epoch);
  const auto done = led != nullptr ? led->tasks().lineage().FindDone(task) : std::nullopt;
  if (!done || !done->family->spec) return false;
  if (led->tasks().forks().FindLoan(task) == nullptr) led->tasks().RemakeAnywhere(*done);
  return true;
}

Run* Scheduler::Find(RunId run) const {
  const auto entry = runs_.find(run);
  return entry == runs_.end() ? nullptr : entry->second.get();
}

Run* Scheduler::FindLed(RunId run, Epoch epoch) const {
  Run* known = Find(run);
  return known != nullptr && known->leading() && known->ticket().epoch == epoch ? known : nullptr;
}

Run& Scheduler::Admit(const RunTicket& ticket) {
  std::unique_ptr<Run>& run = runs_[ticket.run];
  if (!run) slots_.Add(*(run = std::make_unique<Run>(node_, ticket)));
  run->Adopt(ticket);
  return *run;
}

// Says so to whoever would otherwise wait for a timeout.
void Scheduler::OnUnknownRun(NodeId from, const Message& message) {
  std::optional<Message::Body> reply;
  if (Buried(message.run, message.epoch)) {
    reply = End{};
  } else if (std::holds_alternative<Pull>(message.body)) {
    reply = NoWork{};
  } else if (const auto* want = std::get_if<Want>(&message.body)) {
    reply = HintFor(*want, Hint::Kind::kDenied);
  } else if (const auto* recall = std::get_if<Recall>(&message.body)) {
    reply = Report{.items = {Recalled{recall->task}}};
  }
  if (reply) node_.effects.push_back(Send{from, {message.run, message.epoch, *std::move(reply)}});
}

void Scheduler::Forget(RunId run, bool is_over) {
  Find(run)->End();
  slots_.Remove(*Find(run));
  runs_.erase(run);
  node_.awake.erase(run);
  node_.postings.erase(run);
  node_.effects.push_back(ForgetRun{run, is_over});
}

void Scheduler::Bury(RunId run, Epoch epoch) {
  const auto [entry, added] = ended_.try_emplace(run, epoch);
  entry->second = std::max(entry->second, epoch);
  if (added) ended_order_.push_back(run);
  if (ended_order_.size() <= kMostEndedKept) return;
  ended_.erase(ended_order_.front());
  ended_order_.pop_front();
}

bool Scheduler::Buried(RunId run, Epoch epoch) const {
  const auto ended = ended_.find(run);
  return ended != ended_.end() && epoch <= ended->second;
}

}  // namespace tine::schedule
