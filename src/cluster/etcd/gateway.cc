#include "cluster/etcd/gateway.h"

#include <algorithm>
#include <random>

#include "base/threads.h"
#include "cluster/etcd/gateway_json.h"
#include "cluster/etcd/pause.h"
#include "cluster/etcd/queued_request.h"

namespace tine::etcd {
namespace {

using std::chrono::milliseconds;

constexpr milliseconds kFirstPause{10};  // After each round of the members. It doubles.
constexpr milliseconds kLongestPause{160};
constexpr int kFirstPatiencesPerLease = 12;
constexpr milliseconds kSlowestPace = 8 * Gateway::kPatience;
constexpr milliseconds kJitterPerClient{2};
constexpr int kMostJitters = 4;
constexpr std::size_t kClientsPerStep = 100;
constexpr milliseconds kMemory{10'000};  // Of a slow call.

constexpr milliseconds kSparesInterval{200};

// Far less than it takes to acknowledge a run, stop etcd, restore it and start it.
constexpr milliseconds kQuickestRestoration{50};

// A stream's messages have their headers further in.
std::uint64_t TermOf(const Json& response) {
  return NumberField(Field(response.contains("result") ? Field(response, "result") : response, "header"), "raft_term");
}

// When its process began, to a hundredth of a second.
std::string ProcessOf(GatewayConnection& member) {
  const std::string metrics = member.Get("/metrics", Gateway::kPatience).value_or("");
  const std::size_t place = metrics.find("\nprocess_start_time_seconds ");
  return place == metrics.npos ? "" : metrics.substr(place, metrics.find('\n', place + 1) - place);
}

std::vector<MemberAddress> Shuffled(std::vector<MemberAddress> members, std::size_t first) {
  std::swap(members.front(), members[first % members.size()]);
  std::shuffle(members.begin() + 1, members.end(), std::random_device());
  return members;
}

}  // namespace

Gateway::Gateway(std::vector<MemberAddress> members, std::size_t first, Access access, GatewayOptions options)
    : access_(std::move(access)), options_(std::move(options)), members_(Shuffled(std::move(members), first)) {
  if (is_sites() && members_.size() > 1)
    spares_keeper_ = StartThread([this](const std::stop_token& stop) { KeepSpares(stop); });
}

void Gateway::KeepSpares(const std::stop_token& stop) {
  do {
    for (const MemberAddress& member : std::get<SiteEtcd>(access_).Members()) {
      if (const std::lock_guard lock(spares_mutex_);
          spares_.contains(member.node) && spares_.at(member.node).connection->Reusable()) {
        continue;
      }
      auto spare = GatewayConnection::Open(member, access_, Stretch(kPatience), stop);
      if (!spare) continue;
      std::string process = ProcessOf(**spare);
      if (!(*spare)->Reusable()) continue;
      const Result<Json> status = (*spare)->Call("maintenance/status", Json::object(), Stretch(kPatience), stop);
      if (!status) continue;
      const std::lock_guard lock(spares_mutex_);
      spares_[member.node] = {*std::move(spare), std::move(process), TermOf(*status)};
    }
  } while (PauseUntil(After(kSparesInterval + Jitter()), stop) && !cancelled());
}

void Gateway::AskSparesIfInDoubt(Deadline opened, const std::stop_token& stop) {
  const auto doubts = [&] {
    const std::lock_guard lock(mutex_);
    return continuity_.Doubts(opened, std::chrono::steady_clock::now());
  };
  if (!is_sites() || !doubts()) return;
  const std::lock_guard spares_lock(spares_mutex_);
  for (const auto& [member, spare] : spares_) {
    GatewayConnection& connection = *spare.connection;
    if (!connection.Reusable() || !doubts()) continue;
    if (const std::lock_guard lock(mutex_); !continuity_.Knows(connection.opened())) continue;
    const Deadline began = std::chrono::steady_clock::now();
    const Result<std::uint64_t> term = ReadThrough(connection, stop);
    if (!term) continue;
    const std::lock_guard lock(mutex_);
    NoteAnswerLocked(connection.opened(), began, *term);
  }
}

void Gateway::SeekSurvivorIfNew(std::uint64_t term, NodeId answerer, const std::stop_token& stop) {
  // 0 if there is nothing to seek.
  const auto term_before = [&] {
    const std::lock_guard lock(mutex_);
    return term > std::max(continuity_.term(), survived_term_) ? continuity_.term() : 0;
  };
  if (!is_sites() || reach_ != Reach::kDirect || term_before() == 0) return;
  const std::lock_guard spares_lock(spares_mutex_);
  if (const std::uint64_t before = term_before(); before != 0) FindSurvivor(before, term, answerer, stop);
}

bool Gateway::FindSurvivor(std::uint64_t term_before, std::uint64_t term, NodeId answerer,
                           const std::stop_token& stop) {
  const Mark before = mark();
  if (before.revision != 0) term_before = std::min(term_before, before.term);  // A later one may have come twice.
  std::vector<NodeId> members = this->members();
  std::ranges::partition(members, [&](NodeId member) { return member == answerer; });  // Another may be hung.
  for (const NodeId member : members) {
    const auto found = spares_.find(member);
    if (found == spares_.end() || !found->second.connection->Reusable()) continue;
    const Spare& spare = found->second;
    if (spare.process.empty() || spare.term > term_before) continue;
    const auto if_marked = [&](Operation operation) {
      const Json request = ToJsonOrLater({{{options_.mark_key, before.revision}}, {std::move(operation)}});
      return spare.connection->Call("kv/txn", request, Stretch(kPatience / 2), stop);
    };
    Result<Json> answer = if_marked(Put{options_.mark_key, ""});
    const bool is_refused = answer && ToRefusal(*answer);
    if (is_refused) answer = if_marked(Get{options_.mark_key});
    if (!answer || !ToOutcome(*answer).succeeded || TermOf(*answer) < term) continue;
    if (ProcessOf(*spare.connection) != spare.process) {
      spares_.erase(found);
      continue;
    }
    const std::lock_guard lock(mutex_);
    survived_term_ = std::max(survived_term_, term);
    if (!is_refused && mark_ == before) mark_ = {TermOf(*answer), RevisionOf(*answer)};
    return true;
  }
  return false;
}

// Returns the term. Only a member that is part of a quorum answers.
Result<std::uint64_t> Gateway::ReadThrough(GatewayConnection& spare, const std::stop_token& stop) {
  const Json read = ToJson({.then = {Get{std::get<SiteEtcd>(access_).prefix + "any"}}});
  const Json answer = TRY(spare.Call("kv/txn", read, Stretch(kPatience / 2), stop));
  if (const std::optional<Refusal> refusal = ToRefusal(answer)) return std::unexpected(refusal->error);
  return TermOf(answer);
}

void Gateway::NoteAnswerLocked(Deadline opened, Deadline began, std::uint64_t term) {
  const Deadline now = std::chrono::steady_clock::now();
  const bool is_survived = reach_ == Reach::kDirect && term <= std::max(continuity_.term(), survived_term_);
  continuity_.OnTerm(term, members_.size() > 1 && (!is_sites() || is_survived), now);
  continuity_.OnAnswer(opened, began, now);
}

void Gateway::SetMembers(std::vector<MemberAddress> members, std::size_t first) {
  const std::lock_guard lock(mutex_);
  if (std::ranges::is_permutation(members, members_)) return;
  const MemberAddress was_first = members_.front();
  std::erase_if(members_, [&](const MemberAddress& old) { return std::ranges::count(members, old) == 0; });
  std::erase_if(pools_,
                [&](const auto& pool) { return std::ranges::count(members_, pool.first, &MemberAddress::node) == 0; });
  const MemberAddress own = members[first % members.size()];
  for (MemberAddress& member : Shuffled(std::move(members), first)) {
    if (std::ranges::count(members_, member) > 0) continue;
    const auto place = member == own ? members_.begin() : members_.end();
    members_.insert(place, std::move(member));
  }
  if (members_.front() != was_first) std::exchange(abandon_first_, {}).request_stop();
}

milliseconds Gateway::Jitter() const {
  return milliseconds(std::random_device()() % (kJitterPerClient.count() * options_.clients));
}

// A site's etcd says nothing on a quiet stream, so nothing else would show that its member is gone.
std::chrono::seconds Gateway::LeastStay() const {
  constexpr std::chrono::seconds kStep{4};
  return is_sites() ? std::chrono::seconds() : static_cast<int>(options_.clients / kClientsPerStep) * kStep;
}

milliseconds Gateway::RestBetweenEvents() const {
  constexpr milliseconds kStep{40};
  return is_sites() ? milliseconds() : static_cast<int>(options_.clients / kClientsPerStep) * kStep;
}

std::vector<NodeId> Gateway::members() {
  const std::lock_guard lock(mutex_);
  std::vector<NodeId> nodes;
  nodes.reserve(members_.size());
  for (const MemberAddress& member : members_) nodes.push_back(member.node);
  return nodes;
}

Result<Json> Gateway::Call(std::string_view method, const Json& request, Repeat repeat, const std::stop_token& stop,
                           milliseconds patience) {
  return TRY(Ask(method, request, repeat, stop, {}, kPersistence, patience)).response;
}

Result<Gateway::Answer> Gateway::Ask(std::string_view method, const Json& request, Repeat repeat,
                                     const std::stop_token& stop, std::span<const NodeId> except,
                                     milliseconds persistence, milliseconds patience) {
  if (QueuedRequest::TimeWaited() >= kPersistence) {
    const std::lock_guard lock(mutex_);
    if (!Passed(outage_stands_until_)) return std::unexpected(outage_);
  }
  const EitherStop stopped(stop, cancel_.get_token());
  const std::size_t members = this->members().size();
  const Deadline first_try = std::chrono::steady_clock::now();
  milliseconds pause = kFirstPause;
  for (std::size_t attempts = 1; !stopped.token().stop_requested(); ++attempts) {
    const auto allowance = [&] {
      const milliseconds most = Stretch(patience);
      if (repeat != Repeat::kAlways || members == 1) return most;
      // It doubles after two members, since the first two may be a paused one and one that waits for an election.
      const std::lock_guard lock(mutex_);
      return std::min(FirstPatienceLocked() * (1 << std::min<std::size_t>((attempts - 1) / 2, 3)), most);
    };
    Result<Line> line = Connect(stopped.token(), allowance(), except);
    const milliseconds allowed = allowance();  // It may just have seen how slow etcd is.
    const Deadline began = std::chrono::steady_clock::now();
    Refusal refusal{line ? Error() : line.error(), /*harmless=*/true};
    if (line) {
      Result<Json> response = line->connection->Call(method, request, allowed, stopped.token());
      const std::optional<Refusal> refused = response ? ToRefusal(*response) : Refusal{response.error()};
      if (!refused || refused->error.kind != ErrorKind::kUnavailable) {
        const NodeId member = line->member;
        SeekSurvivorIfNew(TermOf(*response), member, stopped.token());
        AskSparesIfInDoubt(line->connection->opened(), stopped.token());
        Keep(*std::move(line), began, TermOf(*response));
        if (refused) return std::unexpected(refused->error);
        return Answer{member, *std::move(response)};
      }
      if (stopped.token().stop_requested()) break;
      response ? PassOver(*std::move(line)) : NoteFailure(*std::move(line), began, allowed);
      refusal = *refused;
    }
    const Deadline give_up = first_try + Stretch(persistence);
    if (Passed(give_up) || repeat == Repeat::kNever || (repeat == Repeat::kIfNoEffect && !refusal.harmless)) {
      const std::unexpected<Error> failure =
          Fail(ErrorKind::kUnavailable, "etcd is unavailable ({}); `tine cluster status` shows which nodes are down",
               refusal.error.message);
      if (Passed(give_up) && except.empty()) NoteOutage(failure.error());
      return failure;
    }
    if (attempts % members == 0) {
      PauseUntil(After(options_.timeout_scale(pause)), stopped.token());
      pause = std::min(2 * pause, kLongestPause);
    }
  }
  return Fail(ErrorKind::kCancelled, "the node is stopping");
}

Result<Gateway::Line> Gateway::Open(const std::stop_token& stop, milliseconds patience,
                                    std::span<const NodeId> except) {
  return Connect(stop, Stretch(patience), except);
}

Result<Gateway::Line> Gateway::Connect(const std::stop_token& stop, milliseconds patience,
                                       std::span<const NodeId> except) {
  std::unique_lock lock(mutex_);
  const Deadline not_before = next_try_;
  lock.unlock();
  if (!PauseUntil(not_before, stop)) return Fail(ErrorKind::kCancelled, "the node is stopping");
  lock.lock();
  const auto found = std::ranges::find_if(
      members_, [&](const MemberAddress& one) { return std::ranges::count(except, one.node) == 0; });
  if (found == members_.end()) return Fail(ErrorKind::kUnavailable, "it has no other member");
  const MemberAddress member = *found;
  const Deadline began = std::chrono::steady_clock::now();
  ConnectionPool& pool = pools_[member.node];
  if (pool.DropClosed()) continuity_.OnClosed(began);
  Line line{member.node, pool.Take(FirstPatienceLocked()), abandon_first_.get_token()};
  const bool may_dial = pool.MayDial();
  lock.unlock();
  if (line.connection && !line.connection->is_late()) return line;
  if (!line.connection && !may_dial) {
    PauseUntil(After(std::min(patience, options_.timeout_scale(kLongestPause))), stop);
    PassOver(std::move(line));
    return Fail(ErrorKind::kUnavailable, "no answer in time");
  }

  const bool was_late = line.connection != nullptr;
  const Result<bool> was_served = [&]() -> Result<bool> {
    if (!was_late) line.connection = TRY(GatewayConnection::Dial(member, access_));
    return line.connection->CatchUp(patience, stop);
  }();
  if (!was_served && !stop.stop_requested()) NoteFailure(std::move(line), began, patience);
  TRY(was_served);
  if (was_late) NoteCaughtUp(line, *was_served);
  return line;
}

Result<std::unique_ptr<GatewayConnection>> Gateway::DialFirst() {
  std::unique_lock lock(mutex_);
  const MemberAddress member = members_.front();
  if (!pools_[member.node].MayDial()) return Fail(ErrorKind::kUnavailable, "a handshake with it is late");
  lock.unlock();
  return GatewayConnection::Dial(member, access_);
}

void Gateway::GiveBack(Line line) {
  const std::lock_guard lock(mutex_);
  GiveBackLocked(std::move(line));
}

void Gateway::GiveBackLocked(Line line) {
  if (!line.connection || std::ranges::count(members_, line.member, &MemberAddress::node) == 0) return;
  pools_[line.member].Put(std::move(line.connection));
}

void Gateway::Abandon(NodeId member) {
  const std::lock_guard lock(mutex_);
  // These may be the only sign that it has restarted.
  if (pools_[member].DropClosed()) continuity_.OnClosed(std::chrono::steady_clock::now());
  pools_.erase(member);
  if (PutLastLocked(member)) std::exchange(abandon_first_, {}).request_stop();
}

void Gateway::PassOver(Line line) {
  const std::lock_guard lock(mutex_);
  if (pools_[line.member].DropClosed()) continuity_.OnClosed(std::chrono::steady_clock::now());
  has_passed_over_first_ |= PutLastLocked(line.member);
  GiveBackLocked(std::move(line));
}

bool Gateway::PutLastLocked(NodeId member) {
  const auto found = std::ranges::find(members_, member, &MemberAddress::node);
  const bool was_first = found == members_.begin();
  if (found == members_.end() || (!was_first && found + 1 == members_.end())) return false;
  std::rotate(found, found + 1, members_.end());
  const Deadline now = std::chrono::steady_clock::now();
  for (const auto& [node, until] : silent_) {
    const auto silent = std::ranges::find(members_, node, &MemberAddress::node);
    if (silent != members_.end() && now < until) std::rotate(silent, silent + 1, members_.end());
  }
  next_try_ = After(Jitter() * failures_);
  failures_ = std::min(failures_ + 1, kMostJitters);
  return was_first;
}

void Gateway::TryLast(const std::set<NodeId>& nodes) {
  const std::lock_guard lock(mutex_);
  const NodeId first = members_.front().node;
  for (const NodeId node : nodes) {
    const auto found = std::ranges::find(members_, node, &MemberAddress::node);
    if (found != members_.end()) std::rotate(found, found + 1, members_.end());
  }
  if (members_.front().node != first) std::exchange(abandon_first_, {}).request_stop();
}

milliseconds Gateway::Stretch(milliseconds timeout) {
  const std::lock_guard lock(mutex_);
  return std::max(options_.timeout_scale(timeout), std::chrono::ceil<milliseconds>(2 * pace_));
}

milliseconds Gateway::FirstPatienceLocked() const {
  return std::max(options_.timeout_scale(milliseconds(options_.lease) / kFirstPatiencesPerLease),
                  std::chrono::ceil<milliseconds>(std::max(3 * slowest_, 2 * pace_)));
}

void Gateway::NoteFailure(Line line, Deadline began, milliseconds allowed) {
  if (line.connection && line.connection->is_late()) return PassOver(std::move(line));
  if (Passed(began + allowed)) {
    constexpr std::size_t kMostSilent = 2;  // Or those that are left might make no quorum.
    const std::lock_guard lock(mutex_);
    std::erase_if(silent_, [&](const auto& silent) { return silent.first == line.member; });
    if (silent_.size() == kMostSilent) silent_.erase(silent_.begin());
    silent_.emplace_back(line.member, std::chrono::steady_clock::now() + LeastStay());
  } else {
    NoteClosed();
  }
  Abandon(line.member);
}

// The answer may have lain unread, or etcd may only have been paused. So one answer can do no more than double the
// pace.
void Gateway::NoteCaughtUp(const Line& line, bool was_served) {
  const Deadline asked = line.connection->asked();
  const std::lock_guard lock(mutex_);
  pools_[line.member].OnCaughtUp();
  if (!was_served) return;  // An etcd that has no quorum is slow to say so.
  turnstile_.NoteAnswer(std::chrono::steady_clock::now() - asked);
  if (answered_ > asked) return;
  const Deadline::duration most = std::clamp<Deadline::duration>(2 * pace_, kPatience, kSlowestPace);
  pace_ = std::max(pace_, std::min(std::chrono::steady_clock::now() - asked, most));
}

void Gateway::NoteOutage(Error error) {
  const std::lock_guard lock(mutex_);
  outage_ = std::move(error);
  outage_stands_until_ = After(kPersistence);
}

void Gateway::NoteClosed() {
  const std::lock_guard lock(mutex_);
  continuity_.OnClosed(std::chrono::steady_clock::now());
}

std::uint64_t Gateway::CountBreaks() {
  const std::lock_guard lock(mutex_);
  const std::uint64_t breaks = continuity_.CountBreaks();
  if (std::exchange(breaks_, breaks) == breaks || !is_sites()) return breaks;
  survived_term_ = 0;
  // A watch that a proxy has kept open may be following revisions that are gone.
  std::exchange(abandon_first_, {}).request_stop();
  if (reach_ == Reach::kIndirect) reach_ = Reach::kUnknown;  // A member that had never run had no URL yet.
  return breaks;
}

// An endpoint that no member calls its own may be a proxy.
Result<> Gateway::FindReach() {
  const Result<Json> list = Call("cluster/member/list", Json::object(), Repeat::kAlways);
  if (!list && list.error().kind == ErrorKind::kUnavailable) return std::unexpected(list.error());
  std::vector<std::string> others = std::get<SiteEtcd>(access_).Urls();
  for (const Json answer = list.value_or(Json()); const Json& member : Field(answer, "members")) {
    for (const Json& url : Field(member, "clientURLs")) {
      if (url.is_string()) std::erase(others, url.get<std::string>());
    }
  }
  reach_ = others.empty() ? Reach::kDirect : Reach::kIndirect;
  return {};
}

Gateway::Mark Gateway::mark() {
  const std::lock_guard lock(mutex_);
  return mark_;
}

Result<> Gateway::CheckMark() {
  while (true) {
    const Mark before = mark();
    const auto [member, read] = TRY(Ask("kv/txn", ToJson({.then = {Get{options_.mark_key}}}), Repeat::kAlways, {}));
    const std::vector<Entry> found = ToOutcome(read).entries;
    const bool is_there = before.revision != 0 && !found.empty() && found.front().modified >= before.revision;
    if (is_there && TermOf(read) == before.term) return {};
    const std::lock_guard marking(marking_mutex_);
    if (is_there && reach_ == Reach::kDirect) {
      const std::lock_guard spares_lock(spares_mutex_);
      if (mark() != before) continue;
      if (FindSurvivor(before.term, TermOf(read), member, cancel_.get_token())) return {};
    }
    {
      const std::lock_guard lock(mutex_);
      if (mark_ != before) continue;
      if (std::exchange(mark_, {}).revision != 0) continuity_.OnBreak();
    }
    const Json written = TRY(Call("kv/txn", ToJson({.then = {Put{options_.mark_key, ""}}}), Repeat::kAlways));
    const std::lock_guard lock(mutex_);
    mark_ = {TermOf(written), RevisionOf(written)};
    return {};
  }
}

Result<> Gateway::CheckProgress() {
  const Deadline began = std::chrono::steady_clock::now();
  if (const std::lock_guard lock(mutex_); began < next_progress_check_ && mark_.term >= continuity_.term()) return {};
  if (reach_ == Reach::kUnknown) TRY(FindReach());
  TRY(CheckMark());
  const Result<Json> status = Call("maintenance/status", Json::object(), Repeat::kAlways);
  // A site may not let its users ask that.
  if (!status && status.error().kind != ErrorKind::kUnavailable) return {};
  const auto number = [&](const char* name) { return static_cast<std::int64_t>(NumberField(*status, name)); };
  const std::uint64_t member = NumberField(Field(TRY(status), "header"), "member_id");
  const std::lock_guard lock(mutex_);
  continuity_.OnProgress({member, RevisionOf(*status), number("raftAppliedIndex"), number("raftIndex")}, began,
                         std::chrono::steady_clock::now());
  next_progress_check_ = std::max(next_progress_check_, began + kQuickestRestoration);
  return {};
}

void Gateway::Keep(Line line, Deadline began, std::uint64_t term) {
  const std::lock_guard lock(mutex_);
  const Deadline now = std::chrono::steady_clock::now();
  const Deadline::duration took = now - began;
  NoteAnswerLocked(line.connection->opened(), began, term);
  failures_ = 0;
  outage_stands_until_ = {};
  if (took > slowest_ || Passed(slowest_until_)) slowest_ = took, slowest_until_ = After(kMemory);
  answered_ = now;
  turnstile_.NoteAnswer(took);
  pools_[line.member].OnCaughtUp();
  pace_ = std::min<Deadline::duration>(took, kSlowestPace);
  if (std::exchange(has_passed_over_first_, false)) std::exchange(abandon_first_, {}).request_stop();
  GiveBackLocked(std::move(line));
}

}  // namespace tine::etcd
