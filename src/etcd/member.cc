#include "etcd/member.h"

#include <spdlog/spdlog.h>

#include <random>

#include "base/hash.h"
#include "base/small_file.h"
#include "etcd/seat.h"

namespace tine::etcd {
namespace {

using std::chrono::milliseconds;
using Phase = Charter::Phase;

constexpr milliseconds kBeat{1000};
constexpr milliseconds kQuickBeat{25};  // Until it votes. It slows down if that takes long.
constexpr milliseconds kStaleAfter{10'000};
constexpr milliseconds kRestartPause{300};
constexpr milliseconds kRestartPauseInTrouble{5000};
constexpr std::chrono::minutes kAuditInterval{5};
constexpr std::chrono::seconds kLeastAuditInterval{5};  // An audit reads all that etcd holds.
// Long enough for the empty members to rejoin, if there is a quorum to let them. It grows each time, so that an etcd
// which is merely slow to start is not restored for ever.
constexpr milliseconds kWaitBeforeRestoring{5000};
// A learner that is still not promoted after this long starts over. It too grows each time.
constexpr std::chrono::seconds kWaitForPromotion{25};
constexpr unsigned kFailuresBeforeRejoining = 3;
constexpr unsigned kFailuresBeforeTrouble = 5;

constexpr const char* kCharterFile = "charter";
constexpr std::uint8_t kVersion = 1;

// A charter, as it is stored and sent.
struct Sealed {
  std::uint8_t version = kVersion;
  Charter charter;
  Hash checksum = HashValues("charter", charter);
  TINE_FIELDS(version, charter, checksum)
  bool Valid() const { return version == kVersion && checksum == HashValues("charter", charter); }
};

struct Announcement {
  Sealed sealed;
  bool asks = false;  // For the receiver's in return.
  TINE_FIELDS(sealed, asks)
};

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
  if (sealed->charter.phase == Phase::kFounding && (!has_log || options.members.size() == 1))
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
      heard_(options_.members.size()) {}

Member::~Member() { Stop(); }

Result<std::unique_ptr<Member>> Member::Open(const MemberOptions& options, Transport& transport) {
  std::unique_ptr<Member> member(new Member(options, transport, TRY(ServerProcess::Prepare(options))));
  member->charter_ = TRY(LoadCharter(options, member->server_.HasLog()));
  member->revision_ = member->charter_.revision;
  return member;
}

void Member::Start() {
  thread_ = std::jthread([this](const std::stop_token& stop) { Run(stop); });
}

void Member::Stop() { thread_ = {}; }

std::string Member::trouble() const {
  const std::lock_guard lock(mutex_);
  return trouble_;
}

void Member::Run(const std::stop_token& stop) {
  seat_ = std::make_unique<Seat>(options_, stop);
  std::string last_problem;
  Deadline last_voted = std::chrono::steady_clock::now();
  while (!stop.stop_requested()) {
    TakeNewSeats(stop);
    const Result<> stepped = Step();
    const std::string problem = stepped ? "" : stepped.error().message;
    if (std::exchange(last_problem, problem) != problem && !stepped && !stop.stop_requested()) {
      spdlog::warn("etcd's member: {}", problem);
    }
    if (!server_.started() || !stepped) Announce(/*ask=*/true);

    const Deadline now = std::chrono::steady_clock::now();
    if (voting_) last_voted = now;
    const auto pause = voting_ ? kBeat : std::clamp<Deadline::duration>((now - last_voted) / 20, kQuickBeat, kBeat / 4);
    std::unique_lock lock(mutex_);
    news_.wait_for(lock, stop, pause, [&, step = CouncilLocked().NextStep()] {
      const Council::Step next = CouncilLocked().NextStep();
      return new_seats_ || next != step || (next == Council::Step::kForget && server_.started());
    });
  }
  server_.Kill();
  voting_ = false;
}

void Member::Reseat(std::vector<MemberAddress> members) {
  const std::lock_guard lock(mutex_);
  if (members.size() < options_.members.size()) evicting_ = true;
  new_seats_ = std::move(members);
  news_.notify_one();
}

void Member::TakeNewSeats(const std::stop_token& stop) {
  const std::lock_guard lock(mutex_);
  if (!new_seats_) return;
  const std::vector<MemberAddress> earlier = std::exchange(options_.members, *std::exchange(new_seats_, {}));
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

Result<> Member::Step() {
  const Council now = council();
  switch (now.NextStep()) {
    case Council::Step::kForget:
      return Forget("the other members know of a later one");
    case Council::Step::kFound:
      TRY(server_.SetLogAside());
      TRY(Adopt(now.Founding()));
      return KeepRunning();
    case Council::Step::kRejoin:
      return Rejoin();
    case Council::Step::kWait:
      return server_.started() ? KeepRunning() : Result<>();
    case Council::Step::kRun:
      return KeepRunning();
  }
}

Result<> Member::Forget(std::string_view why) {
  server_.Kill();
  voting_ = false;
  TRY(Adopt(NewEmptyCharter(options_)));
  spdlog::warn("giving up this node's log of etcd, because {}", why);
  failures_with_log_ = 0;
  revision_ = 0;
  joining_.reset();
  promotion_due_.reset();
  return {};
}

Result<> Member::Rejoin() {
  if (!Passed(next_start_)) return {};
  TRY(server_.SetLogAside());
  Bootstrap bootstrap = TRY(seat_->Vacate());
  const Council now = council();  // That may have taken seconds.
  if (now.NextStep() != Council::Step::kRejoin) return {};
  TRY(Adopt(now.Rejoined()));
  spdlog::info("rejoining etcd as a learner");
  promotion_due_ = After(kWaitForPromotion * ++rejoinings_);
  return server_.Start(joining_.emplace(std::move(bootstrap)));
}

Result<> Member::KeepRunning() {
  if (server_.Reap()) NoteFailure();
  if (server_.HasLog()) joining_.reset();
  if (server_.started()) return Attend();
  // The member that it asked may not have heard of it yet.
  if (joining_ && failures_with_log_ < kFailuresBeforeRejoining) {
    return Passed(next_start_) ? server_.Start(*joining_) : Result<>();
  }
  if (charter_.has_log() && !server_.HasLog()) return Forget("it is gone");
  if (!Passed(next_start_)) return {};
  // So it goes when the log is corrupt, or the others have removed this member.
  if (charter_.has_log() && failures_with_log_ >= kFailuresBeforeRejoining && seat_->OthersHaveQuorum()) {
    return Forget("etcd cannot run with it");
  }
  std::ignore = Restamp(charter_.phase);  // On a full disk, etcd may still have room in its log.
  Bootstrap bootstrap = Bootstrap::Of(options_.members);
  if (charter_.phase == Phase::kFounding) bootstrap.founding_token = HashValues("founders", charter_.lineage).Hex();
  return server_.Start(bootstrap);
}

void Member::NoteFailure() {
  voting_ = false;
  const bool has_room = server_.HasRoom();
  const std::string complaint = (has_room ? "" : "its disk is full; ") + server_.LastComplaint();
  // A full disk says nothing against the log. There may be room again by now.
  if (has_room && !complaint.contains("no space left")) ++failures_with_log_;
  spdlog::warn("etcd has ended: {}", complaint);
  if (++failures_ >= kFailuresBeforeTrouble) SetTrouble("etcd cannot run: " + complaint);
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
  if (evicting_ && seat_->EvictStrangers()) {
    const std::lock_guard lock(mutex_);
    evicting_ = new_seats_.has_value();
  }
  const Result<Revision> applied = seat_->CheckVoting();
  const bool changed = voting_ != applied.has_value();
  if (changed) spdlog::info("etcd's member {}", applied ? "votes" : "is not part of a quorum");
  if (applied) {
    revision_ = *applied;
    failures_ = failures_with_log_ = rejoinings_ = 0;
    promotion_due_.reset();
    restore_at_.reset();
    SetTrouble("");
  }
  const Result<> stamped =
      changed || Passed(next_stamp_) ? Restamp(applied ? Phase::kMember : charter_.phase) : Result<>();
  voting_ = applied.has_value();
  if (applied && Passed(doubted_ ? earliest_audit_ : next_audit_)) return Audit();
  if (applied || !stamped) return stamped;
  const bool may_be_learner = charter_.stamps[options_.self].rejoinings > 0 && !joining_;
  const Result<> asked = may_be_learner ? seat_->AskForPromotion() : Result<>();
  // An etcd that was removed before it had any log knows no peer that could tell it so.
  if (!asked && asked.error().kind == ErrorKind::kNotFound) return Forget("the others have removed this member");
  if (promotion_due_ && Passed(*promotion_due_) && seat_->OthersHaveQuorum()) {
    return Forget("it does not catch up: " + (asked ? applied.error() : asked.error()).message);
  }
  return ConsiderRestoring();
}

Result<> Member::Audit() {
  doubted_ = false;
  next_audit_ = After(kAuditInterval);
  earliest_audit_ = After(kLeastAuditInterval);
  return seat_->IsCorrupt(revision_) ? Forget("its contents differ from those of the other members") : Result<>();
}

Result<> Member::Restamp(Phase phase) {
  next_stamp_ = After(kBeat);
  Charter charter = council().Informed();
  ++charter.stamps[options_.self].beats;
  charter.phase = phase;
  charter.revision = revision_;
  return Adopt(charter);
}

Result<> Member::ConsiderRestoring() {
  const std::optional<Charter> restoring = council().Restoring();
  if (!restoring) restore_at_.reset();
  if (restoring && !restore_at_) restore_at_ = After(kWaitBeforeRestoring * restoring->lineage.restorations);
  if (!restore_at_ || !Passed(*restore_at_)) return {};
  restore_at_.reset();
  server_.Kill();
  TRY(server_.PrepareRestoredLog(HashValues("restored", restoring->lineage).Hex()));
  spdlog::warn("most members of etcd have lost their logs; starting over from ours, which may lack the last writes");
  TRY(Adopt(*restoring));
  return server_.UseRestoredLog();
}

Result<> Member::Adopt(const Charter& charter) {
  const Result<> saved = WriteSyncedFile(options_.folder / kCharterFile, AsText(Encode(Sealed{.charter = charter})));
  if (!saved && !charter_.has_log()) SetTrouble(saved.error().message);
  if (!saved) return saved;
  {
    const std::lock_guard lock(mutex_);
    charter_ = charter;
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
  const auto sender = std::ranges::find(options_.members, from, &MemberAddress::node);
  if (sender == options_.members.end() || !announcement) return;
  Charter charter = announcement->sealed.charter;
  if (charter.stamps.size() != options_.members.size()) return;

  std::optional<Heard>& heard = heard_[sender - options_.members.begin()];
  if (heard) charter.LearnStamps(heard->charter);  // If its disk is old, we may be the only witness.
  heard = {std::move(charter), After(kStaleAfter)};
  if (announcement->asks) {
    transport_.Send(from, Channel::kEtcd, Encode(Announcement{{.charter = CouncilLocked().Informed()}}));
  }
  news_.notify_one();
}

void Member::Announce(bool ask) {
  for (const MemberAddress& member : options_.members) {
    if (member.node == options_.own().node) continue;
    transport_.Send(member.node, Channel::kEtcd, Encode(Announcement{{.charter = charter_}, ask}));
  }
}

Council Member::CouncilLocked() const {
  std::vector<std::optional<Charter>> charters;
  charters.reserve(heard_.size());
  for (const std::optional<Heard>& heard : heard_) {
    charters.push_back(heard && !Passed(heard->stale_at) ? std::optional(heard->charter) : std::nullopt);
  }
  charters[options_.self] = charter_;
  return {options_.self, std::move(charters)};
}

Council Member::council() const {
  const std::lock_guard lock(mutex_);
  return CouncilLocked();
}

}  // namespace tine::etcd
