#include "cluster/etcd/roster.h"

#include "base/codec.h"
#include "base/hash.h"
#include "base/threads.h"

namespace tine::etcd {
namespace {

constexpr const char* kNodesPrefix = "nodes/";
// Each new roster goes to every node, so a larger cluster gets them less often.
constexpr std::chrono::microseconds kIntervalPerNode{1000};
constexpr std::chrono::milliseconds kRetryInterval{200};
constexpr std::uint8_t kRosterVersion = 1;
constexpr int kNonceBits = 23;  // That leaves 40 for the revision, as EraStore does.

std::optional<NodeId> NodeOf(std::string_view key) { return ParseNodeId(key.substr(key.find('/') + 1)); }

}  // namespace

std::string RegistrationKey(NodeId node) { return kNodesPrefix + ToString(node); }

Incarnation IncarnationOf(Revision registered_at, std::string_view nonce) {
  const std::size_t hash = std::hash<Hash>()(HashValues("incarnation", std::string(nonce)));
  return Incarnation{registered_at << kNonceBits | static_cast<Revision>(hash % (1 << kNonceBits))};
}

Revision RevisionOf(Incarnation incarnation) { return std::to_underlying(incarnation) >> kNonceBits; }

LiveNodes DecodeRoster(std::string_view value) {
  const auto roster = Decode<std::pair<std::uint8_t, LiveNodes>>(AsBytes(value), "roster");
  return roster && roster->first == kRosterVersion ? roster->second : LiveNodes();
}

RosterPublisher::RosterPublisher(KeyValueStore& store)
    : store_(store),
      watch_(store.WatchPrefix(kNodesPrefix, std::bind_front(&RosterPublisher::OnChanges, this))),
      thread_(StartThread([this](const std::stop_token& stop) { Publish(stop); })) {}

void RosterPublisher::OnChanges(const Changes& changes) {
  const std::lock_guard lock(mutex_);
  if (changes.reset) {
    registered_ = published_ = {};
    published_at_ = 0;
  }
  for (const std::string& key : changes.deleted) {
    if (const auto node = NodeOf(key)) registered_.erase(*node);
  }
  for (const Entry& entry : changes.written) {
    // A damaged registration may name the wrong node. Its own node misses itself, and registers again.
    if (const auto node = NodeOf(entry.key); node && !entry.damaged) {
      registered_[*node] = IncarnationOf(entry.modified, entry.value);
    }
    if (entry.key != kRosterKey) continue;
    published_ = DecodeRoster(entry.value);
    published_at_ = entry.modified;
    not_before_ = After(published_.size() * kIntervalPerNode);
  }
  changed_.notify_one();
}

void RosterPublisher::Publish(const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  while (changed_.wait(lock, stop, [&] { return registered_ != published_; }) && !stop.stop_requested()) {
    if (const Deadline until = not_before_; !Passed(until)) {
      changed_.wait_until(lock, stop, until, [&] { return not_before_ < until; });
      continue;
    }
    const Transaction update{{{kRosterKey, published_at_}},
                             {Put{kRosterKey, std::string(AsText(Encode(kRosterVersion, registered_)))}},
                             {Get{kRosterKey}}};
    not_before_ = After(kRetryInterval);  // Whoever wins, the watch brings the outcome, and a new time.
    lock.unlock();
    const std::vector<Entry> found = store_.Commit(update).value_or(Outcome()).entries;
    lock.lock();
    // If its key is damaged, the watch did not recognize it.
    if (!found.empty() && found[0].damaged) published_at_ = std::max(published_at_, found[0].modified);
  }
}

}  // namespace tine::etcd
