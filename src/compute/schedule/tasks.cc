#include "compute/schedule/tasks.h"

#include "base/error_code.h"

namespace tine::schedule {
namespace {

using Phase = Claim::Phase;

// Every started attempt is a thread and a process. Beyond the first bound only critical tasks start.
constexpr std::size_t kAttemptsPerSlot = 16;
constexpr std::size_t kSpareAttempts = 32;
constexpr std::size_t kMostDeepChains = 4;
constexpr std::size_t kMostCriticalAttempts = 2048;
// To all of a fork's homes together. It takes about as long as the round trips that it saves.
constexpr std::uint64_t kMostBytesSentAhead = 4 << 20;
// Its siblings would each take as many in a sandbox of their own, only to wait for the same blobs.
constexpr std::uint64_t kFaultsOfHeavyTask = 400;
constexpr Duration kLongestUsualFetch = std::chrono::seconds(2);
constexpr Duration kMostWork = std::chrono::days(30);  // Whatever another node says, no sum overflows.

// Whether each slot can afford a chain of waiting ancestors of its own.
bool MaySpread(const Options& options, std::size_t started) {
  constexpr std::uint64_t kBytesPerAttempt = 16 << 20;
  return started < std::min<std::uint64_t>(kAttemptsPerSlot * options.slots, options.task_bytes / kBytesPerAttempt);
}

}  // namespace

void Tasks::StartRoot() {
  crew_.Enlist();
  if (link_.ticket()->resumed) {
    BeginRecall(TaskId::Root(), link_.peers().live());
    spares_.StartOver();
  }
  // A remake of the root under an earlier lead of this node's would not publish.
  if (claims_.Find(TaskId::Root()) != nullptr) Stop(TaskId::Root());
  const bool may_have_checkpoint = link_.ticket()->has_checkpoints() && recalls_.Waiting(TaskId::Root());
  if (const Lineage::Family* family = lineage_.Learn(nullptr)) forks_.Open(*family, /*held=*/may_have_checkpoint);
}

void Tasks::StopRoot() {
  is_root_over_ = true;
  CloseForks(TaskId(), 0, 0);
  while (!adopted_.empty()) Stop(TaskId(*adopted_.begin()));
}

void Tasks::LeaveRoot() {
  if (!forks_.IsOpen(TaskId::Root())) return;
  forks_.Close(TaskId::Root(), 0, UINT32_MAX);
  CloseForks(TaskId(), 0, 0);
}

void Tasks::FollowLead() {
  is_root_over_ = false;
  recalls_.OnNewEpoch();
  adopted_.clear();
  for (const auto& [task, claim] : claims_.all()) {
    if (task.depth() != 1 || claim.remake) continue;
    claims_.Find(task)->owner = link_.lead();
    if (link_.lead() == link_.self()) {
      adopted_.insert(task);
    } else {
      reports_.Serve(link_.lead());
    }
  }
  ConfirmAdopted();
}

void Tasks::Restore(NodeId maker, std::span<const Finished> results) {
  for (const Finished& finished : results) {
    if (std::holds_alternative<Answer>(finished.ending)) lineage_.Restore(finished, maker);
  }
}

void Tasks::RecallRootsChildren() {
  crew_.Enlist();
  fetches_.Learn({TaskId::Root(), link_.self()});
  BeginRecall(TaskId::Root(), link_.peers().live());
}

void Tasks::StopAll() {
  while (!claims_.all().empty()) Stop(TaskId(claims_.all().begin()->first));
}

void Tasks::Fork(const AttemptId& id, const std::shared_ptr<const ForkSpec>& spec, const FreshBlobs& fresh,
                 Forecast forecast) {
  Claim* claim = claims_.Find(id);
  if (claim == nullptr) return;
  const Lineage::Family* family = lineage_.Learn(spec);
  if (family == nullptr) return FailAttempt(id.task, *link_.abort());
  if (claim->forked == 0) {
    fetches_.Learn({id.task, link_.self()});
    if (claim->assignment.again) BeginRecall(id.task, crew_.members());
  }
  if (spec->first_child < TaskId::kSecondTry) claim->forked = spec->first_child + spec->count;
  forks_.Open(*family, /*held=*/recalls_.Waiting(id.task), fresh.size_bytes, std::move(forecast));
  if (spec->count == 1) return;
  const std::vector<NodeId> hosts = forks_.Hosts();
  recruiter_.Summon(hosts);
  if (hosts.size() * fresh.companion_bytes > kMostBytesSentAhead) return;
  for (const NodeId host : hosts) link_.Emit(SendBlob{host, link_.run(), spec->snapshot.hash});
}

std::vector<Ending> Tasks::Await(const AttemptId& id, const Join& join) {
  Claim* claim = claims_.Find(id);
  if (claim == nullptr) return {};
  std::vector<Ending> endings = forks_.Take(id.task, join);
  claim->join = join;
  if (!endings.empty()) return endings;
  if (claim->parked) claims_.Unpark(id.task, Seat::kSlot);
  claims_.SetPhase(*claim, Phase::kAwaiting);
  if (claim->remake) LimitWaitingRemakes();
  return {};
}

Preview Tasks::LookAhead(const AttemptId& id, const Join& join) {
  return claims_.Find(id) != nullptr ? forks_.PreviewFor(id.task, join) : Preview();
}

void Tasks::Skip(const AttemptId& id, const Join& join) {
  if (claims_.Find(id) != nullptr) forks_.Skip(id.task, join);
}

void Tasks::Grant(const AttemptId& id, std::uint32_t first_child, std::uint32_t index, Range grant) {
  if (claims_.Find(id) != nullptr) forks_.Grant({id.task, first_child}, index, grant);
}

void Tasks::Abandon(const AttemptId& id, std::uint32_t first_child) {
  if (claims_.Find(id) != nullptr) CloseForks(id.task, first_child, first_child);
}

bool Tasks::IsAwaited(TaskId task) const {
  for (; !task.is_root(); task = task.Parent()) {
    const Claim* claim = FindClaim(task);
    if (claim != nullptr && (claim->awaited || claims_.critical().contains(task))) return true;
    const Claim* parent = FindClaim(task.Parent());
    if (parent == nullptr) return false;
    const Join& join = parent->join;
    if (task.number() < join.first_child + join.index || task.number() >= join.first_child + join.end) return false;
  }
  return true;
}

void Tasks::SetFetching(const AttemptId& id, bool fetching, bool from_client) {
  Claim* claim = claims_.Find(id);
  if (claim == nullptr) return;
  claim->awaits_client = from_client;
  claims_.SetPhase(*claim, fetching ? Phase::kFetching : Phase::kRunning);
  if (claim->remake && fetching) LimitWaitingRemakes();
}

void Tasks::Finish(const AttemptId& id, Ending ending, const Cost& cost) {
  if (claims_.Find(id) == nullptr) return;
  recruiter_.OnFootprint(cost.faulted_bytes);
  forks_.OnFootprint(id.task, cost.faulted_bytes);
  if (const Error* error = std::get_if<Error>(&ending); error && error->code == ErrorCode::kNoRoomForProgram) {
    offers_.DeclineForNow();
  }
  const Error* error = claims_.Find(id)->remake ? std::get_if<Error>(&ending) : nullptr;
  const auto no_room = error && error->code == ErrorCode::kCannotSpill ? std::optional(*error) : std::nullopt;
  Conclude(id.task, std::move(ending), cost);
  if (no_room && link_.lead() != link_.self()) FailReaders(*no_room);
}

void Tasks::FailReaders(const Error& error) {
  std::vector<TaskId> readers;
  for (const auto& [task, claim] : claims_.all()) {
    if (claim.phase == Phase::kFetching && !claim.remake && !claim.awaits_client) readers.push_back(task);
  }
  for (const TaskId& task : readers) {
    if (claims_.Find(task) != nullptr) FailAttempt(task, error);
  }
}

void Tasks::Promote(const AttemptId& id) {
  Claim* claim = claims_.Find(id);
  if (claim != nullptr && claim->phase == Phase::kLinedUp) claims_.SetPhase(*claim, Phase::kRunning);
}

void Tasks::PutBack(const AttemptId& id) {
  if (claims_.Find(id) == nullptr) return;
  --link_.progress().attempts;
  Return(id.task);
}

void Tasks::On(NodeId from, const Lease& lease) {
  Lineage::Family* family = lineage_.Learn(lease.fork);
  if (family == nullptr) return;
  family->leased = true;
  if (!lease.remake) offers_.OnLease(from, lease.outlook);
  for (const NodeId node : lease.suspects) link_.peers().OnRumour(node);
  crew_.Enlist();
  reports_.Serve(from);
  fetches_.Learn({lease.fork->parent, from});
  fetches_.OnLease(from);
  for (const Assignment& child : lease.children) {
    if (Undertake(*family, child, from, lease.remake))
      claims_.Find(family->ChildId(child.index))->awaited = lease.awaited;
  }
  reports_.Flush(from);
}

void Tasks::On(NodeId from, const Receipt& receipt) {
  const auto owed = [&](const TaskId& task) {
    const Claim* claim = claims_.Find(task);
    return claim != nullptr && claim->owner == from;
  };
  for (const TaskId& task : receipt.unwanted) {
    if (owed(task)) Stop(task);
  }
  if (!receipt.unwanted.empty() && claims_.all().empty()) fetches_.DropGuesses();
  for (const TaskId& task : receipt.critical) {
    if (owed(task)) claims_.MarkCritical(task);
  }
  for (const TaskId& task : receipt.awaited) {
    if (owed(task)) claims_.Find(task)->awaited = true;
  }
  reports_.OnReceipt(from, receipt.through);
}

void Tasks::On(NodeId from, const Recall& recall) {
  reports_.Serve(from);
  for (const auto& [task, claim] : claims_.all()) {
    if (task.Parent() == recall.task && claim.owner != link_.self() && !claim.remake) claims_.Find(task)->owner = from;
  }
  for (Checkpointed& place : CheckpointsFor(recall.task)) reports_.Add(from, std::move(place));
  for (Finished& finished : lineage_.OwnResults(recall.task)) reports_.Add(from, std::move(finished));
  reports_.Add(from, Recalled{recall.task, lineage_.ChildrenWithLeasesBelow(recall.task)});
  reports_.Flush(from);
}

void Tasks::On(NodeId from, const Keep& keep) {
  crew_.Enlist();
  spares_.OnKeep(from, keep);
}

void Tasks::On(NodeId from, const Pull& pull) {
  forks_.OnPull(from, pull.room);
  if (forks_.IsUnfit(from)) {
    recruiter_.OnTurnedAway(from);
    return link_.Tell(from, NoWork{});
  }
  std::optional<Forks::Lent> lent;
  if (const std::vector<TaskId> kept = InNeedOfBackups(); !kept.empty()) {
    lent = forks_.LendBackup(kept.front(), from);
    if (lent) claims_.Find(*backed_up_.insert(kept.front()).first)->backed_up = true;
  }
  if (!lent && forks_.MayLendToOthers()) {
    const std::optional<TaskId> lost = checkpoints_.NextLost(from);
    if (lost && forks_.Expected(*lost).memory_bytes <= pull.room.free_bytes) lent = forks_.LendOutOfTurn(*lost, from);
    if (!lent) lent = forks_.LendShallowest(from, pull.slots, recruiter_.accepted() + 1, pull.room);
  }
  if (!lent) {
    // A node that is too small is not invited again at once.
    if (forks_.OutlookFor().next.memory_bytes <= pull.room.all_bytes) recruiter_.OnTurnedAway(from);
    return link_.Tell(from, NoWork{});
  }
  recruiter_.OnLeased(from);
  for (Assignment& child : lent->children) child = WithCheckpoint(*lent->family, std::move(child), from);
  const bool awaited = std::ranges::all_of(
      lent->children, [&](const Assignment& child) { return IsAwaited(lent->family->ChildId(child.index)); });
  link_.Tell(from, Lease{lent->family->spec, std::move(lent->children), /*remake=*/false, link_.peers().Suspects(),
                         awaited, forks_.OutlookFor(pull.room.all_bytes)});
}

void Tasks::On(NodeId from, const Report& report) {
  link_.NoteMovement(report.still);
  if (report.crawling) forks_.OnCrawling(from);
  Receipt receipt{report.through};
  for (const TaskId& task : report.holding) {
    const auto worked = report.worked.contains(task)
                            ? std::optional(std::clamp<Duration>(report.worked.at(task), {}, kMostWork))
                            : std::nullopt;
    if (!forks_.Confirm(task, from, IsExpected(task)) || forks_.OnWorked(task, from, worked) || MustYield(task, from)) {
      receipt.unwanted.push_back(task);
    }
    if (IsAwaited(task)) receipt.awaited.push_back(task);
  }
  for (const ReportItem& item : report.items) {
    if (const auto* finished = std::get_if<Finished>(&item)) {
      recalls_.OnResult(finished->task.Parent());
      Accept(from, *finished);
    } else if (const auto* returned = std::get_if<Returned>(&item)) {
      forks_.OnReturned(returned->task, from);
    } else if (const auto* place = std::get_if<Checkpointed>(&item)) {
      const bool is_running_there = place->node == from && std::ranges::count(report.holding, place->task) > 0;
      if (!is_running_there && recalls_.IsLatecomer(from)) RestartIfBehind(*place);
      NoteCheckpoint(*place, is_running_there);
    } else {
      const auto& recalled = std::get<Recalled>(item);
      for (const TaskId& child : recalled.deeper) forks_.MarkAgain(child);
      if (recalls_.OnReplied(recalled.task, from)) EndRecall(recalled.task);
    }
  }
  for (TaskId& task : CriticalEnds()) {
    if (std::ranges::find(report.holding, task) != report.holding.end()) receipt.critical.push_back(std::move(task));
  }
  link_.Tell(from, std::move(receipt));
}

bool Tasks::CanUseSlot() const {
  if (HasParked()) return true;
  if (Throttled()) return CriticalUnstarted().has_value();
  return HasWorkHere() || offers_.Promising();
}

Outlook Tasks::outlook() const {
  if (HasParked())
    return {.next = {.memory_bytes = FindClaim(claims_.parked().begin()->first)->assignment.memory_bytes}};
  if (const TaskId* queued = claims_.NextQueued(); queued != nullptr && !forks_.DeepestPending()) {
    // It keeps the rank for which it was pulled.
    return {.next = {.time = pulled_for_, .memory_bytes = FindClaim(*queued)->assignment.memory_bytes}};
  }
  return HasWorkHere() ? forks_.OutlookFor(link_.options().task_bytes) : offers_.outlook();
}

bool Tasks::RunsUnawaited() const {
  return std::ranges::any_of(claims_.all(),
                             [&](const auto& entry) { return entry.second.is_running() && !IsAwaited(entry.first); });
}

bool Tasks::UseSlot(std::uint32_t idle_slots) {
  if (HasParked()) {
    claims_.Unpark(TaskId(claims_.parked().begin()->first), Seat::kSlot);
    return true;
  }
  const TaskId* queued = claims_.NextQueued();
  const NodeId owner = queued != nullptr ? claims_.Find(*queued)->owner : link_.self();
  const std::optional<std::size_t> pending = forks_.DeepestPending();
  const Lineage::Family* started = nullptr;
  const std::optional<TaskId> critical = CriticalUnstarted();
  if (critical && (Throttled() || !HadBetterWait(*critical))) {
    started = StartHere(*critical, Seat::kSlot);
  } else if (queued != nullptr && (!pending || queued->depth() >= *pending)) {
    started = StartHere(TaskId(*queued), Seat::kSlot);
  } else if (pending) {
    const std::optional<TaskId> lost = checkpoints_.NextLost(link_.self());
    const bool fits = lost && forks_.Expected(*lost).memory_bytes <= link_.node().room().free_bytes;
    started = StartLent(
        fits ? forks_.LendHere(*lost) : forks_.LendToSlot(MaySpread(link_.options(), claims_.started())), Seat::kSlot);
  } else {
    pulled_for_ = offers_.outlook().next.time;
    offers_.PullOrWait(idle_slots);
    return false;
  }
  if (started != nullptr && !Throttled()) LineUpSiblings(*started);
  // Short tasks would leave the slot idle for a good share of its time, if the next lease were asked for only then.
  if (queued == nullptr || forks_.DeepestPending()) return true;
  if (const std::uint32_t slots = claims_.SlotsSoonIdle(); slots > 0 && offers_.CanPull()) {
    reports_.Flush(owner);
    offers_.PullOrWait(slots);
  }
  return true;
}

bool Tasks::StartForWaiting() {
  const std::optional<Duration> waited = claims_.LongestWaitForData();
  if (!waited) return false;
  for (const TaskId& task : CriticalEnds()) {
    if (!IsUnstarted(task)) continue;
    const Claim* claim = FindClaim(task);
    if (*waited < kLongestUsualFetch && (claim == nullptr || !claim->remake)) continue;
    StartHere(task, Seat::kSlot);
    return true;
  }
  return false;
}

void Tasks::Remake(const Lineage::Done& done, NodeId node) {
  const TaskId task = done.family->ChildId(done.assignment.index);
  if (task.is_root()) node = link_.self();
  ++link_.progress().retried;
  forks_.LendRemake(task, node);
  const Assignment child =
      done.record->generation == 1 ? WithCheckpoint(*done.family, done.assignment, node) : done.assignment;
  if (node == link_.self()) {
    Undertake(*done.family, child, node, /*remake=*/true);
  } else {
    link_.Tell(node, Lease{done.family->spec, {child}, /*remake=*/true});
  }
}

void Tasks::RemakeAnywhere(const Lineage::Done& done) {
  std::map<NodeId, std::size_t> remakes = forks_.CountRemakes();
  NodeId least = link_.self();
  for (const NodeId node : crew_.members()) {
    const bool is_well = !link_.peers().IsSuspect(node) && std::ranges::binary_search(link_.peers().live(), node);
    if (is_well && remakes[node] < remakes[least]) least = node;
  }
  // It may have restarted, and so know nothing of the run.
  if (least != link_.self() && remakes[least] == 0) link_.Tell(least, Keep{*link_.ticket()});
  Remake(done, least);
}

void Tasks::FailAttempt(const TaskId& task, Error error) {
  link_.Emit(StopAttempt{claims_.Find(task)->serial});
  Conclude(task, std::move(error), {});
}

void Tasks::Tick() {
  forks_.Tick([&](const TaskId& task) { return claims_.Find(task) != nullptr; });
  ConfirmAdopted();
  NoteOwnWork();
  StartCancelled();
  for (const TaskId& task : recalls_.Tick()) EndRecall(task);
  if (link_.ticket()->has_checkpoints() && forks_.IsOpen(TaskId::Root())) recalls_.AskLatecomers();
  checkpoints_.Tick([&](const TaskId& task) { return IsExpected(task); });
  copies_.Tick();
  if (link_.draining()) MoveTasksAway();
  ReturnLongParked();
  for (const auto& [task, claim] : claims_.all()) {
    if (claim.phase == Phase::kAwaiting) WakeIfReady(task, /*in_bulk=*/false);
  }
  for (const TaskId& task : claims_.Stale()) Return(task);
  for (const NodeId owner : reports_.Tick()) {
    std::vector<TaskId> orphans;
    for (const auto& [task, claim] : claims_.all()) {
      if (claim.owner == owner) orphans.push_back(task);
    }
    for (const TaskId& task : orphans) Stop(task);
  }
  spares_.Tick();
  offers_.Tick();
  if (!crew_.enlisted()) offers_.LapseUnlessRenewed();
  const bool can_lend = forks_.MayLendToOthers();
  const std::vector<TaskId> kept = InNeedOfBackups();
  Outlook outlook = forks_.OutlookFor();
  if (!kept.empty()) outlook.next.RaiseTo(forks_.Expected(kept.front()));
  recruiter_.SetOutlook(outlook);
  if (can_lend) recruiter_.Summon(forks_.Hosts());
  recruiter_.Tick((can_lend ? forks_.Backlog() : 0) + kept.size(), forks_.BacklogTime());
}

std::vector<TaskId> Tasks::InNeedOfBackups() const {
  std::vector<TaskId> tasks;
  if (!link_.crawling()) return tasks;
  for (const auto& [task, claim] : claims_.all()) {
    if (!claim.is_running() || claim.remake || claim.backed_up) continue;
    if (forks_.IsKeptTooLong(task)) tasks.push_back(task);
  }
  return tasks;
}

bool Tasks::CanMove() const {
  const auto awaits_client = [](const auto& entry) {
    return entry.second.phase == Phase::kFetching && entry.second.awaits_client;
  };
  return link_.progress().running > 0 || HasParked() || std::ranges::any_of(claims_.all(), awaits_client) ||
         CriticalUnstarted();
}

const Claim* Tasks::FindClaim(const TaskId& task) const {
  const auto claim = claims_.all().find(task);
  return claim == claims_.all().end() ? nullptr : &claim->second;
}

bool Tasks::HasForked(const TaskId& child) const {
  const Claim* parent = FindClaim(child.Parent());
  return parent != nullptr && TaskId::FirstTryOf(child.number()) < parent->forked;
}

bool Tasks::HasAttemptBefore(std::uint64_t serial) const {
  return std::ranges::any_of(
      claims_.all(), [&](const auto& entry) { return entry.second.serial != 0 && entry.second.serial < serial; });
}

bool Tasks::IsLentToAnother(const TaskId& task) const {
  const Forks::Loan* loan = forks_.FindLoan(task);
  return loan != nullptr && loan->node != link_.self();
}

std::vector<TaskId> Tasks::CriticalEnds() const {
  std::vector<TaskId> ends;
  if (forks_.IsPending(TaskId::Root())) ends.push_back(TaskId::Root());
  for (TaskId task : claims_.critical()) {
    const Claim* claim = FindClaim(task);
    while (claim != nullptr && claim->phase == Phase::kAwaiting) {
      const auto& [parent, last] = claims_.LastAwaiting(task);
      task = parent.Child(last.join.first_child + last.join.index);
      claim = forks_.IsPending(task) || IsLentToAnother(task) ? nullptr : FindClaim(task);
    }
    if (claim == nullptr || claim->phase == Phase::kQueued || claim->parked) ends.push_back(std::move(task));
  }
  return ends;
}

std::optional<TaskId> Tasks::CriticalUnstarted() const {
  for (TaskId& task : CriticalEnds()) {
    if (IsUnstarted(task)) return std::move(task);
  }
  return std::nullopt;
}

bool Tasks::IsUnstarted(const TaskId& task) const {
  const Claim* claim = FindClaim(task);
  return (claim != nullptr && (claim->phase == Phase::kQueued || claim->parked)) || forks_.IsPending(task);
}

bool Tasks::HadBetterWait(const TaskId& critical) const {
  if (forks_.IsMeantForLater(critical)) return true;
  const Claim* parent = forks_.IsPending(critical) ? FindClaim(critical.Parent()) : nullptr;
  return parent != nullptr && forks_.IsBehindLonger(critical, parent->join);
}

bool Tasks::Throttled() const {
  const Options& options = link_.options();
  // The ancestors of a deep task wait whatever the order, so they must not use up the bound.
  const std::size_t ancestors =
      forks_.DeepestPending().value_or(0) * std::min<std::size_t>(options.slots, kMostDeepChains);
  return claims_.started() >= kAttemptsPerSlot * options.slots + kSpareAttempts + ancestors ||
         claims_.AreTooManyFetching(fetches_.AreLinksFull()) || forks_.ready_bytes() > options.result_bytes;
}

bool Tasks::IsExpected(const TaskId& task) const {
  const Claim* parent = FindClaim(task.Parent());
  if (parent == nullptr) return task.depth() == 1 && !is_root_over_ && link_.lead() == link_.self();
  return parent->phase != Phase::kDeferred && TaskId::FirstTryOf(task.number()) >= parent->forked;
}

void Tasks::ConfirmAdopted() {
  for (const TaskId& task : std::vector(adopted_.begin(), adopted_.end())) {
    if (!forks_.Confirm(task, link_.self(), IsExpected(task))) Stop(task);
  }
}

void Tasks::NoteOwnWork() {
  std::vector<TaskId> behind;
  for (const auto& [task, claim] : claims_.all()) {
    if (claim.owner != link_.self() || link_.now() - claim.since < Pace::kLong) continue;
    if (forks_.OnWorked(task, link_.self(), claims_.WorkOf(claim))) behind.push_back(task);
  }
  for (const TaskId& task : behind) Stop(task);
}

const Lineage::Family* Tasks::StartHere(const TaskId& task, Seat seat) {
  if (claims_.parked().contains(task)) {
    claims_.Unpark(task, seat);
    return nullptr;
  }
  if (claims_.started() >= kMostCriticalAttempts + kAttemptsPerSlot * link_.options().slots) {
    link_.Abort(fmt::format("task {} would be one too many waiting on node {}: fork less deeply", task.ToString(),
                            ToString(link_.self())));
  }
  if (forks_.IsPending(task)) return StartLent(forks_.LendHere(task), seat);
  return claims_.Start(task, seat).family;
}

const Lineage::Family* Tasks::StartLent(const Forks::Lent& lent, Seat seat) {
  const Lineage::Family* started = nullptr;
  for (const Assignment& child : lent.children) {
    if (!Undertake(*lent.family, WithCheckpoint(*lent.family, child, link_.self()), link_.self(), /*remake=*/false))
      continue;
    started = claims_.Start(lent.family->ChildId(child.index), seat).family;
  }
  return started;
}

void Tasks::LineUpSiblings(const Lineage::Family& family) {
  const std::uint64_t most = claims_.LineLength(family) - 1;
  if (most == 0) return;
  if (claims_.queued() == 0) StartLent(forks_.LendSiblings(family, most), Seat::kLinedUp);
  for (std::uint64_t left = std::min(most, claims_.queued() / link_.options().slots); left > 0; --left) {
    const TaskId task = *claims_.NextQueued();
    if (claims_.Find(task)->family != &family) break;
    claims_.Start(task, Seat::kLinedUp);
  }
}

void Tasks::BeginRecall(const TaskId& task, const std::vector<NodeId>& nodes) {
  for (const TaskId& child : lineage_.ChildrenWithLeasesBelow(task)) forks_.MarkAgain(child);
  for (const Checkpointed& place : CheckpointsFor(task)) checkpoints_.Note(place, FindClaim(place.task) != nullptr);
  recalls_.Begin(task, nodes);
}

void Tasks::EndRecall(const TaskId& task) {
  forks_.Release(task);
  if (task.is_root()) forks_.Release(TaskId());
}

void Tasks::Return(const TaskId& task) {
  const NodeId owner = claims_.Find(task)->owner;
  Stop(task);
  forks_.OnReturned(task, link_.self());
  if (owner != link_.self()) reports_.Add(owner, Returned{task});
}

bool Tasks::Undertake(const Lineage::Family& family, const Assignment& child, NodeId owner, bool remake) {
  const TaskId task = family.ChildId(child.index);
  if (Claim* claim = claims_.Find(task)) {
    // One with other grants is of no use, but it must end before the remake can begin.
    if (remake) claims_.MarkCritical(task);
    // One attempt serves both owners: this node hears of every result anyway, and another would time out and ask again.
    if (claim->assignment.grants.size() != child.grants.size()) return false;
    if (owner != link_.self()) claim->owner = owner;
    return false;
  }
  const Lineage::Record* record =
      remake || owner == link_.self() ? nullptr : family.Find(child.index, child.grants.size());
  if (record != nullptr && record->holder == link_.self() && record->answer.bytes) {
    reports_.Add(owner, family.Remember(child.index, child.grants.size()));
    return false;
  }
  claims_.Add(task, {&family, child, owner, remake}).expected =
      owner == link_.self() ? forks_.Expected(task).time : pulled_for_;
  return true;
}

void Tasks::Conclude(const TaskId& task, Ending ending, const Cost& cost) {
  const Claim claim = *claims_.Find(task);
  if (FingerprintOf(EncodeFixed(claim.family->spec)) != claim.family->fingerprint) {
    ending =
        Error{ErrorKind::kAbort,
              fmt::format("the fork of task {} was damaged in a node's memory; run the job again", task.ToString())};
  }
  Finished finished{
      task,     claim.family->id.first_child, claim.family->fingerprint, claim.assignment.grants, std::move(ending),
      cost.wall};
  finished.data = cost.data;
  const Duration waited = cost.faults < kFaultsOfHeavyTask ? cost.data.waited : Duration();
  if (!claim.remake) claims_.ObserveTime(*claim.family, cost.wall, waited);
  spares_.OnFinished(finished, cost);
  const Answer* answer = std::get_if<Answer>(&finished.ending);
  if (answer != nullptr && !answer->needs_heap && copies_.StateOf(task) != CheckpointCopies::State::kNotTaken) {
    link_.Emit(RemoveCheckpoint{link_.run(), task, Duration::max()});
  }
  Drop(task);
  Accept(link_.self(), finished);
  if (claim.remake) fetches_.RetryWaiting(task);
  if (claim.owner == link_.self()) return;
  reports_.Add(claim.owner, std::move(finished));
  if (claims_.NextQueued() == nullptr) reports_.Flush(claim.owner);
}

void Tasks::Accept(NodeId from, const Finished& finished) {
  const TaskId& task = finished.task;
  link_.node().task_changed = link_.now();
  if (std::holds_alternative<Answer>(finished.ending)) {
    const Forks::Loan* loan = forks_.FindLoan(task);
    const bool asked = loan != nullptr && loan->node == from;
    if (!lineage_.Note(finished, from, /*preferred=*/asked || from == link_.self())) return;
  } else {
    checkpoints_.OnFailure(task, std::get<Error>(finished.ending));
  }
  if (!forks_.OnFinished(finished, from)) return;
  if (const Claim* rival = claims_.Find(task); rival != nullptr && rival->owner == link_.self() && !rival->remake) {
    Stop(task);
  }
  if (!task.is_root()) {
    // While throttled, the next child starts only once the parent is waiting for it, so no batch would fill.
    const bool is_next_held_back = Throttled() && forks_.IsPending(task.Parent().Child(task.number() + 1));
    return WakeIfReady(task.Parent(), /*in_bulk=*/!is_next_held_back);
  }
  crew_.OnRootEnded(forks_.Take(TaskId(), {0, 0, 1}).front());
  StopRoot();
}

void Tasks::WakeIfReady(const TaskId& parent, bool in_bulk) {
  Claim& claim = *claims_.Find(parent);
  if (claim.phase != Phase::kAwaiting) return;
  if (!forks_.CanTake(parent, claim.join, in_bulk) && (in_bulk || !forks_.CanPreview(parent, claim.join))) return;
  claims_.SetPhase(claim, Phase::kRunning);
  link_.Emit(WakeAttempt{claim.serial});
}

void Tasks::Stop(const TaskId& task) {
  const Claim& claim = *claims_.Find(task);
  if (claim.phase != Phase::kQueued && claim.phase != Phase::kDeferred) link_.Emit(StopAttempt{claim.serial});
  Drop(task);
}

void Tasks::Drop(const TaskId& task) {
  const bool forked = claims_.Find(task)->forked > 0;
  const bool remake = claims_.Find(task)->remake;
  claims_.Remove(task);
  backed_up_.erase(task);
  adopted_.erase(task);
  copies_.OnAttemptEnded(task);
  if (forked) CloseForks(task, 0, UINT32_MAX);
  if (remake) LimitWaitingRemakes();
}

void Tasks::LimitWaitingRemakes() {
  for (const TaskId& parent : claims_.LimitWaitingRemakes()) CloseForks(parent, 0, UINT32_MAX);
}

void Tasks::CloseForks(const TaskId& parent, std::uint32_t first, std::uint32_t last) {
  std::vector<TaskId> children = forks_.Close(parent, first, last);
  std::ranges::copy_if(backed_up_, std::back_inserter(children),
                       [&](const TaskId& task) { return task.Parent() == parent && !forks_.IsOpen(task); });
  for (const TaskId& child : children) {
    const Claim* claim = claims_.Find(child);
    if (claim != nullptr && claim->owner == link_.self()) Stop(child);
  }
}

}  // namespace tine::schedule
