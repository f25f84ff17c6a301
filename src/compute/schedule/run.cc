#include "compute/schedule/run.h"

#include "base/error_code.h"

namespace tine::schedule {
namespace {

constexpr Duration kReplacedLeadReminder = std::chrono::seconds(2);
constexpr Duration kBetweenLooksForStall = std::chrono::seconds(1);
// Longer than any timeout or pause by which the run would recover by itself.
constexpr std::chrono::seconds kLongestStall{90};
constexpr std::uint32_t kMostStalls = 3;
// One look at a sandbox covers 8 s, and holds for the next 8 s. So more than this takes two.
constexpr Duration kTimeToNoticeCrawling = std::chrono::seconds(8);
constexpr Duration kLongestGapInCrawling = std::chrono::seconds(1);
// Every host may be overloaded, and then moving only wastes the root's work.
constexpr Epoch kLastEpochToMoveRoot{3};
constexpr double kTooSlowToLead = 0.6;
constexpr Duration kYoungestToMove = std::chrono::seconds(1);
constexpr Duration kOldestToMove = std::chrono::seconds(10);
constexpr Duration kLeastWorkToMove = std::chrono::seconds(1);  // Done or waiting, for each slot of the cluster.
constexpr std::uint32_t kFewestSlotsCounted = 32;
constexpr int kLeastBusyRoot = 20;  // It has run for such a part of the time.

}  // namespace

void Run::Adopt(const RunTicket& ticket) {
  if (ticket.epoch <= this->ticket().epoch) return;
  Resign({ErrorKind::kCancelled, fmt::format("node {} has taken over the run", ToString(ticket.lead))});
  const NodeId replaced = link_.lead();
  link_.SetTicket(ticket);
  if (replaced != ticket.lead) link_.peers().OnRumour(replaced);
  // It may be cut off from all who would tell it, while attempts here wait for it to make their logs safe.
  if (replaced != ticket.lead && replaced != link_.self() && busy()) {
    link_.Tell(replaced, NewEpoch{ticket});
    replaced_leads_[replaced] = link_.node().next_serial;
    replaced_leads_told_ = link_.now();
  }
  replaced_leads_.erase(ticket.lead);
  // That may be just why the run has been handed over.
  const ErrorCode why = link_.abort() ? link_.abort()->code : ErrorCode::kNone;
  if (why == ErrorCode::kOutOfAttempts || why == ErrorCode::kToolUnfit || why == ErrorCode::kCrowdedOut) {
    link_.ForgetAbort();
  }
  tasks_.ForgetFailures();
  tasks_.FollowLead();
  crew_.OnNewEpoch();
}

void Run::Lead() {
  leading_ = true;
  leading_since_ = root_saved_ = root_seen_crawling_ = link_.now();
  root_crawled_ = {};
}

void Run::Resign(Error reason) {
  if (!std::exchange(leading_, false)) return;
  tasks_.LeaveRoot();
  crew_.OnNewEpoch();
  link_.Emit(RootEnded{link_.run(), ticket().epoch, std::move(reason)});
}

void Run::End() {
  if (ticket().lead == link_.self()) {
    for (const NodeId node : crew_.members()) {
      if (node != link_.self()) link_.Tell(node, schedule::End{});
    }
  }
  Resign({ErrorKind::kCancelled, "the run has ended"});
  tasks_.StopAll();
}

void Run::OnMessage(NodeId from, const Message& message) {
  if (message.epoch < ticket().epoch) {
    if (from != link_.self()) link_.Tell(from, NewEpoch{ticket()});
    return;
  }
  std::visit(
      [&](const auto& body) {
        if constexpr (requires { this->On(from, body); }) {
          On(from, body);
        } else if constexpr (requires { tasks_.On(from, body); }) {
          tasks_.On(from, body);
        }
      },
      message.body);
}

void Run::Tick() {
  if (link_.progress().running > 0) link_.Stir();
  link_.DozeIfStillFor(kDozingTick);
  if (link_.abort() && leading_) {
    link_.Emit(RootEnded{link_.run(), ticket().epoch, *link_.abort()});
    tasks_.StopRoot();
  }
  if (IsLeadTooSlow()) GiveUpRoot("its lead gets far less processor time than other nodes", ErrorCode::kRootCrawls);
  TellReplacedLeads();
  WatchForStall();
  tasks_.Tick();
  fetches_.Tick();
  crew_.Tick(tasks_.working());
}

void Run::OnCrawling(const TaskId& task) {
  // What was seen of one that now waits may be hours old.
  if (!tasks_.FindClaim(task)->is_running()) return;
  link_.NoteCrawling();
  if (!task.is_root() || !leading_) return;
  const Duration gap = link_.now() - std::exchange(root_seen_crawling_, link_.now());
  if (gap < kLongestGapInCrawling) root_crawled_ += gap;
  if (IsRootWorthMoving())
    GiveUpRoot("its root gets only a small share of a processor on its lead", ErrorCode::kRootCrawls);
}

void Run::OnCheckpointTaken(const AttemptId& id, Duration work) {
  if (id.task.is_root()) root_saved_ = link_.now();
  tasks_.OnCheckpointTaken(id, work);
}

void Run::MoveRootIfCheap() {
  if (link_.draining() && tasks_.IsRootCheapToMove())
    GiveUpRoot("its lead is being drained", ErrorCode::kMustStartAgain);
}

void Run::GiveUpRoot(std::string why, ErrorCode code) {
  link_.Emit(RootEnded{link_.run(), ticket().epoch, Error{ErrorKind::kUnavailable, std::move(why), code}});
  tasks_.LeaveRoot();
}

// The next lead runs the root from its last checkpoint, which is before its first fork. So this one first loses as much
// time as that could.
bool Run::IsRootWorthMoving() const {
  return root_crawled_ > kTimeToNoticeCrawling + kLongestGapInCrawling &&
         2 * (root_crawled_ + kTimeToNoticeCrawling) > link_.now() - root_saved_ &&
         ticket().epoch <= kLastEpochToMoveRoot && !link_.Keepers().empty();
}

// All of a large job's joins and forks wait for its lead, and a young one loses little by having another. A list's root
// has next to nothing to do.
bool Run::IsLeadTooSlow() const {
  const Duration age = link_.now() - leading_since_;
  if (!leading_ || age < kYoungestToMove || age > kOldestToMove || ticket().epoch > kLastEpochToMoveRoot) return false;
  const Claim* root = tasks_.FindClaim(TaskId::Root());
  if (root == nullptr || root->remake || root->forked == 0 || ticket().job.tests) return false;
  const Duration ran = root->worked + (root->is_running() ? link_.now() : Time());
  if (link_.node().relative_speed() >= kTooSlowToLead || ran < age / kLeastBusyRoot) return false;
  const Duration work = crew_.Total().task_cpu + tasks_.forks().BacklogTime();
  return work > kLeastWorkToMove * std::max(link_.node().cluster.slots, kFewestSlotsCounted) &&
         !link_.Keepers().empty();
}

// The first telling may have been lost.
void Run::TellReplacedLeads() {
  if (replaced_leads_.empty() || link_.now() - replaced_leads_told_ < kReplacedLeadReminder) return;
  replaced_leads_told_ = link_.now();
  std::erase_if(replaced_leads_, [&](const auto& entry) { return !tasks_.HasAttemptBefore(entry.second); });
  for (const auto& [node, serial] : replaced_leads_) link_.Tell(node, NewEpoch{ticket()});
}

void Run::WatchForStall() {
  if (link_.now() - looked_for_stall_ < kBetweenLooksForStall) return;
  looked_for_stall_ = link_.now();
  const bool awaits_nothing = leading_ && !tasks_.forks().IsOpen(TaskId::Root()) && !fetches_.HasDemand();
  if (awaits_nothing || tasks_.CanMove() || fetches_.IsLoading()) link_.NoteMovement();
  if (!leading_ || link_.abort() || link_.still() < kLongestStall) return;
  const std::string how =
      fmt::format("it has stood still for {} s, waiting for {}", kLongestStall.count(), DescribeWait());
  if (crew_.CountStall() > kMostStalls) {
    return link_.Abort(fmt::format("{}; starting it again {} times has not helped", how, kMostStalls));
  }
  link_.Emit(Stalled{link_.run(), how});
  directory_.EndRetiring();
  StartAgain();
}

// Each owner lends again what is no longer being worked on.
void Run::StartAgain() {
  link_.NoteMovement();
  tasks_.StopAll();
  fetches_.ForgetLocations();
}

bool Run::expired() const { return !leading_ && (crew_.enlisted() ? crew_.Leaderless() : !busy()); }

Activity Run::Observe() {
  TimelineBuilder timeline = link_.timeline();
  tasks_.forks().ShowLoans(timeline);
  return {crew_.Total(), timeline.Take(link_.now()), DescribeWait()};
}

std::string Run::DescribeWait() const {
  TaskId task = TaskId::Root();
  const Claim* claim = tasks_.FindClaim(task);
  for (; claim != nullptr && claim->phase == Claim::Phase::kAwaiting; claim = tasks_.FindClaim(task)) {
    task = task.Child(claim->join.first_child + claim->join.index);
  }
  if (const Forks::Loan* loan = tasks_.forks().FindLoan(task)) {
    const bool fetching = claim != nullptr && claim->phase == Claim::Phase::kFetching;
    return fmt::format("task {}, which {} has had for {:.1f} s{}", task.ToString(), ToString(loan->node),
                       std::chrono::duration<double>(link_.now() - loan->lent).count(),
                       fetching ? ", and which is waiting for data" : "");
  }
  if (tasks_.forks().IsPending(task)) return "a free slot for task " + task.ToString();
  return task.is_root() ? "its results to be saved" : fmt::format("task {} to be joined", task.ToString());
}

void Run::On(NodeId from, const Report& report) {
  if (leading_ && report.progress.attempts > 0) crew_.OnProgress(from, report.progress);
  tasks_.On(from, report);
}

void Run::On(NodeId /*from*/, const Roster& roster) {
  if (crew_.OnRoster(roster)) StartAgain();
}

void Run::On(NodeId from, const Pulse& pulse) {
  if (leading_) crew_.OnPulse(from, pulse);
}

}  // namespace tine::schedule
