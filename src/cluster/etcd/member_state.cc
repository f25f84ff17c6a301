#include "cluster/etcd/member_state.h"

#include <fmt/ranges.h>

#include <algorithm>

namespace tine::etcd {
namespace {

constexpr std::chrono::milliseconds kStaleAfter{10'000};
static_assert(MemberState::kMissedAfter > 2 * MemberState::kBeat && MemberState::kMissedAfter < kStaleAfter);
// How long one that lags may run without a quorum while it keeps another out. It grows, in case etcd starts slowly.
constexpr std::chrono::seconds kTurn{10};
static_assert(kTurn > 2 * MemberState::kMissedAfter, "`recover` is refused for kMissedAfter of each turn");
// A member follows a later history only once that has long stopped counting this member's last vote.
constexpr std::chrono::milliseconds kOutvotedAfter = 2 * MemberState::kMissedAfter;
// After a power cut, the last member has this long to start before the others do without it.
constexpr std::chrono::seconds kWaitForLast{10};

bool MayBeLearner(const Charter& charter, std::size_t seat) {
  return charter.stamps[seat].rejoinings > 0 && charter.revision == 0;
}

// Votes in any later one say nothing of the one before it: they may be those of members that were seated since.
bool HasVotedAmongEnoughInFirstEtcd(const Charter& charter) {
  return charter.lineage.restorations == 0 && charter.revision > 0 && !charter.lacks_two_voters;
}

}  // namespace

MemberState::MemberState(std::vector<MemberAddress> members, std::size_t self, Charter charter, Life life, Deadline now)
    : members_(std::move(members)),
      self_(self),
      charter_(std::move(charter)),
      life_(life),
      last_quorum_(now),
      last_hopeful_(now),
      last_step_(now),
      heard_(members_.size()),
      allegiance_{.knows_earlier_voters = HasVotedAmongEnoughInFirstEtcd(charter_)} {}

std::size_t MemberState::CountHeard(const auto& test) const {
  return std::ranges::count_if(heard_, [&](const std::optional<Heard>& one) { return one && test(*one); });
}

void MemberState::SetSeats(std::vector<MemberAddress> members) {
  const std::vector<MemberAddress> earlier = std::exchange(members_, std::move(members));
  const std::size_t seats = members_.size();
  if (members_ != earlier) absent_.reset();
  charter_.stamps.resize(seats);
  heard_.resize(seats);
  for (std::size_t seat = 0; seat < seats; ++seat) {
    std::optional<Heard>& heard = heard_[seat];
    if (seat >= earlier.size() || earlier[seat] != members_[seat]) heard.reset();
    if (heard) heard->charter.stamps.resize(seats);
  }
}

void MemberState::SetLeaving(std::vector<NodeId> nodes, Deadline now) {
  leaving_ = std::move(nodes);
  leaving_set_at_ = now;
}

void MemberState::SetCharter(const Charter& next) {
  const Charter before = std::exchange(charter_, next);
  if (next.lineage == before.lineage) {
    if (HasVotedAmongEnoughInFirstEtcd(next)) allegiance_.knows_earlier_voters = true;
    return;
  }
  allegiance_.cluster = 0;
  // The first etcd of all has none before it.
  if (next.phase == Charter::Phase::kFounding && next.lineage.restorations == 0)
    allegiance_.knows_earlier_voters = true;
  if (!before.has_log()) return;
  const auto is_later = [&](const Charter& other) { return other.lineage.restorations > before.lineage.restorations; };
  const bool has_ended = is_later(next) || CountHeard([&](const Heard& one) { return is_later(one.charter); }) > 0;
  allegiance_.earlier_log_lacked_two_voters = before.lacks_two_voters;
  allegiance_.knows_earlier_voters = has_ended && before.revision > 0;
}

void MemberState::OnCleared(Deadline now) {
  report_.cleared = true;
  last_hopeful_ = now;
}

void MemberState::OnNewLife(Life life) {
  life_ = life;
  report_ = {};
}

void MemberState::OnVoted(std::uint64_t cluster) {
  report_.has_voted |= report_.cleared;
  allegiance_.cluster = cluster;
}

void MemberState::OnStep(bool voting, Deadline now) {
  if (voting || CountOtherVoters(now) > 0) last_quorum_ = now;
  if (voting) last_hopeful_ = now;
  absent_ = FindAbsentSeat(now);
  // The rest of a longer step may have been a pause, in which it neither spoke nor listened.
  const auto awake = std::min<Deadline::duration>(now - std::exchange(last_step_, now), 2 * kBeat);
  outvoted_for_ = !voting && HearsOnlyLaterHistoryVote(now) ? outvoted_for_ + awake : Deadline::duration();
}

std::optional<std::size_t> MemberState::FindAbsentSeat(Deadline now) const {
  // One with no log leaves it to the others. A learner cannot: it may have been promoted, and counted in a commit.
  const bool is_empty = charter_.phase == Charter::Phase::kEmpty;
  const bool may_spare = heard_.size() >= kSeatsToSpareOne && (charter_.can_spare_one || is_empty);
  if (!may_spare || now < last_quorum_ + kWaitForLast) return std::nullopt;
  std::vector<std::size_t> silent;
  for (std::size_t seat = 0; seat < heard_.size(); ++seat) {
    if (seat != self_ && (!heard_[seat] || now >= heard_[seat]->at + kWaitForLast)) silent.push_back(seat);
  }
  return silent.size() == 1 ? std::optional(silent[0]) : std::nullopt;
}

bool MemberState::Hear(NodeId from, const Announcement& announcement, const Bytes& message, Deadline now) {
  const std::size_t seat = std::ranges::find(members_, announcement.author, &MemberAddress::node) - members_.begin();
  Charter charter = announcement.sealed.charter;
  if (seat == self_ || seat == members_.size() || charter.stamps.size() != members_.size()) return false;
  std::optional<Heard>& heard = heard_[seat];
  const bool direct = from == announcement.author;
  if (!direct && heard && heard->IsDirectAndFresh(now)) return false;
  if (absent_ == seat) absent_.reset();
  if (heard) charter.LearnStamps(heard->charter);  // If its disk is old, we may be the only witness.
  const bool is_joining = announcement.report.cleared && charter.has_log() && MayBeLearner(charter, seat);
  const Deadline was_hopeful_at = heard ? heard->hopeful_at : Deadline();
  heard = {.charter = std::move(charter),
           .report = announcement.report,
           .life = announcement.life,
           .voting = announcement.voting,
           .at = now,
           .hopeful_at = announcement.voting || is_joining ? now : was_hopeful_at,
           .message = direct ? message : Bytes()};
  return true;
}

bool MemberState::IsReportDue() const {
  const std::vector<Life> lives = Lives();
  if (lives == report_.lives) return HighestFence() > report_.fence;
  if (std::ranges::count(lives, Life::kUnknown) > (absent_ ? 1 : 0)) return false;
  return !report_.cleared || CountHeard([](const Heard& one) { return !one.report.cleared; }) > 0;
}

std::uint64_t MemberState::HighestFence() const {
  const std::vector<Life> lives = Lives();
  std::uint64_t fence = 0;
  for (const std::optional<Heard>& one : heard_) {
    if (one && one->report.lives == lives) fence = std::max(fence, one->report.fence);
  }
  return fence;
}

LogReport MemberState::BeginReport(Deadline now) {
  // Others may have been cleared by our report that did without a member. Their reports from before must not clear us.
  if (!absent_ && !report_.cleared && std::ranges::count(report_.lives, Life::kUnknown) > 0) {
    OnNewLife(Life{std::hash<Hash>()(HashValues("next life", life_)) | 1});
  }
  // A founder needs no clearance, so the others must reckon with its vote.
  return {.lives = Lives(),
          .cleared = report_.cleared || council(now).NextStep() == Council::Step::kFound,
          .has_voted = report_.has_voted,
          .fence = report_.lives == Lives() && report_.log ? report_.fence : 0};
}

void MemberState::EndReport(LogReport report, bool is_failing, Deadline now) {
  const auto is_ahead_and_cut_off = [&](const Heard& one) {
    return one.report.log > report.log && !one.IsDirectAndFresh(now);
  };
  report.dependable = !MayBeLearner(charter_, self_) && !is_failing && CountHeard(is_ahead_and_cut_off) == 0;
  report_ = std::move(report);
}

bool MemberState::MayReportsRevivePast(Deadline now) const {
  const auto is_ours = [&](const Heard& one) { return one.charter.lineage == charter_.lineage; };
  // It has been left behind by `recover`. Nobody is cleared until it is back, and then all report again.
  const auto is_left = [&](const Heard& one) { return !is_ours(one) && one.charter.has_log() && one.IsMissed(now); };
  const auto waits = [&](const Heard& one) { return is_ours(one) && one.charter.has_log() && !one.report.cleared; };
  const auto has_voted = [&](const Heard& one) { return is_ours(one) && one.report.has_voted; };
  const bool any_waits = (charter_.has_log() && !report_.cleared) || CountHeard(waits) > 0;
  const std::size_t voted = (report_.has_voted ? 1 : 0) + CountHeard(has_voted);
  return CountHeard(is_left) == 0 && any_waits && heard_.size() - voted >= QuorumOf(heard_.size());
}

Announcement MemberState::Announce(const Charter& charter, bool voting, bool ask, Deadline now) const {
  Announcement announcement{members_[self_].node, {.charter = charter}, report_, life_, voting};
  if (!ask) return announcement;
  std::vector<NodeId>& unheard = announcement.asks.emplace();
  for (std::size_t seat = 0; seat < heard_.size(); ++seat) {
    const std::optional<Heard>& heard = heard_[seat];
    if (!heard || !heard->IsDirectAndFresh(now)) unheard.push_back(members_[seat].node);
  }
  return announcement;
}

std::vector<Bytes> MemberState::MessagesOf(const std::vector<NodeId>& nodes, Deadline now) const {
  std::vector<Bytes> messages;
  for (std::size_t seat = 0; seat < heard_.size(); ++seat) {
    const std::optional<Heard>& heard = heard_[seat];
    const bool is_wanted = std::ranges::count(nodes, members_[seat].node) > 0;
    if (is_wanted && heard && heard->IsDirectAndFresh(now)) messages.push_back(heard->message);
  }
  return messages;
}

Council MemberState::council(Deadline now) const {
  std::vector<std::optional<Charter>> charters;
  charters.reserve(heard_.size());
  for (const std::optional<Heard>& heard : heard_) {
    charters.push_back(heard && now < heard->at + kStaleAfter ? std::optional(heard->charter) : std::nullopt);
  }
  charters[self_] = charter_;
  // Members that do not vote may be about to follow us, if we have started over. See IsSuperseded.
  const std::size_t rival_voters = CountHeard(
      [&](const Heard& one) { return one.IsVoter(now) && one.charter.lineage.founders != charter_.lineage.founders; });
  return {self_, std::move(charters), /*holds_out=*/report_.cleared && rival_voters < QuorumOf(heard_.size())};
}

bool MemberState::IsCleared(bool has_been_changed, Deadline now) const {
  const std::vector<LogReport> reports = Reports();
  const bool may_lack_a_voter = has_been_changed && now >= last_quorum_ + kTurn;
  return members_.size() == 1 || (IsClearedByReports(self_, reports) && !MustStartOver()) ||
         (may_lack_a_voter && MayAllThreeRun(self_, reports));
}

bool MemberState::IsSuperseded(Deadline now) const {
  return outvoted_for_ >= kOutvotedAfter && now >= last_hopeful_ + kMissedAfter && HearsOnlyLaterHistoryVote(now);
}

// Its charter alone could be that of a very old disk, which must not end the present history; but such a disk is not
// cleared to vote unless ours has a quorum.
bool MemberState::HearsOnlyLaterHistoryVote(Deadline now) const {
  if (!charter_.has_log()) return false;
  const std::size_t voters = CountHeard([&](const Heard& one) {
    return one.IsVoter(now) && one.charter.lineage.founders != charter_.lineage.founders &&
           one.charter.lineage.restorations > charter_.lineage.restorations;
  });
  return voters > 0 && voters == CountOtherVoters(now);
}

bool MemberState::ShouldMakeWay(unsigned turns_taken, Deadline now) const {
  if (now < std::max(last_quorum_, last_hopeful_) + kTurn * (turns_taken + 1)) return false;
  // It could not be cleared again without those that are missed.
  return !IsAnyMissed(now) && KeepsAnotherOut(self_, Reports());
}

// As `recover` would, and with more to go by: every member has reported, and is in touch with this one. The census that
// follows hears every node.
bool MemberState::IsToStartOver(Deadline now) const {
  const std::size_t in_touch = CountHeard([&](const Heard& one) { return one.IsDirectAndFresh(now); });
  return now >= last_quorum_ + kMissedAfter && MustStartOver() && in_touch + 1 == heard_.size() &&
         IsFirstWithGreatestLog(self_, Reports());
}

Result<> MemberState::CheckMayRecover(bool voting, bool needs_log, Deadline now) const {
  if (needs_log && !charter_.has_log()) {
    return Fail(ErrorKind::kUnavailable, "{} has just given up its log", ToString(members_[self_].node));
  }
  if (voting || CountOtherVoters(now) >= QuorumOf(heard_.size())) {
    return Fail(ErrorKind::kUnavailable, "etcd seems to have a quorum");
  }
  if (now < last_hopeful_ + kMissedAfter) return Fail(ErrorKind::kUnavailable, "etcd may yet find a quorum");
  return {};
}

bool MemberState::IsHeardToVote(const Lineage& lineage, Deadline now) const {
  return CountHeard([&](const Heard& one) { return one.IsVoter(now) && one.charter.lineage == lineage; }) > 0;
}

// Only the last seat can be dropped, and its member stops at once. With one of four dead, or two of five, that would
// cost the quorum. So members that are leaving and do not vote are evicted first. Not one that may vote at any moment:
// the administrator would count on it, and drop a seat that cannot be spared. Of two seats, the second is vacant if its
// node died before it joined.
MemberState::Departures MemberState::FindDepartures(Deadline now) const {
  if (members_.size() < 4 && members_.size() != 2) return {members_};
  Departures departures;
  for (std::size_t seat = 0; seat < members_.size(); ++seat) {
    const std::optional<Heard>& heard = heard_[seat];
    const bool leaves = std::ranges::count(leaving_, members_[seat].node) > 0;
    const bool votes = seat == self_ || (heard && heard->IsVoter(now));
    if (!leaves || votes || (heard && now < heard->hopeful_at + kMissedAfter))
      departures.staying.push_back(members_[seat]);
    if (!leaves || !votes) continue;
    ++departures.leaving_voters;
    departures.may_have_just_died |= heard && !(heard->IsDirectAndFresh(now) && heard->at > leaving_set_at_);
  }
  return departures;
}

// Five seats are left with three voters only once all three have saved that, so two old disks cannot hide it. Likewise
// six voters become five only once four have saved that, so an absent member cannot either.
Floor MemberState::FewestVotersToLeave(Deadline now) const {
  if (heard_.size() < kSeatsWithoutWitnesses) return {};
  const auto saved_at = [&](std::size_t members, const auto& has_saved) {
    const auto revision = [&](const Charter& charter) { return has_saved(charter) ? charter.revision : 0; };
    std::vector<Revision> saved;
    saved.reserve(heard_.size());
    for (const std::optional<Heard>& one : heard_)
      saved.push_back(one && one->IsVoter(now) ? revision(one->charter) : 0);
    saved[self_] = revision(charter_);
    std::ranges::sort(saved, std::greater());
    return saved[QuorumOf(members) - 1];
  };
  return {{{heard_.size() - 1, saved_at(heard_.size(), [](const Charter& one) { return one.lacks_two_voters; })},
           {kSeatsToSpareOne - 1, saved_at(kSeatsToSpareOne, [](const Charter& one) { return !one.can_spare_one; })}}};
}

MemberState::Wait MemberState::Explain(Deadline now) const {
  // Not by the last step alone, which may be a long one.
  if (now < last_quorum_ + kMissedAfter || CountOtherVoters(now) > 0) return {};
  std::vector<std::string> missing;
  std::vector<std::string> emptied;
  for (std::size_t seat = 0; seat < heard_.size(); ++seat) {
    const std::optional<Heard>& heard = heard_[seat];
    const std::string name = ToString(members_[seat].node);
    const LogReport& report = heard ? heard->report : report_;
    const Charter& charter = heard ? heard->charter : charter_;
    // A cleared member does not read its log again, so its report may be from before it had one.
    const bool has_no_log = !report.lives.empty() && !report.log && !report.cleared;
    // A founder that has yet to make its log has lost nothing. One that has been emptied since has another nonce.
    const auto invites = [&](const Charter& one) {
      return std::ranges::count(one.lineage.founders, charter.nonce) > 0;
    };
    const bool is_invited = invites(charter_) || CountHeard([&](const Heard& one) { return invites(one.charter); }) > 0;
    if (seat != self_ && (!heard || heard->IsMissed(now))) {
      missing.push_back(name);
    } else if (charter.has_log() ? MayBeLearner(charter, seat) || has_no_log : !is_invited) {
      emptied.push_back(name);
    }
  }
  if (!missing.empty()) {
    return {
        fmt::format("etcd cannot prove that it has forgotten nothing, and waits for {}; start them, or if they are "
                    "lost for good, use `tine cluster recover`",
                    fmt::join(missing, ", "))};
  }
  const bool has_waited_long = now >= last_quorum_ + kLongWithoutQuorum;
  const auto says_thin = [](const Heard& one) { return one.charter.lacks_two_voters; };
  if (MustStartOver() || (!charter_.has_log() && CountHeard(says_thin) > 0)) {
    if (!has_waited_long) return {};
    return {
        "etcd cannot prove that it has forgotten nothing, since two of its members had no vote when it stopped, and it "
        "has not started over by itself; use `tine cluster recover`",
        /*needs_recover=*/true};
  }
  if (heard_.size() - emptied.size() >= QuorumOf(heard_.size()) || !council(now).AnyHasLog()) {
    if (!has_waited_long) return {};
    return {
        "etcd has no quorum, though all its nodes answer; check their disks and etcd's ports, and failing that use "
        "`tine cluster recover`"};
  }
  return {fmt::format("etcd cannot prove that it has forgotten nothing, since {} have lost their logs; put their disks "
                      "back, or use `tine cluster recover`",
                      fmt::join(emptied, ", ")),
          /*needs_recover=*/true};
}

Candidate MemberState::Describe(bool voting, Deadline now) const {
  Candidate candidate{.node = members_[self_].node,
                      .has_log = charter_.has_log(),
                      .restorations = charter_.lineage.restorations,
                      .revision = charter_.revision};
  if (voting) {
    candidate.state = Candidate::State::kVoting;
    candidate.voters = 1 + CountOtherVoters(now);
  }
  for (std::size_t seat = 0; seat < heard_.size(); ++seat) {
    const std::optional<Heard>& heard = heard_[seat];
    if (heard && !heard->message.empty() && !heard->IsMissed(now)) candidate.hears.push_back(members_[seat].node);
  }
  return candidate;
}

Allegiance MemberState::allegiance() const {
  Allegiance allegiance = allegiance_;
  allegiance.has_log = charter_.phase != Charter::Phase::kEmpty;
  return allegiance;
}

Votes MemberState::OtherVotes(Deadline now) const {
  Votes votes;
  for (std::size_t seat = 0; seat < heard_.size(); ++seat) {
    if (seat == self_) continue;
    const std::optional<Heard>& heard = heard_[seat];
    Vote& vote = votes[members_[seat].node];
    if (heard && now < heard->hopeful_at + kMissedAfter) vote = heard->voting ? Vote::kVoting : Vote::kCatchingUp;
  }
  return votes;
}

std::size_t MemberState::CountOtherVoters(Deadline now) const {
  return CountHeard([&](const Heard& one) { return one.IsVoter(now); });
}

std::size_t MemberState::CountCleared() const {
  return CountHeard([](const Heard& one) { return one.report.cleared; });
}

bool MemberState::IsAnyMissed(Deadline now) const {
  const bool is_absent_among_them = absent_ && heard_[*absent_];
  return CountHeard([&](const Heard& one) { return one.IsMissed(now); }) > (is_absent_among_them ? 1 : 0);
}

std::vector<Life> MemberState::Lives() const {
  std::vector<Life> lives;
  lives.reserve(heard_.size());
  for (const std::optional<Heard>& heard : heard_) lives.push_back(heard ? heard->life : Life::kUnknown);
  lives[self_] = life_;
  if (absent_) lives[*absent_] = Life::kUnknown;
  return lives;
}

std::vector<LogReport> MemberState::Reports() const {
  if (report_.lives != Lives()) return std::vector<LogReport>(heard_.size());
  std::vector<LogReport> reports;
  for (const std::optional<Heard>& heard : heard_) {
    reports.push_back(heard ? heard->report : LogReport());
    // A log of another history says nothing of ours.
    if (heard && heard->charter.lineage != charter_.lineage) reports.back().log.reset();
  }
  reports[self_] = report_;
  if (absent_) reports[*absent_] = {};
  return reports;
}

// Whether a log waits to be cleared, and reports never will, since two seats had no vote. With five seats, two old
// disks may then be most of the voters, and no witness is asked. With fewer, the seats without a log may be most of
// them.
bool MemberState::MustStartOver() const {
  const auto holds_for_any = [&](const auto& test) {
    const auto holds = [&](const Heard& one) {
      return one.charter.lineage == charter_.lineage && test(one.charter, one.report);
    };
    return test(charter_, report_) || CountHeard(holds) > 0;
  };
  const auto waits = [](const Charter& charter, const LogReport& report) {
    return charter.has_log() && !report.cleared;
  };
  const auto says_thin = [](const Charter& charter, const LogReport& /*report*/) { return charter.lacks_two_voters; };
  return holds_for_any(waits) && holds_for_any(says_thin) &&
         (heard_.size() >= kSeatsWithoutWitnesses || AreMostLogsLost(Reports()));
}

}  // namespace tine::etcd
