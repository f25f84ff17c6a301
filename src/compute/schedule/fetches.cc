#include "compute/schedule/fetches.h"

namespace tine::schedule {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kMostGuesses = 16384;
constexpr std::size_t kMostActive = 4096;  // Then no guess begins. Most of so many are waiting for remakes.
constexpr std::size_t kBlobsThatFillLinks = 256;
constexpr Duration kPatienceWithSlowHolder = 250ms;
constexpr Duration kInterest = 5s;
constexpr Duration kReaderInterest = 2s;
constexpr Duration kShortestRest = 10ms;
constexpr Duration kLongestRest = 200ms;
constexpr int kMostTimeouts = 3;
constexpr int kMostWaits = 8;
constexpr Duration kLongestQueueing = 10s;
constexpr std::size_t kMostLenders = 16;
constexpr std::uint8_t kMostRelays = 4;  // So that nodes that relay for each other come to an end.

}  // namespace

void Fetches::Demand(const Ref& ref, std::uint8_t relay, const TaskId& reader) {
  if (link_.options().has_blob(link_.run(), ref.hash)) return link_.Emit(FetchEnded{link_.run(), ref.hash});
  const auto [entry, is_new] = active_.try_emplace({ref.hash, ref.origin});
  Fetch& fetch = entry->second;
  if (!ref.origin.empty() && reader != ref.origin && ref.origin.Contains(reader)) {
    const std::uint32_t child = reader.AncestorAt(ref.origin.depth() + 1).number();
    if (!fetch.reader || child <= *fetch.reader || link_.now() > fetch.reader_until) {
      fetch.reader = child;
      fetch.reader_until = link_.now() + kReaderInterest;
    }
  }
  if (is_new) return Begin(ref, relay);
  fetch.relay = relay;
  fetch.wanted_until = link_.now() + kInterest;
}

void Fetches::Try(const Ref& ref) {
  if (link_.options().has_blob(link_.run(), ref.hash)) return link_.Emit(FetchEnded{link_.run(), ref.hash});
  if (!Fetching(ref.hash)) Begin(ref, std::nullopt);
}

void Fetches::Guess(std::span<const Ref> refs) {
  Queue(refs);
  BeginGuesses();
}

bool Fetches::AreLinksFull() const { return sources_.asked() >= kBlobsThatFillLinks; }

bool Fetches::Fetching(const Hash& hash) const {
  const auto fetch = active_.lower_bound({hash, {}});
  return fetch != active_.end() && fetch->first.first == hash;
}

void Fetches::OnLease(NodeId lender) {
  std::erase(lenders_, lender);
  lenders_.push_front(lender);
  if (lenders_.size() > kMostLenders) lenders_.pop_back();
}

void Fetches::OnHint(const Hint& hint) {
  for (const Location& sibling : hint.siblings) known_.try_emplace(sibling.task, sibling);
  for (auto it = active_.lower_bound({hint.hash, {}}); it != active_.end() && it->first.first == hint.hash; ++it) {
    if (it->second.want.serial != hint.serial) continue;
    Follow(it->second, hint);
    return BeginGuesses();
  }
}

void Fetches::OnLacking(NodeId node, const Hash& hash) {
  for (auto it = active_.lower_bound({hash, {}}); it != active_.end() && it->first.first == hash; ++it) {
    if (it->second.stage == Fetch::Stage::kAsking && it->second.asked.node == node) Ask(it->second);
  }
}

bool Fetches::OnSavedMissing(const Hash& hash, const Error& error) {
  const auto fetch = active_.find({hash, {}});
  if (fetch == active_.end()) return false;
  if (fetch->second.stage == Fetch::Stage::kOwnDisk)
    Ask(fetch->second);
  else if (fetch->second.stage == Fetch::Stage::kSavedElsewhere) {
    EndAll(hash, error);
    return true;
  }
  return false;
}

void Fetches::RetryWaiting(const TaskId& remade) {
  std::vector<Hash> made;
  for (auto& [key, fetch] : active_) {
    if (!remade.Contains(key.second)) continue;
    if (link_.options().has_blob(link_.run(), key.first)) {
      made.push_back(key.first);
      SetSource(fetch, std::nullopt);
    } else if (fetch.stage == Fetch::Stage::kResting && !fetch.want.as_peer) {
      Ask(fetch);
    }
  }
  // By way of the Directory, which may have askers parked for them.
  for (const Hash& hash : made) link_.Tell(link_.self(), Want{.ref = {hash, remade}, .as_peer = true});
}

void Fetches::Tick() {
  sources_.Tick();
  searches_.Tick(link_.now());
  for (auto it = active_.begin(); it != active_.end();) {
    const bool is_wanted = it->second.wanted_until >= link_.now();
    if (!is_wanted) SetSource(it->second, std::nullopt);
    it = is_wanted ? std::next(it) : active_.erase(it);
  }
  for (auto& [key, fetch] : active_) {
    if (fetch.stage == Fetch::Stage::kResting && link_.now() >= fetch.deadline) {
      Ask(fetch);
    } else if (fetch.stage == Fetch::Stage::kAsking) {
      CheckPromptness(fetch);
    }
  }
  BeginGuesses();
}

bool Fetches::HasDemand() const {
  return std::ranges::any_of(active_, [](const auto& entry) { return entry.second.relay.has_value(); });
}

bool Fetches::IsLoading() const {
  return std::ranges::any_of(active_, [](const auto& entry) {
    return entry.second.stage == Fetch::Stage::kOwnDisk || entry.second.stage == Fetch::Stage::kSavedElsewhere;
  });
}

void Fetches::Begin(const Ref& ref, std::optional<std::uint8_t> relay) {
  Fetch& fetch = active_[{ref.hash, ref.origin}];
  fetch.want = {ref};
  fetch.wanted_until = link_.now() + kInterest;
  fetch.relay = relay;
  if (!ref.origin.empty()) return Ask(fetch);
  LoadFromOutside(fetch, /*own_disk_only=*/link_.lead() != link_.self());
}

void Fetches::Queue(std::span<const Ref> guesses) {
  for (const Ref& ref : guesses) {
    if (sources_.queued() >= kMostGuesses || Fetching(ref.hash)) continue;
    PassOverIfSlow(ref.origin);
    const Location nearest = NearestTo(ref.origin);
    if (nearest.task == ref.origin || !searches_.KeepIfSought(ref, link_.now())) sources_.Queue(nearest.node, ref);
  }
}

void Fetches::BeginGuesses() {
  while (active_.size() < kMostActive) {
    const std::optional<Sources::Guess> guess = sources_.TakeGuess();
    if (!guess) return;
    BeginGuess(*guess);
  }
}

void Fetches::BeginGuess(const Sources::Guess& guess) {
  const Ref& ref = guess.ref;
  if (link_.options().has_blob(link_.run(), ref.hash)) return Queue(searches_.OnFetchEnded(ref));
  if (Fetching(ref.hash)) return;
  PassOverIfSlow(ref.origin);
  NearestTo(ref.origin).node == guess.node ? Begin(ref, std::nullopt) : Queue({&ref, 1});
}

void Fetches::PassOverIfSlow(const TaskId& origin) {
  const auto found = known_.find(origin);
  if (found == known_.end() || link_.ticket()->level < kLevelOfFindings) return;
  Known& known = found->second;
  if (known.trouble != Trouble::kNone || known.is_dear || known.location.generation == 0) return;
  const std::optional<Duration> lag = sources_.LagIfSlow(known.location.node);
  if (lag) known = {known.location, Trouble::kSlow, *lag};
}

void Fetches::SetSource(Fetch& fetch, std::optional<NodeId> node) {
  if (node) sources_.OnAsked(*node);
  if (const std::optional<NodeId> old = std::exchange(fetch.source, node)) sources_.OnSettled(*old);
}

Location Fetches::NearestTo(const TaskId& origin) const {
  for (TaskId task = origin; !task.empty(); task = task.Parent()) {
    const auto known = known_.find(task);
    if (known == known_.end() || known->second.trouble != Trouble::kNone) continue;
    if (!link_.peers().IsSuspect(known->second.location.node)) return known->second.location;
  }
  return {.node = link_.lead()};
}

void Fetches::Ask(Fetch& fetch) {
  Want& want = fetch.want;
  want = {.ref = want.ref, .via = want.ref.origin, .guess = !fetch.relay};
  if (link_.now() <= fetch.reader_until) want.reader = fetch.reader;
  fetch.asked = {.node = link_.lead()};
  if (want.via.empty() && (link_.lead() == link_.self() || link_.peers().IsSuspect(link_.lead()))) {
    return LoadFromOutside(fetch, /*own_disk_only=*/false);
  }
  PassOverIfSlow(want.ref.origin);
  fetch.asked = NearestTo(want.ref.origin);
  want.via = fetch.asked.task;
  want.via_ended = fetch.asked.generation > 0;
  if (want.via != want.ref.origin) {
    const auto next = known_.find(want.ref.origin.AncestorAt(want.via.empty() ? 0 : want.via.depth() + 1));
    if (next != known_.end()) want.failed = next->second.location;
    want.denied = want.failed && next->second.trouble == Trouble::kDenied;
    const bool is_slow = want.failed && next->second.trouble == Trouble::kSlow;
    if (is_slow && !link_.peers().IsSuspect(want.failed->node)) want.lag = next->second.lag;
  }
  SendWant(fetch);
}

void Fetches::AskPeer(Fetch& fetch, NodeId peer) {
  fetch.want = {.ref = fetch.want.ref, .as_peer = true};
  fetch.asked = {.node = peer};
  if (link_.peers().IsSuspect(peer)) return OnFailure(fetch, Trouble::kNone);
  SendWant(fetch);
}

void Fetches::SendWant(Fetch& fetch) {
  fetch.want.serial = link_.node().next_serial++;
  fetch.stage = Fetch::Stage::kAsking;
  fetch.sent = link_.now();
  fetch.deadline = link_.now() + link_.peers().patience();
  // A peer may be waiting for the blob itself, which should not hold up what else it has.
  SetSource(fetch, fetch.want.as_peer ? std::nullopt : std::optional(fetch.asked.node));
  link_.Tell(fetch.asked.node, fetch.want);
  if (fetch.want.via.empty() && !fetch.want.as_peer) RelayIfCutOff(fetch, link_.lead());
}

void Fetches::LoadFromOutside(Fetch& fetch, bool own_disk_only) {
  SetSource(fetch, std::nullopt);
  fetch.want.serial = 0;
  fetch.stage = own_disk_only ? Fetch::Stage::kOwnDisk : Fetch::Stage::kSavedElsewhere;
  link_.Emit(LoadSaved{link_.ticket(), fetch.want.ref.hash, own_disk_only});
}

void Fetches::Follow(Fetch& fetch, const Hint& hint) {
  switch (hint.kind) {
    case Hint::Kind::kLocated:
      return OnLocated(fetch, hint.location);
    case Hint::Kind::kTryPeer:
      return AskPeer(fetch, hint.location.node);
    case Hint::Kind::kParked:
      fetch.stage = Fetch::Stage::kResting;
      fetch.deadline = link_.now() + link_.peers().patience();
      return;
    case Hint::Kind::kWait:
      return OnToldToWait(fetch);
    case Hint::Kind::kDenied:
      return OnDenied(fetch);
  }
}

void Fetches::OnLocated(Fetch& fetch, const Location& location) {
  const Ref ref = fetch.want.ref;
  if (location.task.empty() || !location.task.Contains(ref.origin)) return;
  if (location.generation == 0) link_.peers().OnVouchedFor(location.node);
  Known& known = known_[location.task];
  known = {.location = location, .is_dear = known.location == location && (known.is_dear || fetch.want.lag > 0s)};
  if (fetch.relay || sources_.HasRoom(location.node)) {
    Ask(fetch);
  } else {
    sources_.Queue(location.node, ref);
    SetSource(fetch, std::nullopt);
    active_.erase({ref.hash, ref.origin});
  }
  if (location.task == ref.origin) Queue(searches_.OnLocated(ref.origin));
}

void Fetches::OnDenied(Fetch& fetch) {
  const Ref ref = fetch.want.ref;
  if (!fetch.want.guess || ref.origin.empty() || fetch.want.via != ref.origin)
    return OnFailure(fetch, Trouble::kDenied);
  if (fetch.relay) return Ask(fetch);  // It has been demanded since.
  SetSource(fetch, std::nullopt);
  active_.erase({ref.hash, ref.origin});
  searches_.KeepDenied(ref, link_.now());
  link_.Emit(FetchEnded{link_.run(), ref.hash});
}

void Fetches::CheckPromptness(Fetch& fetch) {
  Peers& peers = link_.peers();
  const NodeId node = fetch.asked.node;
  // The lead is asked even when it is a suspect, since there is nobody above it.
  if (peers.IsSuspect(node) && (fetch.want.as_peer || !fetch.want.via.empty())) return OnFailure(fetch, Trouble::kNone);
  const bool is_at_origin = fetch.relay && !fetch.want.as_peer && fetch.want.via == fetch.want.ref.origin;
  if (is_at_origin && link_.now() - fetch.sent > kPatienceWithSlowHolder) {
    PassOverIfSlow(fetch.want.via);
    if (NearestTo(fetch.want.via) != fetch.asked) {
      sources_.OnGivenUp(node, link_.now() - fetch.sent);
      return Ask(fetch);
    }
  }
  // Asking again for what is merely queued would only lengthen the queue.
  if (link_.now() < fetch.deadline + (peers.MayHaveQueued(node, fetch.deadline) ? kLongestQueueing : 0s)) return;
  peers.SuspectIfSilent(node);
  OnFailure(fetch, ++fetch.timeouts % kMostTimeouts == 0 ? Trouble::kStuck : Trouble::kNone);
}

void Fetches::OnFailure(Fetch& fetch, Trouble trouble) {
  if (fetch.want.as_peer) return Ask(fetch);
  if (fetch.want.ref.origin.empty()) return LoadFromOutside(fetch, /*own_disk_only=*/false);
  if (fetch.want.via.empty()) return Rest(fetch);
  if (const auto known = known_.find(fetch.want.via); known != known_.end()) {
    if (known->second.location == fetch.asked) known->second.trouble = std::max(known->second.trouble, trouble);
  }
  Ask(fetch);
}

void Fetches::OnToldToWait(Fetch& fetch) {
  if (fetch.want.failed && fetch.want.failed->generation == 0) RelayIfCutOff(fetch, fetch.want.failed->node);
  // Whatever was wrong is being put right, so start afresh next time.
  if (fetch.want.failed) known_.erase(fetch.want.failed->task);
  // The wait may be for a spare attempt that nothing hurries. Only the path from the lead is sure to lead to one that
  // the run depends on.
  if (++fetch.waits % kMostWaits == 0) {
    for (TaskId task = fetch.want.via; !task.empty(); task = task.Parent()) known_.erase(task);
  }
  Rest(fetch);
}

// `node` runs a task that the fetch must ask. If it is dead, the task's owner soon says that it runs elsewhere.
void Fetches::RelayIfCutOff(const Fetch& fetch, NodeId node) {
  const Peers& peers = link_.peers();
  if (!peers.IsSuspect(node) || fetch.relay.value_or(kMostRelays) >= kMostRelays) return;
  Cut& cut = cuts_.try_emplace(node, link_.now(), link_.now()).first->second;
  if (link_.now() - std::exchange(cut.last_met, link_.now()) > kInterest + peers.patience()) cut.since = link_.now();
  if (link_.now() - cut.since < peers.patience()) return;
  const auto ask = [&](NodeId whom) {
    const auto relay = static_cast<std::uint8_t>(*fetch.relay + 1);
    link_.Tell(whom,
               Want{.ref = fetch.want.ref, .serial = link_.node().next_serial++, .as_peer = true, .relay = relay});
  };
  // It may be in reach, and only distrusted: by all who could relay, but not by the task's owner.
  ask(node);
  for (std::size_t left = lenders_.size(); left > 0; --left) {
    std::ranges::rotate(lenders_, lenders_.begin() + 1);
    if (!peers.IsSuspect(lenders_.back())) return ask(lenders_.back());
  }
}

void Fetches::Rest(Fetch& fetch) {
  SetSource(fetch, std::nullopt);
  fetch.stage = Fetch::Stage::kResting;
  fetch.rest = std::clamp(2 * fetch.rest, kShortestRest, kLongestRest);
  fetch.deadline = link_.now() + fetch.rest;
}

void Fetches::EndAll(const Hash& hash, std::optional<Error> error) {
  std::vector<Ref> released;
  auto it = active_.lower_bound({hash, {}});
  for (; it != active_.end() && it->first.first == hash; it = active_.erase(it)) {
    // After a timeout there is no telling which of the Wants has been answered.
    Fetch& fetch = it->second;
    if (fetch.source && *fetch.source != link_.self()) sources_.OnDelivered(*fetch.source, link_.now() - fetch.sent);
    SetSource(fetch, std::nullopt);
    std::ranges::move(searches_.OnFetchEnded(fetch.want.ref), std::back_inserter(released));
    if (fetch.stage == Fetch::Stage::kAsking && fetch.timeouts == 0) {
      link_.peers().OnAnswered(fetch.asked.node, fetch.deadline);
    }
  }
  link_.Emit(FetchEnded{link_.run(), hash, std::move(error)});
  Guess(released);
}

}  // namespace tine::schedule
