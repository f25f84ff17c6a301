#include "compute/schedule/fetches.h"

namespace tine::schedule {
namespace {

using namespace std::chrono_literals;

constexpr double kLeastWindow = 16;
constexpr double kMostWindow = 1024;
constexpr double kBurstsPerWindow = 4;
constexpr Duration kPromptFetch = 400ms;
constexpr std::size_t kMostGuesses = 16384;
// 4 MiB: several round trips' worth on any link within a site. It is topped up by halves, so that Wants share messages.
constexpr std::size_t kMostAskedOfOne = 64;
constexpr std::size_t kFewAskedOfOne = kMostAskedOfOne / 2;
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
  for (const Ref& ref : refs) {
    if (queued_guesses_ < kMostGuesses && !Fetching(ref.hash)) Queue(ref, NearestTo(ref.origin).node);
  }
  BeginGuesses();
}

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
  for (auto& [key, fetch] : active_) {
    if (fetch.stage == Fetch::Stage::kResting && !fetch.want.as_peer && remade.Contains(key.second)) Ask(fetch);
  }
}

void Fetches::Tick() {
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
  fetch.begun = link_.now();
  fetch.wanted_until = link_.now() + kInterest;
  fetch.relay = relay;
  if (!ref.origin.empty()) return Ask(fetch);
  LoadFromOutside(fetch, /*own_disk_only=*/link_.lead() != link_.self());
}

void Fetches::Queue(const Ref& guess, NodeId node) {
  Source& source = sources_[node];
  source.guesses.push_back(guess);
  ++queued_guesses_;
  if (source.asked <= kFewAskedOfOne) ready_.insert(node);
}

void Fetches::BeginGuesses() {
  // In bursts, which cost a holder little more than a single Want does.
  if (window_ - static_cast<double>(active_.size()) < window_ / kBurstsPerWindow) return;
  const auto has_room = [&] { return static_cast<double>(active_.size()) < window_; };
  while (!ready_.empty() && has_room()) {
    const auto next = ready_.upper_bound(last_served_);
    last_served_ = ready_.extract(next != ready_.end() ? next : ready_.begin()).value();
    Source& source = sources_[last_served_];
    while (!source.guesses.empty() && source.asked < kMostAskedOfOne && has_room()) BeginGuess(last_served_, source);
    if (!source.guesses.empty() && source.asked <= kFewAskedOfOne) ready_.insert(last_served_);
  }
}

void Fetches::BeginGuess(NodeId node, Source& source) {
  const Ref ref = std::move(source.guesses.front());
  source.guesses.pop_front();
  --queued_guesses_;
  if (Fetching(ref.hash) || link_.options().has_blob(link_.run(), ref.hash)) return;
  const NodeId nearest = NearestTo(ref.origin).node;
  nearest == node ? Begin(ref, std::nullopt) : Queue(ref, nearest);
}

void Fetches::SetSource(Fetch& fetch, std::optional<NodeId> node) {
  if (node) ++sources_[*node].asked;
  const std::optional<NodeId> old = std::exchange(fetch.source, node);
  if (!old) return;
  Source& source = sources_.at(*old);
  if (--source.asked <= kFewAskedOfOne && !source.guesses.empty()) ready_.insert(*old);
}

Location Fetches::NearestTo(const TaskId& origin) const {
  for (TaskId task = origin; !task.empty(); task = task.Parent()) {
    const auto known = known_.find(task);
    if (known == known_.end() || known->second.trouble != Trouble::kNone) continue;
    if (!link_.peers().IsSuspect(known->second.location.node)) return known->second.location;
  }
  return {.node = link_.lead()};
}

// A fast link needs many blobs on their way. But they wait in their holder's memory, and if it has many readers a long
// queue would look like a loss. So the window is as wide as keeps fetches prompt.
void Fetches::AdjustWindow(Duration took) {
  if (took > kPromptFetch) {
    window_ = std::max(window_ - 0.5, kLeastWindow);
  } else if (!ready_.empty()) {
    window_ = std::min(window_ + 1, kMostWindow);
  }
}

void Fetches::Ask(Fetch& fetch) {
  Want& want = fetch.want;
  want = {.ref = want.ref, .via = want.ref.origin, .guess = !fetch.relay};
  if (link_.now() <= fetch.reader_until) want.reader = fetch.reader;
  fetch.asked = {.node = link_.lead()};
  if (want.via.empty() && (link_.lead() == link_.self() || link_.peers().IsSuspect(link_.lead()))) {
    return LoadFromOutside(fetch, /*own_disk_only=*/false);
  }
  fetch.asked = NearestTo(want.ref.origin);
  want.via = fetch.asked.task;
  want.via_ended = fetch.asked.generation > 0;
  if (want.via != want.ref.origin) {
    const auto next = known_.find(want.ref.origin.AncestorAt(want.via.empty() ? 0 : want.via.depth() + 1));
    if (next != known_.end()) want.failed = next->second.location;
    want.denied = want.failed && next->second.trouble == Trouble::kDenied;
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
      if (hint.location.task.empty() || !hint.location.task.Contains(fetch.want.ref.origin)) return;
      if (hint.location.generation == 0) link_.peers().OnVouchedFor(hint.location.node);
      Learn(hint.location);
      if (fetch.relay || sources_[hint.location.node].asked < kMostAskedOfOne) return Ask(fetch);
      Queue(fetch.want.ref, hint.location.node);
      SetSource(fetch, std::nullopt);
      return void(active_.erase({fetch.want.ref.hash, fetch.want.ref.origin}));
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

void Fetches::OnDenied(Fetch& fetch) {
  const Ref ref = fetch.want.ref;
  if (!fetch.want.guess || ref.origin.empty() || fetch.want.via != ref.origin)
    return OnFailure(fetch, Trouble::kDenied);
  if (fetch.relay) return Ask(fetch);  // It has been demanded since.
  SetSource(fetch, std::nullopt);
  active_.erase({ref.hash, ref.origin});
  link_.Emit(FetchEnded{link_.run(), ref.hash});
}

void Fetches::CheckPromptness(Fetch& fetch) {
  Peers& peers = link_.peers();
  const NodeId node = fetch.asked.node;
  // The lead is asked even when it is a suspect, since there is nobody above it.
  if (peers.IsSuspect(node) && (fetch.want.as_peer || !fetch.want.via.empty())) return OnFailure(fetch, Trouble::kNone);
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
  auto it = active_.lower_bound({hash, {}});
  for (; it != active_.end() && it->first.first == hash; it = active_.erase(it)) {
    // After a timeout there is no telling which of the Wants has been answered.
    Fetch& fetch = it->second;
    SetSource(fetch, std::nullopt);
    AdjustWindow(link_.now() - fetch.begun);
    if (fetch.stage == Fetch::Stage::kAsking && fetch.timeouts == 0) {
      link_.peers().OnAnswered(fetch.asked.node, fetch.deadline);
    }
  }
  link_.Emit(FetchEnded{link_.run(), hash, std::move(error)});
  BeginGuesses();
}

}  // namespace tine::schedule
