#include "compute/schedule/directory.h"

namespace tine::schedule {
namespace {

using Kind = Hint::Kind;

// A holder denies having a blob after it restarts, which is rare; or every time, if the task does not make that blob.
constexpr std::size_t kMostDenials = 20;
// Over 10 s of asking, and twice as long as a fetch outlives its task.
constexpr int kAsksThatShowNeed = 60;
constexpr std::size_t kNodesPerRelieved = 8;
constexpr Duration kShortestRelief = std::chrono::seconds(1);
constexpr std::uint32_t kSiblingsAtOnce = 1024;
constexpr std::uint32_t kAskedBeforeTellingAll = 4;

// A parent's node often has copies of what its children made. If it answered guesses with those, readers would never
// learn of the holders, and would all draw on its one link.
bool IsBetterAskedOfHolder(const Link& link, const Lineage& lineage, const Want& want) {
  const TaskId& origin = want.ref.origin;
  if (!want.guess || want.as_peer || want.failed || origin.empty() || origin.is_root()) return false;
  const std::optional<Lineage::Done> done = origin.Parent() == want.via ? lineage.FindDone(origin) : std::nullopt;
  if (!done || done->record->is_restored) return false;
  const NodeId holder = done->record->holder;
  return std::ranges::binary_search(link.peers().live(), holder) && !link.peers().IsSuspect(holder);
}

}  // namespace

void Directory::OnWant(NodeId from, const Want& want) {
  const Ref& ref = want.ref;
  // The slow holder may be this very node.
  const bool is_about_self = want.lag > Duration() && want.failed && want.failed->node == link_.self();
  if (!is_about_self && link_.options().has_blob(link_.run(), ref.hash)) {
    if (from != link_.self() && IsBetterAskedOfHolder(link_, tasks_.lineage(), want)) {
      return link_.Tell(from, AnswerForChild(from, want));
    }
    return from == link_.self() ? OnStored(ref.hash) : spread_.Give(from, want);
  }
  if (want.as_peer || ref.origin.empty()) {
    if (want.relay > 0 || (!want.as_peer && link_.lead() == link_.self())) fetches_.Demand(ref, want.relay);
    if (fetches_.Fetching(ref.hash)) return spread_.Park(from, want);
    return link_.Tell(from, HintFor(want, Kind::kDenied));
  }
  link_.Tell(from, want.via == ref.origin ? AnswerForOwn(from, want) : AnswerForChild(from, want));
}

void Directory::OnStored(const Hash& hash) {
  link_.NoteMovement();
  fetches_.OnStored(hash);
  spread_.OnFetchEnded(hash, /*stored=*/true);
}

void Directory::OnSavedMissing(const Hash& hash, const Error& error) {
  if (fetches_.OnSavedMissing(hash, error)) spread_.OnFetchEnded(hash, /*stored=*/false);
}

void Directory::OnOwnBlobLost(const TaskId& task) {
  const std::uint32_t faults = link_.options().spill_faults(link_.run());
  const bool is_damaged = faults > std::exchange(spill_faults_[task], faults);
  if (task.is_root() && !is_damaged) retiring_ = Retiring::kNeverAgain;
}

bool Directory::BeginRetiring() {
  const Claim* root = tasks_.FindClaim(TaskId::Root());
  if (root == nullptr || root->remake || retiring_ == Retiring::kNeverAgain) return false;
  retiring_ = Retiring::kBegun;
  return true;
}

bool Directory::IsNeeded(NodeId from, const Hash& hash, const Claim& root) {
  if (std::exchange(forked_when_asked_, root.forked) != root.forked) asks_for_retired_.clear();
  return ++asks_for_retired_[{from, hash}] > kAsksThatShowNeed;
}

Hint Directory::AnswerForOwn(NodeId from, const Want& want) {
  const Claim* claim = tasks_.FindClaim(want.via);
  if (claim == nullptr || want.via_ended) return HintFor(want, Kind::kDenied);
  if (want.guess) return HintFor(want, claim->remake && claim->forked == 0 ? Kind::kWait : Kind::kDenied);
  // A reader that an earlier attempt forked may be ahead of this one.
  if (want.reader && !tasks_.HasForked(want.via.Child(*want.reader))) return HintFor(want, Kind::kWait);
  const std::uint32_t faults = link_.options().spill_faults(link_.run());
  const bool may_be_damaged = claim->forked > 0 && faults > spill_faults_[want.via];
  if (want.via.is_root() && retiring_ == Retiring::kBegun && !may_be_damaged) {
    if (IsNeeded(from, want.ref.hash, *claim)) {
      retiring_ = Retiring::kNeverAgain;
      tasks_.FailAttempt(want.via, {ErrorKind::kUnavailable, "a blob of one of its old snapshots is needed again"});
    }
    return HintFor(want, Kind::kWait);
  }
  // Only a first attempt can have told anybody of its blobs, so this one made the blob, and the cache has lost it.
  const bool first = !claim->assignment.again && !link_.ticket()->resumed;
  // A later one may have yet to make it, unless it has forked the reader. But after a fault of the spill file it may
  // have lost it, so it starts again, once.
  if (may_be_damaged || (claim->forked > 0 && (first || want.reader))) {
    spill_faults_[want.via] = faults;
    tasks_.FailAttempt(want.via, OwnBlobLost());
  }
  return HintFor(want, Kind::kWait);
}

// If `via` is running here, news of its children is on its way. If it ran here to its end, then a child with no
// result was never joined: whoever wants that child's blobs is about to be stopped, and no remake would help.
bool Directory::Oversees(const Want& want) const {
  if (want.via.empty() || (!want.via_ended && tasks_.FindClaim(want.via) != nullptr)) return true;
  const std::optional<Lineage::Done> done = tasks_.lineage().FindDone(want.via);
  return done && done->record->holder == link_.self() && !done->record->is_restored;
}

// A node that reads what many children made would otherwise ask here for each, and so would every other such node.
std::vector<Location> Directory::SiblingsWorthTelling(NodeId to, const TaskId& child) {
  const std::uint32_t first = child.number() / kSiblingsAtOnce * kSiblingsAtOnce;
  const TaskId parent = child.Parent();
  if (parent.empty() || ++asked_[{to, parent.Child(first)}] != kAskedBeforeTellingAll) return {};
  std::vector<Location> siblings;
  for (std::uint32_t i = 0; i < kSiblingsAtOnce; ++i) {
    const TaskId sibling = parent.Child(first + i);
    if (const std::optional<Lineage::Done> done = tasks_.lineage().FindDone(sibling)) {
      siblings.push_back({sibling, done->record->holder, done->record->generation});
    }
  }
  return siblings;
}

// Remakes take time and memory, and so make more nodes slow. So only a few holders at a time are relieved.
bool Directory::MayStandIn(const Want& want, const Lineage::Done& done) {
  const bool is_origin = done.family->ChildId(done.assignment.index) == want.ref.origin;
  if (!is_origin || done.record->remake_time > want.lag || link_.ticket()->job.tests) return false;
  std::erase_if(relieved_until_, [&](const auto& entry) { return entry.second < link_.now(); });
  const bool has_room = relieved_until_.size() <= link_.peers().live().size() / kNodesPerRelieved;
  if (!has_room && !relieved_until_.contains(done.record->holder)) return false;
  relieved_until_[done.record->holder] = link_.now() + kShortestRelief;
  return true;
}

Hint Directory::AnswerForChild(NodeId from, const Want& want) {
  const TaskId child = want.ref.origin.AncestorAt(want.via.empty() ? 0 : want.via.depth() + 1);
  // A node that leads again runs the root again, whatever it remembers of its last time.
  const bool is_led_again = child.is_root() && tasks_.forks().IsOpen(child);
  const std::optional<Lineage::Done> done = is_led_again ? std::nullopt : tasks_.lineage().FindDone(child);
  const Forks::Loan* loan = tasks_.forks().FindLoan(child);
  if (loan != nullptr && (loan->remake || !done)) {
    const bool failed = want.failed && want.failed->node == loan->node;
    return failed ? HintFor(want, Kind::kWait) : HintFor(want, Kind::kLocated, {child, loan->node});
  }
  if (done) {
    const Location location{child, done->record->holder, done->record->generation};
    if (want.failed != location || (want.lag > Duration() && !MayStandIn(want, *done))) {
      Hint hint = HintFor(want, Kind::kLocated, location);
      hint.siblings = SiblingsWorthTelling(from, child);
      return hint;
    }
  }
  if (link_.options().may_be_packed(link_.run(), want.ref)) {
    link_.Emit(LoadPacked{link_.run(), want.ref});
    return HintFor(want, Kind::kWait);
  }
  if (!done || !(done->family->spec || child.is_root())) {
    return HintFor(want, Oversees(want) ? Kind::kWait : Kind::kDenied);
  }
  // A cancelled test's second try makes only its files. Whoever wants more is of its first, and is about to be stopped.
  const bool is_cancelled = link_.ticket()->job.tests && child.depth() == 1 && !done->assignment.grants.empty();
  if (is_cancelled && (want.reader || want.ref.origin != child)) return HintFor(want, Kind::kWait);
  // Only a remake that has ended, and still not brought the blob, counts against the task.
  const auto count_denial = [&] {
    std::set<std::uint32_t>& generations = denials_[{child, want.ref.hash}];
    generations.insert(done->record->generation);
    return generations.size();
  };
  if (want.denied && !is_cancelled && count_denial() > kMostDenials) {
    link_.Abort(fmt::format("running task {} again does not bring back its data", child.ToString()));
  } else if (!tasks_.forks().IsPausing(child)) {
    // A lead that is saving the answer wants many at once. After one try elsewhere, it runs where it is sure to be of
    // use.
    const bool is_for_answer = from == link_.self() && child.depth() == 1 && !tasks_.forks().IsOpen(TaskId::Root());
    is_for_answer&& remade_elsewhere_.insert(child).second ? tasks_.RemakeAnywhere(*done) : tasks_.Remake(*done, from);
    const Forks::Loan* stand_in = want.lag > Duration() ? tasks_.forks().FindLoan(child) : nullptr;
    if (stand_in != nullptr) return HintFor(want, Kind::kLocated, {child, stand_in->node});
  }
  return HintFor(want, Kind::kWait);
}

}  // namespace tine::schedule
