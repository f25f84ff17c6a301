#include "cluster/etcd/roster.h"

#include "base/codec.h"
#include "base/hash.h"
#include "base/threads.h"

namespace tine::etcd {
namespace {

constexpr const char* kNodesPrefix = "nodes/";
constexpr std::string_view kTransientPrefix = "nodes/transient/";
// Each new roster goes to every node, so a larger cluster gets them less often.
constexpr std::chrono::microseconds kIntervalPerNode{1000};
constexpr std::chrono::milliseconds kRetryInterval{200};
constexpr std::uint8_t kRosterVersion = 1;
constexpr int kNonceBits = 23;  // That leaves 40 for the revision, as EraStore does.

std::optional<NodeId> NodeOf(std::string_view key) { return ParseNodeId(key.substr(key.find('/') + 1)); }

std::optional<NodeId> TransientOf(std::string_view key) {
  return key.starts_with(kTransientPrefix) ? ParseNodeId(key.substr(kTransientPrefix.size())) : std::nullopt;
}

template <class Value>
std::optional<Value> DecodeValue(std::string_view value) {
  auto decoded = Decode<std::pair<std::uint8_t, Value>>(AsBytes(value), "roster");
  return decoded && decoded->first == kRosterVersion ? std::optional(std::move(decoded->second)) : std::nullopt;
}

}  // namespace

std::string TransientKey(NodeId node) { return std::string(kTransientPrefix) + ToString(node); }

std::string EncodeTransient(const Transient& transient) {
  return std::string(AsText(Encode(kRosterVersion, transient)));
}

std::string RegistrationKey(NodeId node) { return kNodesPrefix + ToString(node); }

Incarnation IncarnationOf(Revision registered_at, std::string_view nonce) {
  const std::size_t hash = std::hash<Hash>()(HashValues("incarnation", std::string(nonce)));
  return Incarnation{registered_at << kNonceBits | static_cast<Revision>(hash % (1 << kNonceBits))};
}

Revision RevisionOf(Incarnation incarnation) { return std::to_underlying(incarnation) >> kNonceBits; }

LiveNodes DecodeRoster(std::string_view value) { return DecodeValue<LiveNodes>(value).value_or(LiveNodes()); }

Transients DecodeTransientRoster(std::string_view value) {
  return DecodeValue<Transients>(value).value_or(Transients());
}

RosterPublisher::RosterPublisher(KeyValueStore& store)
    : store_(store),
      watch_(store.WatchPrefix(kNodesPrefix, std::bind_front(&RosterPublisher::OnChanges, this))),
      thread_(StartThread([this](const std::stop_token& stop) { Publish(stop); })) {}

template <class Nodes>
void RosterPublisher::NotePublished(Roster<Nodes>& roster, const Entry& entry) {
  if (entry.key != roster.key) return;
  roster.published = DecodeValue<Nodes>(entry.value).value_or(Nodes());
  roster.published_at = entry.modified;
  not_before_ = After((standing_.published.size() + transient_.published.size()) * kIntervalPerNode);
}

void RosterPublisher::OnChanges(const Changes& changes) {
  const std::lock_guard lock(mutex_);
  if (changes.reset) {
    standing_ = {kRosterKey};
    transient_ = {kTransientRosterKey};
  }
  for (const std::string& key : changes.deleted) {
    if (const auto node = NodeOf(key)) standing_.registered.erase(*node);
    if (const auto node = TransientOf(key)) transient_.registered.erase(*node);
  }
  for (const Entry& entry : changes.written) {
    // A damaged registration may name the wrong node. Its own node misses itself, and registers again.
    if (const auto node = NodeOf(entry.key); node && !entry.damaged) {
      standing_.registered[*node] = IncarnationOf(entry.modified, entry.value);
    }
    if (const auto node = TransientOf(entry.key)) {
      if (auto transient = DecodeValue<Transient>(entry.value)) transient_.registered[*node] = *std::move(transient);
    }
    NotePublished(standing_, entry);
    NotePublished(transient_, entry);
  }
  changed_.notify_one();
}

template <class Nodes>
void RosterPublisher::Write(Roster<Nodes>& roster, std::unique_lock<std::mutex>& lock) {
  const Transaction update{{{roster.key, roster.published_at}},
                           {Put{roster.key, std::string(AsText(Encode(kRosterVersion, roster.registered)))}},
                           {Get{roster.key}}};
  not_before_ = After(kRetryInterval);  // Whoever wins, the watch brings the outcome, and a new time.
  lock.unlock();
  const std::vector<Entry> found = store_.Commit(update).value_or(Outcome()).entries;
  lock.lock();
  // If its key is damaged, the watch did not recognize it.
  if (!found.empty() && found[0].damaged) roster.published_at = std::max(roster.published_at, found[0].modified);
}

void RosterPublisher::Publish(const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  const auto is_any_stale = [&] { return standing_.is_stale() || transient_.is_stale(); };
  while (changed_.wait(lock, stop, is_any_stale) && !stop.stop_requested()) {
    if (const Deadline until = not_before_; !Passed(until)) {
      changed_.wait_until(lock, stop, until, [&] { return not_before_ < until; });
      continue;
    }
    if (standing_.is_stale()) Write(standing_, lock);
    if (transient_.is_stale()) Write(transient_, lock);
  }
}

}  // namespace tine::etcd
