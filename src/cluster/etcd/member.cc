#include "cluster/etcd/member.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <random>

#include "base/hash.h"
#include "base/small_file.h"
#include "base/threads.h"
#include "base/wakeup.h"
#include "cluster/etcd/seat.h"

namespace tine::etcd {
namespace {

using std::chrono::milliseconds;
using Phase = Charter::Phase;

constexpr milliseconds kBeat{1000};
constexpr milliseconds kQuickBeat{25};  // Until it votes. It slows down if that takes long.
constexpr milliseconds kStaleAfter{10'000};
constexpr milliseconds kRestartPause{300};
constexpr milliseconds kRestartPauseInTrouble{5000};
constexpr std::chrono::minutes kLongestAuditInterval{5};
constexpr int kRestPerAudit = 100;
constexpr std::chrono::seconds kLeastAuditInterval{5};  // An audit reads all that etcd holds.
// A member that is silent for this long is named as missing, if there has been no quorum for as long.
constexpr milliseconds kMissedAfter{4000};
constexpr std::chrono::seconds kLongestStep{20};  // A step makes a few requests, of some seconds each.
constexpr std::chrono::seconds kLongWithoutQuorum{20};
static_assert(kMissedAfter > 2 * kBeat && kMissedAfter < kStaleAfter);
constexpr std::chrono::seconds kTimeToStartOver{10};  // From when the new log is in place, until it votes.
// A learner that is still not promoted after this long starts over. It too grows each time.
constexpr std::chrono::seconds kWaitForPromotion{25};
// How long one that lags may run without a quorum while it keeps another out. It grows too, in case etcd starts slowly.
constexpr std::chrono::seconds kTurn{10};
static_assert(kTurn > 2 * kMissedAfter, "`recover` is refused for kMissedAfter of each turn");
// For how long a member that lags leaves the way free for a learner. It then runs for at least twice as long.
constexpr std::chrono::seconds kStandDown{5};
// For how long etcd may run with no vote beside a quorum. It doubles each time, in case it only catches up slowly.
constexpr std::chrono::seconds kWaitToCatchUp{20};
constexpr unsigned kMostDoublings = 6;
// What etcd failed on may have passed. With no quorum to rejoin, its log is the only way back.
constexpr std::chrono::seconds kPauseBeforeTryingLog{30};
constexpr unsigned kFailuresBeforeRejoining = 3;
constexpr unsigned kFailuresBeforeTrouble = 5;

constexpr const char* kCharterFile = "charter";
constexpr std::uint8_t kVersion = 2;
constexpr std::size_t kSeatsWithoutWitnesses = 5;

// A charter, as it is stored and sent.
struct Sealed {
  std::uint8_t version = kVersion;
  Charter charter;
  Hash checksum = HashWithAddedFields("charter", charter);
  TINE_FIELDS(version, charter, checksum)
  bool Valid() const { return version == kVersion && checksum == HashWithAddedFields("charter", charter); }
};

// It may be passed on by another member, so that all can be heard across a link that is cut.
struct Announcement {
  NodeId author{};
  Sealed sealed;
  LogReport report;
  Life life{};
  bool voting = false;
  std::optional<std::vector<NodeId>> asks;  // For the receiver's in return, and for the latest that it has of these.
  bool is_turned_away = false;              // Its etcd cannot join, since some member's list of members is stale.
  Hash checksum = HashWithAddedFields("announcement", author, report, life, voting);
  TINE_FIELDS(author, sealed, report, life, voting, asks, is_turned_away, checksum)
  bool Valid() const { return checksum == HashWithAddedFields("announcement", author, report, life, voting); }
};

bool MayBeLearner(const Charter& charter, std::size_t seat) {
  return charter.stamps[seat].rejoinings > 0 && charter.revision == 0;
}

// Votes in any later one say nothing of the one before it: they may be those of members that were seated since.
bool HasVotedAmongEnoughInFirstEtcd(const Charter& charter) {
  return charter.lineage.restorations == 0 && charter.revision > 0 && !charter.lacks_two_voters;
}

Life NewLife() {
  std::random_device entropy;
  return Life{std::uniform_int_distribution<std::uint64_t>(1)(entropy)};
}

Charter NewEmptyCharter(const MemberOptions& options) {
  std::random_device entropy;
  return Charter::Empty(options.members.size(), std::uniform_int_distribution<std::uint64_t>()(entropy));
}

Result<Charter> LoadCharter(const MemberOptions& options, bool has_log) {
  const Result<std::string> file = ReadSmallFile(options.folder / kCharterFile);
  if (!file && file.error().kind != ErrorKind::kNotFound) return std::unexpected(file.error());
  const Result<Sealed> sealed = Decode<Sealed>(AsBytes(file.value_or("")), "charter");
  // An empty member draws a new nonce at each start: this disk may be a copy from before it became a founder.
  if (!sealed || sealed->charter.phase == Phase::kEmpty) return NewEmptyCharter(options);
  // So does a founder that got no further. A lone one does not trust a log that it may not have finished making.
  if (sealed->charter.phase == Phase::kFounding && (!has_log || sealed->charter.founds_alone()))
    return NewEmptyCharter(options);
  Charter charter = sealed->charter;
  charter.stamps.resize(options.members.size());
  return charter;
}

}  // namespace

Member::Member(MemberOptions options, Transport& transport, ServerProcess server)
    : transport_(transport),
      server_(std::move(server)),
      options_(std::move(options)),
      life_(NewLife()),
      last_quorum_(std::chrono::steady_clock::now()),
      last_hopeful_(last_quorum_),
      heard_(options_.members.size()) {}

Member::~Member() { Stop(); }

Result<std::unique_ptr<Member>> Member::Open(const MemberOptions& options, Transport& transport) {
  std::unique_ptr<Member> member(new Member(options, transport, TRY(ServerProcess::Prepare(options))));
  member->charter_ = TRY(LoadCharter(options, member->server_.HasLog()));
  member->revision_ = member->charter_.revision;
  member->allegiance_.knows_earlier_voters = HasVotedAmongEnoughInFirstEtcd(member->charter_);
  return member;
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
  Allegiance allegiance = allegiance_;
  allegiance.has_log = charter_.phase != Phase::kEmpty;
  return allegiance;
}

bool Member::is_stalled() const { return Passed(stalled_at_); }

Member::Wait Member::wait() const {
  const std::lock_guard lock(mutex_);
  if (voting_ || !Passed(last_quorum_ + kMissedAfter)) return {};
  std::vector<std::string> missing;
  std::vector<std::string> emptied;
  for (std::size_t seat = 0; seat < heard_.size(); ++seat) {
    const std::optional<Heard>& heard = heard_[seat];
    const std::string name = ToString(options_.members[seat].node);
    const bool is_own = seat == options_.self;
    const LogReport& report = is_own || !heard ? report_ : heard->report;
    // A cleared member does not read its log again, so its report may be from before it had one.
    const bool has_no_log = !report.lives.empty() && !report.log && !report.cleared;
    if (!is_own && (!heard || Passed(heard->at + kMissedAfter))) {
      missing.push_back(name);
    } else if (const Charter& charter = is_own ? charter_ : heard->charter;
               !charter.has_log() || MayBeLearner(charter, seat) || has_no_log) {
      emptied.push_back(name);
    }
  }
  if (!missing.empty()) {
    return {
        fmt::format("etcd cannot prove that it has forgotten nothing, and waits for {}; start them, or if they are "
                    "lost for good, use `tine cluster recover`",
                    fmt::join(missing, ", "))};
  }
  const auto says_thin = [](const auto& one) { return one && one->charter.lacks_two_voters; };
  if (MustStartOverLocked() || (!charter_.has_log() && std::ranges::any_of(heard_, says_thin))) {
    if (!Passed(last_quorum_ + kLongWithoutQuorum)) return {};
    return {
        "etcd cannot prove that it has forgotten nothing, since two of its members had no vote when it stopped, and it "
        "has not started over by itself; use `tine cluster recover`",
        /*needs_recover=*/true};
  }
  if (heard_.size() - emptied.size() >= QuorumOf(heard_.size()) || !CouncilLocked().AnyHasLog()) {
    if (!Passed(last_quorum_ + kLongWithoutQuorum)) return {};
    return {
        "etcd has no quorum, though all its nodes answer; check their disks and etcd's ports, and failing that use "
        "`tine cluster recover`"};
  }
  return {fmt::format("etcd cannot prove that it has forgotten nothing, since {} have lost their logs; put their disks "
                      "back, or use `tine cluster recover`",
                      fmt::join(emptied, ", ")),
          /*needs_recover=*/true};
}

Result<Candidate> Member::Describe() const {
  const std::lock_guard lock(mutex_);
  const NodeId self = options_.own().node;
  if (is_stalled()) return Fail(ErrorKind::kUnavailable, "the member of etcd on {} is stuck", ToString(self));
  Candidate candidate{.node = self,
                      .has_log = charter_.has_log(),
                      .restorations = charter_.lineage.restorations,
                      .revision = charter_.revision};
  if (!Passed(starting_over_until_)) candidate.state = Candidate::State::kStartingOver;
  if (voting_) {
    candidate.state = Candidate::State::kVoting;
    candidate.voters = 1 + OtherVotersLocked();
  }
  for (std::size_t seat = 0; seat < heard_.size(); ++seat) {
    const std::optional<Heard>& heard = heard_[seat];
    if (heard && !heard->message.empty() && !Passed(heard->at + kMissedAfter))
      candidate.hears.push_back(options_.members[seat].node);
  }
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
  if (needs_log && !charter_.has_log()) {
    return Fail(ErrorKind::kUnavailable, "{} has just given up its log", ToString(options_.own().node));
  }
  if (voting_ || OtherVotersLocked() >= QuorumOf(heard_.size())) {
    return Fail(ErrorKind::kUnavailable, "etcd seems to have a quorum");
  }
  if (!Passed(last_hopeful_ + kMissedAfter)) return Fail(ErrorKind::kUnavailable, "etcd may yet find a quorum");
  return {};
}

void Member::Run(const std::stop_token& stop) {
  stop_ = stop;
  seat_ = std::make_unique<Seat>(options_, stop);
  std::string last_problem;
  Deadline last_voted = std::chrono::steady_clock::now();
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

    const Deadline now = std::chrono::steady_clock::now();
    if (voting_) last_voted = now;
    const auto pause = voting_ ? kBeat : std::clamp<Deadline::duration>((now - last_voted) / 20, kQuickBeat, kBeat / 4);
    std::unique_lock lock(mutex_);
    if (voting_ || OtherVotersLocked() > 0) last_quorum_ = now;
    if (voting_) last_hopeful_ = now;
    if (voting_ && !restore_ordered_) starting_over_until_ = {};
    news_.wait_for(lock, stop, pause, [&, step = CouncilLocked().NextStep()] {
      if (restore_ordered_ || (!withholds_report_ && IsReportDueLocked())) return true;
      const Council::Step next = CouncilLocked().NextStep();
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
  leaving_ = std::move(nodes);
  leaving_set_at_ = std::chrono::steady_clock::now();
  vacant_seats_ = 0;
}

void Member::TakeNewSeats(const std::stop_token& stop) {
  const std::lock_guard lock(mutex_);
  if (!new_seats_) return;
  const std::vector<MemberAddress> earlier = std::exchange(options_.members, *std::exchange(new_seats_, {}));
  options_.generation = new_generation_;
  const std::size_t seats = options_.members.size();
  charter_.stamps.resize(seats);
  heard_.resize(seats);
  for (std::size_t seat = 0; seat < seats; ++seat) {
    if (seat >= earlier.size() || earlier[seat] != options_.members[seat]) heard_[seat].reset();
    if (heard_[seat]) heard_[seat]->charter.stamps.resize(seats);
  }
  server_.SetMembers(options_.members);
  seat_ = std::make_unique<Seat>(options_, stop);
}

// Reads our log if somebody needs to know of it, and tells the others.
void Member::Report() {
  std::unique_lock lock(mutex_);
  withholds_report_ = false;
  if (!IsReportDueLocked()) return;
  // A founder needs no clearance, so the others must reckon with its vote.
  LogReport report{.lives = LivesLocked(),
                   .cleared = report_.cleared || CouncilLocked().NextStep() == Council::Step::kFound,
                   .has_voted = report_.has_voted};
  lock.unlock();
  withholds_report_ = !EndAnyElection();
  if (withholds_report_) return;
  if (charter_.phase != Phase::kEmpty && server_.HasLog() && failures_with_log_ < kFailuresBeforeRejoining) {
    report.log = server_.ReadPosition();
  }
  lock.lock();
  const auto is_ahead_and_cut_off = [&](const std::optional<Heard>& one) {
    return one && one->report.log > report.log && !one->IsDirectAndFresh();
  };
  report.dependable = !MayBeLearner(charter_, options_.self) && failures_ < kFailuresBeforeRejoining &&
                      std::ranges::none_of(heard_, is_ahead_and_cut_off);
  report_ = std::move(report);
  if (MayReportsRevivePastLocked()) ++lost_quorums_;
  lock.unlock();
  Announce(/*ask=*/false);
}

// Our report may clear a member whose disk has forgotten a vote for ours, and which would then vote again in that term.
// So our etcd must be past counting it: part of a quorum, or restarted. False if it is given more time for the first.
bool Member::EndAnyElection() {
  if (!server_.started() || charter_.phase != Phase::kMember || joining_ || seat_->CheckVoting()) return true;
  const std::lock_guard lock(mutex_);
  // The report can clear nobody without them, and a restart that finds our log damaged would cost its vote.
  const auto is_missed = [](const std::optional<Heard>& one) { return one && Passed(one->at + kMissedAfter); };
  if (std::ranges::any_of(heard_, is_missed)) return false;
  const auto runs = [](const std::optional<Heard>& one) { return one && one->report.cleared; };
  const std::size_t running = 1 + std::ranges::count_if(heard_, runs);
  const bool may_elect = !report_.has_voted || running + vacant_seats_ >= QuorumOf(heard_.size());
  // The time grows, or a member that keeps failing would end every election.
  const Deadline since = std::max(last_hopeful_, last_election_ended_);
  if (may_elect && !Passed(since + kMissedAfter * (elections_ended_ + 1))) return false;
  spdlog::info("etcd's member has no quorum and another has restarted, so it restarts too");
  elections_ended_ += may_elect;
  last_election_ended_ = std::chrono::steady_clock::now();
  server_.Interrupt();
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
    starting_over_until_ = restored && charter_.phase != Phase::kEmpty ? After(kTimeToStartOver) : Deadline();
    TRY(restored);
  }
  // Each try is a new life, on which all members report. A disk that fails at once must not set the pace of that.
  if (!forgotten_ && !report_.cleared && !Passed(next_forgetting_)) return forgotten_;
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
      return report_.cleared ? KeepRunning() : Result<>();
    case Council::Step::kRun:
      MakeWayIfStuck();
      StartOverIfNothingElseCan();
      if (failures_with_log_ >= kFailuresBeforeRejoining && !report_.cleared && Passed(next_try_of_log_)) {
        failures_with_log_ = kFailuresBeforeRejoining - 1;
        SetCleared(false);  // So that all report again.
      }
      return report_.cleared || SeekClearance() ? KeepRunning() : Result<>();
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

// By an etcd that started over without hearing of our founders. Its charter alone could be that of a very old disk,
// which must not end the present history; but such a disk is not cleared to vote unless ours has a quorum.
bool Member::IsSuperseded() const {
  const std::lock_guard lock(mutex_);
  if (!charter_.has_log() || voting_ || !Passed(last_hopeful_ + kMissedAfter)) return false;
  const auto votes_in_later = [&](const std::optional<Heard>& one) {
    return one && one->voting && !Passed(one->at + kMissedAfter) &&
           one->charter.lineage.founders != charter_.lineage.founders &&
           one->charter.lineage.restorations > charter_.lineage.restorations;
  };
  const std::size_t voters = std::ranges::count_if(heard_, votes_in_later);
  return voters > 0 && voters == OtherVotersLocked();
}

bool Member::SeekClearance() {
  std::unique_lock lock(mutex_);
  const std::vector<LogReport> reports = ReportsLocked();
  const bool may_lack_a_voter = options_.generation > 0 && Passed(last_quorum_ + kTurn);
  const bool by_reports = options_.members.size() == 1 ||
                          (IsClearedByReports(options_.self, reports) && !MustStartOverLocked()) ||
                          (may_lack_a_voter && MayAllThreeRun(options_.self, reports));
  const bool others_vote = OtherVotersLocked() > 0;
  lock.unlock();
  if (!by_reports && !(others_vote && seat_->OthersCommit())) return false;
  SetCleared(true);
  return true;
}

void Member::MakeWayIfStuck() {
  std::unique_lock lock(mutex_);
  if (voting_ || !Passed(std::max(last_quorum_, last_hopeful_) + kTurn * (turns_ + 1))) return;
  // It could not be cleared again without them.
  const auto is_missed = [](const std::optional<Heard>& one) { return one && Passed(one->at + kMissedAfter); };
  if (std::ranges::any_of(heard_, is_missed) || !KeepsAnotherOut(options_.self, ReportsLocked())) return;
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
  const Deadline now = std::chrono::steady_clock::now();
  const Deadline last = std::exchange(last_left_out_, now).value_or(now);
  if (OtherVotersLocked() < QuorumOf(heard_.size())) return;
  left_out_for_ += now - last;
  if (left_out_for_ < kWaitToCatchUp * (1U << std::min(times_left_out_, kMostDoublings))) return;
  spdlog::warn("etcd's member does not vote, though the others have a quorum; check its disk and etcd's ports");
  ++times_left_out_;
  left_out_for_ = {};
  server_.StandDown(After(2 * kBeat));
}

// As `recover` would, and with more to go by: every member has reported, and is in touch with this one. The census that
// follows hears every node.
void Member::StartOverIfNothingElseCan() {
  const std::lock_guard lock(mutex_);
  if (!Passed(std::max(last_quorum_ + kMissedAfter, next_starting_over_)) || !MustStartOverLocked()) return;
  for (std::size_t seat = 0; seat < heard_.size(); ++seat) {
    if (seat != options_.self && !(heard_[seat] && heard_[seat]->IsDirectAndFresh())) return;
  }
  if (!IsFirstWithGreatestLog(options_.self, ReportsLocked()) || !CheckMayRecoverLocked(/*needs_log=*/true)) return;
  next_starting_over_ = After(kLongWithoutQuorum);
  restore_ordered_ = {"since it stopped while two of its members had no vote", /*needs_log=*/true};
  starting_over_until_ = Deadline::max();
}

void Member::SetCleared(bool cleared) {
  const std::lock_guard lock(mutex_);
  report_.cleared = cleared;
  if (cleared) {
    last_hopeful_ = std::chrono::steady_clock::now();
    return;
  }
  // Others may have been cleared, or not, because of our last report. All must report again.
  life_ = NewLife();
  report_ = {};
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
  return std::ranges::any_of(heard_, [lineage = council.Rejoined().lineage](const std::optional<Heard>& one) {
    return one && one->voting && !Passed(one->at + kMissedAfter) && one->charter.lineage == lineage;
  });
}

Result<> Member::Rejoin() {
  if (!Passed(next_start_) || !MayRejoin(council())) return {};
  // There is room for one learner. With a disk that fails, we would take that again and again, and keep the others out.
  if (!trouble().empty()) TRY(Adopt(Charter(charter_)));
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
  if ((voting_ || (server_.started() && charter_.has_log() && !joining_)) && !server_.HasLog()) {
    // It would go on saying that it had saved what it wrote to files which have no names.
    spdlog::error("etcd's log has been removed under it; check the disk");
    server_.Kill();
    voting_ = false;
    SetCleared(false);
  }
  if (!report_.cleared) return {};
  if (server_.HasLog()) joining_.reset();
  if (server_.started()) return Attend();
  // The member that it asked may not have heard of it yet.
  if (joining_ && failures_with_log_ < kFailuresBeforeRejoining && !Passed(promotion_due_.value_or(Deadline::max()))) {
    return Passed(next_start_) ? server_.Start(*joining_) : Result<>();
  }
  if (charter_.has_log() && !server_.HasLog()) return Forget("it is gone");
  if (!Passed(std::max(next_start_, server_.stands_down_until()))) return {};
  // So it goes when the log is corrupt, or the others have removed this member.
  if (charter_.has_log() && failures_with_log_ >= kFailuresBeforeRejoining && seat_->OthersHaveQuorum()) {
    return Forget("etcd cannot run with it");
  }
  std::ignore = Restamp(charter_.phase);  // On a full disk, etcd may still have room in its log.
  Bootstrap bootstrap = Bootstrap::Of(charter_.founds_alone() ? std::vector{options_.own()} : options_.members);
  if (charter_.phase == Phase::kFounding) bootstrap.founding_token = HashValues("founders", charter_.lineage).Hex();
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
  if (charter_.phase == Phase::kFounding && options_.members.size() > 1) {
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
      report_.has_voted |= report_.cleared;
      allegiance_.cluster = seat_->cluster();
    }
    // It may have stopped before the member of a seat that was dropped had been evicted.
    if (changed && options_.generation > 0 && seat_->CountVoters().value_or(0) > options_.members.size())
      evicting_ = true;
    TendVacancies();
  }
  if (!applied) voting_ = false;  // Now, since the stamp may wait for a slow disk.
  const Result<> stamped =
      changed || Passed(next_stamp_) ? Restamp(applied ? Phase::kMember : charter_.phase) : Result<>();
  voting_ = applied.has_value();
  if (changed) Announce(/*ask=*/false);
  if (applied && Passed(doubted_ ? earliest_audit_ : next_audit_)) return Audit();
  if (applied || !stamped) return stamped;
  const bool may_be_learner = charter_.stamps[options_.self].rejoinings > 0 && !joining_;
  const Result<> asked = may_be_learner ? seat_->AskForPromotion() : Result<>();
  // An etcd that was removed before it had any log knows no peer that could tell it so.
  if (!asked && asked.error().kind == ErrorKind::kNotFound) return Forget("the others have removed this member");
  if (promotion_due_ && Passed(*promotion_due_) && seat_->OthersHaveQuorum()) {
    return Forget("it does not catch up: " + (asked ? applied.error() : asked.error()).message);
  }
  return {};
}

// Only the last seat can be dropped, and its member stops at once. With one of four dead, or two of five, that would
// cost the quorum. So members that are leaving and do not vote are evicted first. Not one that may vote at any moment:
// the administrator would count on it, and drop a seat that cannot be spared. Of two seats, the second is vacant if its
// node died before it joined.
void Member::TendVacancies() {
  const std::size_t seats = options_.members.size();
  MemberOptions staying = options_;
  std::size_t leaving_voters = 0;
  bool may_have_just_died = false;
  std::unique_lock lock(mutex_);
  for (std::size_t seat = seats; (seats >= 4 || seats == 2) && !new_seats_ && seat-- > 0;) {
    if (std::ranges::count(leaving_, options_.members[seat].node) == 0) continue;
    const std::optional<Heard>& heard = heard_[seat];
    if (seat == options_.self || (heard && heard->voting && !Passed(heard->at + kMissedAfter))) {
      ++leaving_voters;
      may_have_just_died |= seat != options_.self && !(heard->IsDirectAndFresh() && heard->at > leaving_set_at_);
    } else if (!heard || Passed(heard->hopeful_at + kMissedAfter)) {
      staying.members.erase(staying.members.begin() + static_cast<std::ptrdiff_t>(seat));
      staying.self -= seat < staying.self;
    }
  }
  const std::size_t heard_voters = 1 + OtherVotersLocked();
  lock.unlock();
  if (const Result<> noted = NoteVoters(staying.members); !noted)
    spdlog::debug("cannot count etcd's voters: {}", noted.error().message);

  const bool any_absent = staying.members.size() < seats;
  const Result<std::size_t> voters = any_absent || charter_.lineage.restorations > 0 ? seat_->CountVoters() : seats;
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
  const bool may_lack =
      (seats >= kSeatsWithoutWitnesses && options_.generation > 0) || charter_.lineage.restorations > 0;
  Charter charter = charter_;
  charter.lacks_two_voters = may_lack && TRY(seat_->CountVotersAt(staying)) + 2 <= seats;
  return charter == charter_ ? Result<>() : Adopt(charter);
}

// Five seats are left with three voters only once all three have saved that. So two old disks cannot hide it.
Floor Member::FewestVotersToLeave() const {
  const std::lock_guard lock(mutex_);
  if (heard_.size() < kSeatsWithoutWitnesses) return {};
  const auto saved_at = [](const Charter& charter) { return charter.lacks_two_voters ? charter.revision : 0; };
  std::vector<Revision> saved;
  for (const std::optional<Heard>& one : heard_) {
    saved.push_back(one && one->voting && !Passed(one->at + kMissedAfter) ? saved_at(one->charter) : 0);
  }
  saved[options_.self] = saved_at(charter_);
  std::ranges::sort(saved, std::greater());
  return {heard_.size() - 1, saved[QuorumOf(heard_.size()) - 1]};
}

Result<> Member::Audit() {
  doubted_ = false;
  earliest_audit_ = After(kLeastAuditInterval);
  const Deadline began = std::chrono::steady_clock::now();
  const bool corrupt = seat_->IsCorrupt(revision_);
  // Damage to what nobody reads must not build up until no majority is sound. So it audits as often as it can afford.
  const auto affordable = std::chrono::ceil<milliseconds>(std::chrono::steady_clock::now() - began) * kRestPerAudit;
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
  if (charter_.has_log() && !server_.HasLog()) return Forget("it is gone");  // So that one which has a log is chosen.
  server_.Kill();
  voting_ = false;
  SetCleared(false);
  failures_ = failures_with_log_ = 0;
  joining_.reset();
  promotion_due_.reset();
  if (!charter_.has_log()) return StartEmpty(now_us);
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
  const Result<> saved = WriteSyncedFile(options_.folder / kCharterFile, AsText(Encode(Sealed{.charter = charter})));
  if (!saved && !charter_.has_log()) SetTrouble(saved.error().message);
  if (!saved) return saved;
  {
    const std::lock_guard lock(mutex_);
    NoteAllegianceLocked(charter);
    charter_ = charter;
  }
  Announce(/*ask=*/false);
  return {};
}

void Member::NoteAllegianceLocked(const Charter& next) {
  if (next.lineage == charter_.lineage) {
    if (HasVotedAmongEnoughInFirstEtcd(next)) allegiance_.knows_earlier_voters = true;
    return;
  }
  allegiance_.cluster = 0;
  // The first etcd of all has none before it.
  if (next.phase == Phase::kFounding && next.lineage.restorations == 0) allegiance_.knows_earlier_voters = true;
  if (!charter_.has_log()) return;
  const auto is_later = [&](const Charter& other) {
    return other.lineage.restorations > charter_.lineage.restorations;
  };
  const bool has_ended =
      is_later(next) || std::ranges::any_of(heard_, [&](const auto& one) { return one && is_later(one->charter); });
  allegiance_.earlier_log_lacked_two_voters = charter_.lacks_two_voters;
  allegiance_.knows_earlier_voters = has_ended && charter_.revision > 0;
}

void Member::SetTrouble(std::string trouble) {
  const std::lock_guard lock(mutex_);
  trouble_ = std::move(trouble);
}

void Member::OnMessage(NodeId from, const Bytes& message) {
  const Result<Announcement> announcement = Decode<Announcement>(message, "charter");
  const std::lock_guard lock(mutex_);
  if (!announcement || announcement->author == options_.own().node) return;
  const auto author = std::ranges::find(options_.members, announcement->author, &MemberAddress::node);
  Charter charter = announcement->sealed.charter;
  if (author == options_.members.end() || charter.stamps.size() != options_.members.size()) return;

  std::optional<Heard>& heard = heard_[author - options_.members.begin()];
  const bool direct = from == author->node;
  if (!direct && heard && heard->IsDirectAndFresh()) return;
  if (heard) charter.LearnStamps(heard->charter);  // If its disk is old, we may be the only witness.
  const Deadline now = std::chrono::steady_clock::now();
  const bool is_joining =
      announcement->report.cleared && charter.has_log() && MayBeLearner(charter, author - options_.members.begin());
  const Deadline hopeful_at = announcement->voting || is_joining ? now : heard ? heard->hopeful_at : Deadline();
  heard = {std::move(charter), announcement->report,      announcement->life, announcement->voting, now,
           hopeful_at,         direct ? message : Bytes()};
  news_.notify_one();
  if (announcement->is_turned_away) StandDownIfLaggingLocked();
  if (!direct || !announcement->asks || is_stalled()) return;
  transport_.Send(from, Channel::kEtcd, AnnouncementLocked(CouncilLocked().Informed(), /*ask=*/false));
  for (std::size_t seat = 0; seat < heard_.size(); ++seat) {
    const bool wanted = std::ranges::count(*announcement->asks, options_.members[seat].node) > 0;
    if (wanted && heard_[seat] && heard_[seat]->IsDirectAndFresh())
      transport_.Send(from, Channel::kEtcd, heard_[seat]->message);
  }
}

// Not on its own thread, which may be waiting for the very disk that holds etcd back.
void Member::StandDownIfLaggingLocked() {
  const bool lags = !voting_ || Passed(vote_stale_at_);
  const bool can_be_spared = OtherVotersLocked() >= QuorumOf(heard_.size() - 1);  // The learner has no vote.
  if (lags && can_be_spared && Passed(server_.stands_down_until() + 2 * kStandDown))
    server_.StandDown(After(kStandDown));
}

bool Member::Heard::IsDirectAndFresh() const { return !message.empty() && !Passed(at + 2 * kBeat); }

void Member::Announce(bool ask) {
  std::unique_lock lock(mutex_);
  const Bytes announcement = AnnouncementLocked(charter_, ask);
  lock.unlock();
  for (const MemberAddress& member : options_.members) {
    if (member.node == options_.own().node) continue;
    transport_.Send(member.node, Channel::kEtcd, announcement);
  }
}

Bytes Member::AnnouncementLocked(const Charter& charter, bool ask) const {
  Announcement announcement{options_.own().node, {.charter = charter}, report_, life_, voting_};
  announcement.is_turned_away = !Passed(turned_away_until_);
  if (ask) announcement.asks.emplace();
  for (std::size_t seat = 0; ask && seat < heard_.size(); ++seat) {
    if (!heard_[seat] || !heard_[seat]->IsDirectAndFresh()) announcement.asks->push_back(options_.members[seat].node);
  }
  return Encode(announcement);
}

std::vector<Life> Member::LivesLocked() const {
  std::vector<Life> lives;
  for (const std::optional<Heard>& heard : heard_) lives.push_back(heard ? heard->life : Life::kUnknown);
  lives[options_.self] = life_;
  return lives;
}

bool Member::IsReportDueLocked() const {
  const std::vector<Life> lives = LivesLocked();
  if (lives == report_.lives || std::ranges::count(lives, Life::kUnknown) > 0) return false;
  return !report_.cleared || std::ranges::any_of(heard_, [](const auto& one) { return one && !one->report.cleared; });
}

// Whether some log may be cleared by reports alone, though the members whose disks may be old are a quorum.
bool Member::MayReportsRevivePastLocked() const {
  std::size_t voted = report_.has_voted;
  bool any_waits = charter_.has_log() && !report_.cleared;
  for (const std::optional<Heard>& heard : heard_) {
    if (!heard) continue;
    const bool is_ours = heard->charter.lineage == charter_.lineage;
    // It has been left behind by `recover`. Nobody is cleared until it is back, and then all report again.
    if (!is_ours && heard->charter.has_log() && Passed(heard->at + kMissedAfter)) return false;
    voted += is_ours && heard->report.has_voted;
    any_waits |= is_ours && heard->charter.has_log() && !heard->report.cleared;
  }
  return any_waits && heard_.size() - voted >= QuorumOf(heard_.size());
}

bool Member::LacksTwoVotersLocked() const {
  const auto says_so = [&](const Charter& charter) {
    return charter.lacks_two_voters && charter.lineage == charter_.lineage;
  };
  return says_so(charter_) ||
         std::ranges::any_of(heard_, [&](const auto& one) { return one && says_so(one->charter); });
}

// Whether a log waits to be cleared, and reports never will, since two seats had no vote. With five seats, two old
// disks may then be most of the voters, and no witness is asked. With fewer, the seats without a log may be most of
// them.
bool Member::MustStartOverLocked() const {
  const auto waits = [&](const Charter& charter, const LogReport& report) {
    return charter.has_log() && charter.lineage == charter_.lineage && !report.cleared;
  };
  const bool any_waits = waits(charter_, report_) || std::ranges::any_of(heard_, [&](const auto& one) {
                           return one && waits(one->charter, one->report);
                         });
  return any_waits && LacksTwoVotersLocked() &&
         (heard_.size() >= kSeatsWithoutWitnesses || AreMostLogsLost(ReportsLocked()));
}

std::vector<LogReport> Member::ReportsLocked() const {
  if (report_.lives != LivesLocked()) return std::vector<LogReport>(heard_.size());
  std::vector<LogReport> reports;
  for (const std::optional<Heard>& heard : heard_) {
    reports.push_back(heard ? heard->report : LogReport());
    // A log of another history says nothing of ours.
    if (heard && heard->charter.lineage != charter_.lineage) reports.back().log.reset();
  }
  reports[options_.self] = report_;
  return reports;
}

std::size_t Member::OtherVotersLocked() const {
  return std::ranges::count_if(heard_,
                               [](const auto& one) { return one && one->voting && !Passed(one->at + kMissedAfter); });
}

Council Member::CouncilLocked() const {
  std::vector<std::optional<Charter>> charters;
  charters.reserve(heard_.size());
  for (const std::optional<Heard>& heard : heard_) {
    charters.push_back(heard && !Passed(heard->at + kStaleAfter) ? std::optional(heard->charter) : std::nullopt);
  }
  charters[options_.self] = charter_;
  return {options_.self, std::move(charters)};
}

Council Member::council() const {
  const std::lock_guard lock(mutex_);
  return CouncilLocked();
}

}  // namespace tine::etcd
