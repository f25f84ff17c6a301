#include "cluster/etcd/member.h"

#include <spdlog/spdlog.h>

#include <random>

#include "base/hash.h"
#include "base/small_file.h"
#include "base/threads.h"
#include "base/wakeup.h"
#include "cluster/etcd/charter_file.h"
#include "cluster/etcd/seat.h"

namespace tine::etcd {
namespace {

using std::chrono::milliseconds;
using Phase = Charter::Phase;

constexpr milliseconds kBeat = MemberState::kBeat;
constexpr milliseconds kMissedAfter = MemberState::kMissedAfter;
constexpr milliseconds kQuickBeat{25};  // Until it votes. It slows down if that takes long.
constexpr milliseconds kRestartPause{300};
constexpr milliseconds kRestartPauseInTrouble{5000};
constexpr std::chrono::minutes kLongestAuditInterval{5};
constexpr int kRestPerAudit = 100;
constexpr std::chrono::seconds kLeastAuditInterval{5};  // An audit reads all that etcd holds.
constexpr std::chrono::seconds kLongestStep{20};        // A step makes a few requests, of some seconds each.
constexpr std::chrono::seconds kTimeToStartOver{10};    // From when the new log is in place, until it votes.
// A learner that is still not promoted after this long starts over. It too grows each time.
constexpr std::chrono::seconds kWaitForPromotion{25};
// For how long a member that lags leaves the way free for a learner. It then runs for at least twice as long.
constexpr std::chrono::seconds kStandDown{5};
// For how long etcd may run with no vote beside a quorum. It doubles each time, in case it only catches up slowly.
constexpr std::chrono::seconds kWaitToCatchUp{20};
constexpr unsigned kMostDoublings = 6;
// What etcd failed on may have passed. With no quorum to rejoin, its log is the only way back.
constexpr std::chrono::seconds kPauseBeforeTryingLog{30};
constexpr unsigned kFailuresBeforeRejoining = 3;
constexpr unsigned kFailuresBeforeTrouble = 5;

Deadline Now() { return std::chrono::steady_clock::now(); }

Life NewLife() {
  std::random_device entropy;
  return Life{std::uniform_int_distribution<std::uint64_t>(1)(entropy)};
}

}  // namespace

Member::Member(MemberOptions options, Transport& transport, ServerProcess server, Charter charter)
    : transport_(transport),
      server_(std::move(server)),
      revision_(charter.revision),
      options_(std::move(options)),
      state_(options_.members, options_.self, std::move(charter), NewLife(), Now()) {}

Member::~Member() { Stop(); }

Result<std::unique_ptr<Member>> Member::Open(const MemberOptions& options, Transport& transport) {
  ServerProcess server = TRY(ServerProcess::Prepare(options));
  Charter charter = TRY(LoadCharter(options, server.HasLog()));
  return std::unique_ptr<Member>(new Member(options, transport, std::move(server), std::move(charter)));
}

void Member::Start() {
  thread_ = StartThread([this](const std::stop_token& stop) { Run(stop); });
}

void Member::Stop() { thread_ = {}; }

std::string Member::trouble() const {
  const std::lock_guard lock(mutex_);
  return trouble_;
}

Allegiance Member::allegiance() const {
  const std::lock_guard lock(mutex_);
  return state_.allegiance();
}

Votes Member::OtherVotes() const {
  const std::lock_guard lock(mutex_);
  // Only `drain` or `recover` leaves three voters in five seats, and it is for the administrator to finish that.
  return voting() && !new_seats_ && !state_.charter().lacks_two_voters ? state_.OtherVotes(Now()) : Votes();
}

bool Member::is_stalled() const { return Passed(stalled_at_); }

Member::Wait Member::wait() const {
  const std::lock_guard lock(mutex_);
  return voting_ ? Wait() : state_.Explain(Now());
}

Result<Candidate> Member::Describe() const {
  const std::lock_guard lock(mutex_);
  const NodeId self = options_.own().node;
  if (is_stalled()) return Fail(ErrorKind::kUnavailable, "the member of etcd on {} is stuck", ToString(self));
  Candidate candidate = state_.Describe(voting_, Now());
  if (!voting_ && !Passed(starting_over_until_)) candidate.state = Candidate::State::kStartingOver;
  return candidate;
}

Result<NodeId> Member::Recover(bool needs_log) {
  const std::lock_guard lock(mutex_);
  if (!Passed(starting_over_until_)) return options_.own().node;
  TRY(CheckMayRecoverLocked(needs_log));
  restore_ordered_ = {"as the administrator has asked", needs_log};
  starting_over_until_ = Deadline::max();
  news_.notify_one();
  return options_.own().node;
}

Result<> Member::CheckMayRecoverLocked(bool needs_log) const {
  return state_.CheckMayRecover(voting_, needs_log, Now());
}

void Member::Run(const std::stop_token& stop) {
  stop_ = stop;
  seat_ = std::make_unique<Seat>(options_, stop);
  std::string last_problem;
  Deadline last_voted = Now();
  while (!stop.stop_requested()) {
    stalled_at_ = After(kLongestStep);
    TakeNewSeats(stop);
    Report();
    const Result<> stepped = Step();
    RestartIfLeftOut();
    std::string problem = wait().reason;
    if (problem.empty() && !stepped) problem = stepped.error().message;
    if (std::exchange(last_problem, problem) != problem && !problem.empty() && !stop.stop_requested()) {
      spdlog::warn("etcd's member: {}", problem);
    }
    if (!voting_ || !stepped) Announce(/*ask=*/true);

    const Deadline now = Now();
    if (voting_) last_voted = now;
    const auto pause = voting_ ? kBeat : std::clamp<Deadline::duration>((now - last_voted) / 20, kQuickBeat, kBeat / 4);
    std::unique_lock lock(mutex_);
    state_.OnStep(voting_, now);
    if (voting_ && !restore_ordered_) starting_over_until_ = {};
    news_.wait_for(lock, stop, pause, [&, step = state_.council(Now()).NextStep()] {
      if (restore_ordered_ || (!withholds_report_ && state_.IsReportDue())) return true;
      const Council::Step next = state_.council(Now()).NextStep();
      return new_seats_ || next != step || (next == Council::Step::kForget && server_.started());
    });
  }
  server_.Kill();
  voting_ = false;
}

void Member::Reseat(std::vector<MemberAddress> members, std::uint64_t generation) {
  const std::lock_guard lock(mutex_);
  if (members.size() < options_.members.size()) evicting_ = true;
  new_seats_ = std::move(members);
  new_generation_ = generation;
  news_.notify_one();
}

void Member::SetLeaving(std::vector<NodeId> nodes) {
  const std::lock_guard lock(mutex_);
  state_.SetLeaving(std::move(nodes), Now());
  vacant_seats_ = 0;
}

void Member::TakeNewSeats(const std::stop_token& stop) {
  const std::lock_guard lock(mutex_);
  if (!new_seats_) return;
  options_.members = *std::exchange(new_seats_, {});
  options_.generation = new_generation_;
  state_.SetSeats(options_.members);
  server_.SetMembers(options_.members);
  seat_ = std::make_unique<Seat>(options_, stop);
}

// Reads our log if somebody needs to know of it, and tells the others.
void Member::Report() {
  std::unique_lock lock(mutex_);
  withholds_report_ = false;
  if (!state_.IsReportDue()) return;
  LogReport report = state_.BeginReport(Now());
  const std::optional<std::uint64_t> fence =
      state_.is_doing_without_one() ? std::optional(state_.HighestFence()) : std::nullopt;
  lock.unlock();
  withholds_report_ = fence ? !RaiseFence(report, *fence) : !EndAnyElection();
  if (withholds_report_) return;
  if (state_.charter().phase != Phase::kEmpty && server_.HasLog() && failures_with_log_ < kFailuresBeforeRejoining &&
      (!fence || report.fence != 0)) {
    report.log = server_.ReadPosition();
  }
  report.fence = std::max(report.fence, fence.value_or(0));  // If it has no log, it only passes that on.
  lock.lock();
  state_.EndReport(std::move(report), /*is_failing=*/failures_ >= kFailuresBeforeRejoining, Now());
  if (state_.MayReportsRevivePast(Now())) ++lost_quorums_;
  lock.unlock();
  Announce(/*ask=*/false);
}

// Our report may clear a member whose disk has forgotten a vote for ours, and which would then vote again in that term.
// So our etcd must be past counting it: part of a quorum, or restarted. False if it is given more time for the first.
bool Member::EndAnyElection() {
  if (!server_.started() || state_.charter().phase != Phase::kMember || joining_ || seat_->CheckVoting()) return true;
  const std::lock_guard lock(mutex_);
  // The report can clear nobody without them, and a restart that finds our log damaged would cost its vote.
  if (state_.IsAnyMissed(Now())) return false;
  const std::size_t running = 1 + state_.CountCleared();
  const bool may_elect = !state_.report().has_voted || running + vacant_seats_ >= QuorumOf(options_.members.size());
  // The time grows, or a member that keeps failing would end every election.
  const Deadline since = std::max(state_.last_hopeful(), last_election_ended_);
  if (may_elect && !Passed(since + kMissedAfter * (elections_ended_ + 1))) return false;
  spdlog::info("etcd's member has no quorum and another has restarted, so it restarts too");
  elections_ended_ += may_elect;
  last_election_ended_ = Now();
  server_.Interrupt();
  return true;
}

// The member that is done without may be paused, with votes or acknowledgements that old disks have forgotten. So ours
// leaves every term in which that one could make use of them, and the rounds go on until all have come to the same.
// False if it must not report yet. If its log cannot be used, the report gets no fence.
bool Member::RaiseFence(LogReport& report, std::uint64_t highest) {
  if (report.cleared) {
    if (seat_->CheckVoting() || !Passed(state_.last_hopeful() + 2 * kMissedAfter)) return false;
    server_.Kill();
    voting_ = false;
    SetCleared(false);  // As safe as a restart.
    return false;
  }
  server_.Kill();
  // Once in a round, it leaps further than any run of failed elections could have taken the absent member.
  constexpr std::uint64_t kLeap = 1 << 20;
  const Result<std::uint64_t> term = state_.charter().can_spare_one
                                         ? server_.RaiseTerm(/*by=*/report.fence == 0 ? kLeap : 0, /*at_least=*/highest)
                                         : Fail(ErrorKind::kUnavailable, "it has none in which it has voted");
  if (!term) spdlog::info("one member of etcd is absent, and this one's log is of no use: {}", term.error().message);
  if (term && report.fence == 0) spdlog::info("one member of etcd is absent, so this one offers its log without it");
  report.fence = term.value_or(0);
  return true;
}

Result<> Member::Step() {
  if (std::unique_lock lock(mutex_); restore_ordered_) {
    const auto [why, needs_log] = *std::exchange(restore_ordered_, std::nullopt);
    // It may have been stuck or paused since the order was given, and then its own deafness passes for an outage.
    lock.unlock();
    const bool has_listened = ListenAwake();
    lock.lock();
    Result<> restored =
        has_listened ? CheckMayRecoverLocked(needs_log) : Fail(ErrorKind::kUnavailable, "this node was paused");
    lock.unlock();
    if (restored && !(restored = Restore(why))) spdlog::error("etcd cannot start over: {}", restored.error().message);
    lock.lock();
    starting_over_until_ = restored && state_.charter().phase != Phase::kEmpty ? After(kTimeToStartOver) : Deadline();
    TRY(restored);
  }
  // Each try is a new life, on which all members report. A disk that fails at once must not set the pace of that.
  if (!forgotten_ && !state_.report().cleared && !Passed(next_forgetting_)) return forgotten_;
  if (IsSuperseded()) return Forget("etcd has been started over empty");
  const Council now = council();
  switch (now.NextStep()) {
    case Council::Step::kForget:
      return Forget("the other members know of a later one");
    case Council::Step::kFound:
      TRY(server_.SetLogAside());
      TRY(Adopt(now.Founding()));
      SetCleared(true);
      return KeepRunning();
    case Council::Step::kRejoin:
      return Rejoin();
    case Council::Step::kWait:
      return state_.report().cleared ? KeepRunning() : Result<>();
    case Council::Step::kRun:
      MakeWayIfStuck();
      StartOverIfNothingElseCan();
      if (failures_with_log_ >= kFailuresBeforeRejoining && !state_.report().cleared && Passed(next_try_of_log_)) {
        failures_with_log_ = kFailuresBeforeRejoining - 1;
        SetCleared(false);  // So that all report again.
      }
      return state_.report().cleared || SeekClearance() ? KeepRunning() : Result<>();
  }
}

// Asks the others how they are, for long enough to be answered. False if this node did not run all that time.
bool Member::ListenAwake() {
  for (const Deadline enough = After(2 * kBeat); !Passed(enough);) {
    const Deadline too_late = After(kBeat + kBeat / 4);
    Announce(/*ask=*/true);
    if (!Sleep(kBeat / 4, stop_) || Passed(too_late)) return false;
  }
  return true;
}

bool Member::IsSuperseded() const {
  const std::lock_guard lock(mutex_);
  return !voting_ && state_.IsSuperseded(Now());
}

bool Member::SeekClearance() {
  std::unique_lock lock(mutex_);
  const bool by_reports = state_.IsCleared(/*has_been_changed=*/options_.generation > 0, Now());
  const bool others_vote = state_.CountOtherVoters(Now()) > 0;
  lock.unlock();
  if (!by_reports && !(others_vote && seat_->OthersCommit())) return false;
  SetCleared(true);
  return true;
}

void Member::MakeWayIfStuck() {
  std::unique_lock lock(mutex_);
  if (voting_ || !state_.ShouldMakeWay(turns_, Now())) return;
  lock.unlock();
  spdlog::info("etcd's member has found no quorum, so it makes way for another");
  ++turns_;
  server_.Kill();
  SetCleared(false);
}

// Whatever keeps it out, a restart is as safe as a crash. A learner has its own time limit.
void Member::RestartIfLeftOut() {
  const std::lock_guard lock(mutex_);
  if (voting_ || !server_.started() || promotion_due_ || is_stalled()) {
    left_out_for_ = {};
    last_left_out_.reset();
    return;
  }
  // The others may come and go, so only the time in which they have a quorum is added up.
  const Deadline now = Now();
  const Deadline last = std::exchange(last_left_out_, now).value_or(now);
  if (state_.CountOtherVoters(Now()) < QuorumOf(options_.members.size())) return;
  left_out_for_ += now - last;
  if (left_out_for_ < kWaitToCatchUp * (1U << std::min(times_left_out_, kMostDoublings))) return;
  spdlog::warn("etcd's member does not vote, though the others have a quorum; check its disk and etcd's ports");
  ++times_left_out_;
  left_out_for_ = {};
  server_.StandDown(After(2 * kBeat));
}

void Member::StartOverIfNothingElseCan() {
  const std::lock_guard lock(mutex_);
  if (!Passed(next_starting_over_) || !state_.IsToStartOver(Now()) || !CheckMayRecoverLocked(/*needs_log=*/true))
    return;
  next_starting_over_ = After(MemberState::kLongWithoutQuorum);
  restore_ordered_ = {"since it stopped while two of its members had no vote", /*needs_log=*/true};
  starting_over_until_ = Deadline::max();
}

void Member::SetCleared(bool cleared) {
  const std::lock_guard lock(mutex_);
  cleared ? state_.OnCleared(Now()) : state_.OnNewLife(NewLife());
}

Result<> Member::Forget(std::string_view why) {
  server_.Kill();
  voting_ = false;
  SetCleared(false);
  forgotten_ = MakeSyncedFolder(options_.folder);
  if (forgotten_) forgotten_ = Adopt(NewEmptyCharter(options_));
  next_forgetting_ = After(kBeat);
  if (!forgotten_) return forgotten_;
  spdlog::warn("giving up this node's log of etcd, because {}", why);
  failures_with_log_ = 0;
  revision_ = 0;
  joining_.reset();
  promotion_due_.reset();
  return {};
}

// Only under the lineage of a member that is heard to vote. Any other may since have been started over, and we would
// get a vote in the new etcd only to give it up on hearing so.
bool Member::MayRejoin(const Council& council) const {
  if (council.NextStep() != Council::Step::kRejoin) return false;
  const std::lock_guard lock(mutex_);
  return state_.IsHeardToVote(council.Rejoined().lineage, Now());
}

Result<> Member::Rejoin() {
  if (!Passed(next_start_) || !MayRejoin(council())) return {};
  // There is room for one learner. With a disk that fails, we would take that again and again, and keep the others out.
  if (!trouble().empty()) TRY(Adopt(Charter(state_.charter())));
  TRY(server_.SetLogAside());
  Bootstrap bootstrap = TRY(seat_->Vacate(FewestVotersToLeave()));
  const Council now = council();  // That may have taken seconds.
  if (!MayRejoin(now)) return {};
  TRY(Adopt(now.Rejoined()));
  SetCleared(true);
  spdlog::info("rejoining etcd as a learner");
  promotion_due_ = After(kWaitForPromotion * ++rejoinings_);
  return server_.Start(joining_.emplace(std::move(bootstrap)));
}

Result<> Member::KeepRunning() {
  const bool was_started = server_.started();
  if (server_.Reap()) NoteFailure();
  // What it had accepted was in its memory, and is now only on its disk.
  if (was_started && !server_.started() && !server_.HasLeftWholeLog()) {
    spdlog::error(
        "etcd's log may have been damaged or replaced under it, so it may not vote until that is proved harmless");
    voting_ = false;
    SetCleared(false);
  }
  if ((voting_ || (server_.started() && state_.charter().has_log() && !joining_)) && !server_.HasLog()) {
    // It would go on saying that it had saved what it wrote to files which have no names.
    spdlog::error("etcd's log has been removed under it; check the disk");
    server_.Kill();
    voting_ = false;
    SetCleared(false);
  }
  if (!state_.report().cleared) return {};
  if (server_.HasLog()) joining_.reset();
  if (server_.started()) return Attend();
  // The member that it asked may not have heard of it yet.
  if (joining_ && failures_with_log_ < kFailuresBeforeRejoining && !Passed(promotion_due_.value_or(Deadline::max()))) {
    return Passed(next_start_) ? server_.Start(*joining_) : Result<>();
  }
  if (state_.charter().has_log() && !server_.HasLog()) return Forget("it is gone");
  if (!Passed(std::max(next_start_, server_.stands_down_until()))) return {};
  // So it goes when the log is corrupt, or the others have removed this member.
  if (state_.charter().has_log() && failures_with_log_ >= kFailuresBeforeRejoining && seat_->OthersHaveQuorum()) {
    return Forget("etcd cannot run with it");
  }
  std::ignore = Restamp(state_.charter().phase);  // On a full disk, etcd may still have room in its log.
  Bootstrap bootstrap = Bootstrap::Of(state_.charter().founds_alone() ? std::vector{options_.own()} : options_.members);
  if (state_.charter().phase == Phase::kFounding)
    bootstrap.founding_token = HashValues("founders", state_.charter().lineage).Hex();
  return server_.Start(bootstrap);
}

void Member::NoteFailure() {
  voting_ = false;
  const bool has_room = server_.HasRoom();
  const std::string complaint = (has_room ? "" : "its disk is full; ") + server_.LastComplaint();
  spdlog::warn("etcd has ended: {}", complaint);
  // A new etcd believes the list of the first member that answers. One that lags is asked to stand down.
  if (joining_ && complaint.contains("error validating peerURLs")) {
    turned_away_until_ = After(2 * kBeat);
    next_start_ = After(kRestartPause);
    return;
  }
  // A full disk says nothing against the log. There may be room again by now.
  if (has_room && !complaint.contains("no space left") && !server_.was_killed()) ++failures_with_log_;
  next_try_of_log_ = After(kPauseBeforeTryingLog);
  if (++failures_ >= kFailuresBeforeTrouble) SetTrouble("etcd cannot run: " + complaint);
  // The others must not go on counting on it for a quorum.
  if (failures_ >= kFailuresBeforeRejoining) SetCleared(false);
  next_start_ = After(failures_ >= kFailuresBeforeTrouble ? kRestartPauseInTrouble : kRestartPause);
}

// While etcd is running.
Result<> Member::Attend() {
  server_.TrimOutput();
  // The other founders are waiting for this.
  if (state_.charter().phase == Phase::kFounding && options_.members.size() > 1) {
    return server_.HasLog() ? Restamp(Phase::kMember) : Result<>();
  }
  // Not before a second member has spoken, since it learns of its seat from this etcd.
  if (server_.started_alone() && options_.members.size() > 1 && council().NextStep() == Council::Step::kRun) {
    server_.Kill();
    voting_ = false;
    return {};
  }
  if (evicting_ && seat_->EvictStrangers(FewestVotersToLeave())) {
    const std::lock_guard lock(mutex_);
    evicting_ = new_seats_.has_value();
  }
  const Result<Revision> applied = seat_->CheckVoting();
  const bool changed = voting_ != applied.has_value();
  if (changed) spdlog::info("etcd's member {}", applied ? "votes" : "is not part of a quorum");
  if (applied) {
    vote_stale_at_ = After(kMissedAfter);
    revision_ = *applied;
    server_.NoteServing();
    failures_ = failures_with_log_ = rejoinings_ = turns_ = times_left_out_ = elections_ended_ = 0;
    promotion_due_.reset();
    SetTrouble("");
    {
      const std::lock_guard lock(mutex_);
      state_.OnVoted(seat_->cluster());
    }
    // It may have stopped before the member of a seat that was dropped had been evicted.
    if (changed && options_.generation > 0 && seat_->CountVoters().value_or(0) > options_.members.size())
      evicting_ = true;
    TendVacancies();
  }
  if (!applied) voting_ = false;  // Now, since the stamp may wait for a slow disk.
  const Result<> stamped =
      changed || Passed(next_stamp_) ? Restamp(applied ? Phase::kMember : state_.charter().phase) : Result<>();
  voting_ = applied.has_value();
  if (changed) Announce(/*ask=*/false);
  if (applied && Passed(doubted_ ? earliest_audit_ : next_audit_)) return Audit();
  if (applied || !stamped) return stamped;
  const bool may_be_learner = state_.charter().stamps[options_.self].rejoinings > 0 && !joining_;
  const Result<> asked = may_be_learner ? seat_->AskForPromotion() : Result<>();
  // An etcd that was removed before it had any log knows no peer that could tell it so.
  if (!asked && asked.error().kind == ErrorKind::kNotFound) return Forget("the others have removed this member");
  if (promotion_due_ && Passed(*promotion_due_) && seat_->OthersHaveQuorum()) {
    return Forget("it does not catch up: " + (asked ? applied.error() : asked.error()).message);
  }
  return {};
}

// See MemberState::FindDepartures.
void Member::TendVacancies() {
  const std::size_t seats = options_.members.size();
  std::unique_lock lock(mutex_);
  const auto [seated, leaving_voters, may_have_just_died] =
      new_seats_ ? MemberState::Departures{options_.members} : state_.FindDepartures(Now());
  MemberOptions staying = options_;
  staying.members = seated;
  staying.self = std::ranges::find(seated, options_.own()) - seated.begin();
  const std::size_t heard_voters = 1 + state_.CountOtherVoters(Now());
  lock.unlock();
  if (const Result<> noted = NoteVoters(staying.members); !noted)
    spdlog::debug("cannot count etcd's voters: {}", noted.error().message);

  const bool any_absent = staying.members.size() < seats;
  const Result<std::size_t> voters =
      any_absent || state_.charter().lineage.restorations > 0 ? seat_->CountVoters() : seats;
  if (!voters) return;
  // One that votes is at least as good as an empty seat, though the administrator may not be able to reach it.
  const bool all_are_heard = seats >= 4 && *voters == heard_voters && !may_have_just_died;
  vacant_seats_ = seats - std::min(*voters, seats) + (all_are_heard ? leaving_voters : 0);
  // Not in the first beat with a quorum, when the others have yet to say that they vote.
  if (!any_absent || *voters <= heard_voters || !voting_) return;
  std::ignore = Seat(staying, stop_).EvictStrangers(FewestVotersToLeave());  // If it fails, the next beat tries again.
}

// Only `recover` or a change of the cluster takes the vote from a member that has its disk.
Result<> Member::NoteVoters(const std::vector<MemberAddress>& staying) {
  const std::size_t seats = options_.members.size();
  const bool may_lack = (seats >= MemberState::kSeatsWithoutWitnesses && options_.generation > 0) ||
                        state_.charter().lineage.restorations > 0;
  Charter charter = state_.charter();
  const std::size_t voters = may_lack || seats >= kSeatsToSpareOne ? TRY(seat_->CountVotersAt(staying)) : seats;
  charter.lacks_two_voters = may_lack && voters + 2 <= seats;
  // The seventh was promoted by a leader that already counted six, and this log has all that came before.
  charter.can_spare_one = seats >= kSeatsToSpareOne && voters + (charter.can_spare_one ? 1 : 0) >= seats;
  return charter == state_.charter() ? Result<>() : Adopt(charter);
}

Floor Member::FewestVotersToLeave() const {
  const std::lock_guard lock(mutex_);
  return state_.FewestVotersToLeave(Now());
}

Result<> Member::Audit() {
  doubted_ = false;
  earliest_audit_ = After(kLeastAuditInterval);
  const Deadline began = Now();
  const bool corrupt = seat_->IsCorrupt(revision_);
  // Damage to what nobody reads must not build up until no majority is sound. So it audits as often as it can afford.
  const auto affordable = std::chrono::ceil<milliseconds>(Now() - began) * kRestPerAudit;
  next_audit_ = After(std::clamp<milliseconds>(affordable, kLeastAuditInterval, kLongestAuditInterval));
  return corrupt ? Forget("its contents differ from those of the other members") : Result<>();
}

Result<> Member::Restamp(Phase phase) {
  next_stamp_ = After(kBeat);
  Charter charter = council().Informed();
  ++charter.stamps[options_.self].beats;
  charter.phase = phase;
  charter.revision = revision_;
  return Adopt(charter);
}

Result<> Member::Restore(std::string_view why) {
  const std::uint64_t now_us = std::chrono::system_clock::now().time_since_epoch() / std::chrono::microseconds(1);
  if (state_.charter().has_log() && !server_.HasLog())
    return Forget("it is gone");  // So that one which has a log is chosen.
  server_.Kill();
  voting_ = false;
  SetCleared(false);
  failures_ = failures_with_log_ = 0;
  joining_.reset();
  promotion_due_.reset();
  if (!state_.charter().has_log()) return StartEmpty(now_us);
  const Charter restoring = council().Restoring(now_us);
  const Result<> prepared = server_.PrepareRestoredLog(HashValues("restored", restoring.lineage).Hex());
  // Or it would be chosen again and again, though a sound log is to be had. Forgetting deletes nothing yet.
  if (!prepared && prepared.error().kind == ErrorKind::kUnavailable && server_.HasRoom() && council().OthersHaveLog()) {
    return Forget("etcd cannot start over from it");
  }
  TRY(prepared);
  spdlog::warn("{}, etcd starts over from this node's log, which may lack the last writes", why);
  // In this order, so that the new log, which is a quorum by itself, is never run under the old lineage.
  TRY(Adopt(restoring));
  TRY(server_.UseRestoredLog());
  SetCleared(true);
  return {};
}

Result<> Member::StartEmpty(std::uint64_t now_us) {
  TRY(MakeSyncedFolder(options_.folder));
  TRY(server_.SetLogAside());
  spdlog::warn("as the administrator has asked, etcd starts over on this node, empty");
  TRY(Adopt(council().Restoring(now_us)));
  SetCleared(true);
  return {};
}

Result<> Member::Adopt(const Charter& charter) {
  const Result<> saved = SaveCharter(options_, charter);
  if (!saved && !state_.charter().has_log()) SetTrouble(saved.error().message);
  if (!saved) return saved;
  {
    const std::lock_guard lock(mutex_);
    state_.SetCharter(charter);
  }
  Announce(/*ask=*/false);
  return {};
}

void Member::SetTrouble(std::string trouble) {
  const std::lock_guard lock(mutex_);
  trouble_ = std::move(trouble);
}

void Member::OnMessage(NodeId from, const Bytes& message) {
  const Result<Announcement> announcement = Decode<Announcement>(message, "charter");
  const std::lock_guard lock(mutex_);
  if (!announcement || !state_.Hear(from, *announcement, message, Now())) return;
  news_.notify_one();
  if (announcement->is_turned_away) StandDownIfLaggingLocked();
  if (from != announcement->author || !announcement->asks || is_stalled()) return;
  transport_.Send(from, Channel::kEtcd, AnnouncementLocked(state_.council(Now()).Informed(), /*ask=*/false));
  for (Bytes& latest : state_.MessagesOf(*announcement->asks, Now())) {
    transport_.Send(from, Channel::kEtcd, std::move(latest));
  }
}

// Not on its own thread, which may be waiting for the very disk that holds etcd back.
void Member::StandDownIfLaggingLocked() {
  const bool lags = !voting_ || Passed(vote_stale_at_);
  const bool can_be_spared =
      state_.CountOtherVoters(Now()) >= QuorumOf(options_.members.size() - 1);  // The learner has no vote.
  if (lags && can_be_spared && Passed(server_.stands_down_until() + 2 * kStandDown))
    server_.StandDown(After(kStandDown));
}

void Member::Announce(bool ask) {
  std::unique_lock lock(mutex_);
  const Bytes announcement = AnnouncementLocked(state_.charter(), ask);
  lock.unlock();
  for (const MemberAddress& member : options_.members) {
    if (member.node == options_.own().node) continue;
    transport_.Send(member.node, Channel::kEtcd, announcement);
  }
}

Bytes Member::AnnouncementLocked(const Charter& charter, bool ask) const {
  Announcement announcement = state_.Announce(charter, voting_, ask, Now());
  announcement.is_turned_away = !Passed(turned_away_until_);
  return Encode(announcement);
}

Council Member::council() const {
  const std::lock_guard lock(mutex_);
  return state_.council(Now());
}

}  // namespace tine::etcd
