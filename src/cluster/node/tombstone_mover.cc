#include "cluster/node/tombstone_mover.h"

#include <spdlog/spdlog.h>

#include "base/worker_pool.h"
#include "cluster/catalog/upkeep.h"

namespace tine {
namespace {

using namespace std::chrono_literals;

constexpr auto kRoundInterval = 10s;
constexpr auto kRetryInterval = 1s;
constexpr std::size_t kEntriesAtOnce = 250;
constexpr std::size_t kSenders = 8;

std::string KeyOfShard(unsigned shard) { return fmt::format("/tine/moved-tombstones/{}", shard); }

// Of all that the configuration says about where a copy belongs.
std::string DigestOfNodes(const ClusterView& view) {
  return HashBytes(Encode(view.hosts, view.racks, std::vector(view.inactive.begin(), view.inactive.end()))).Hex();
}

}  // namespace

std::size_t SendTombstone(Peers& peers, const RunEntry& tombstone, std::span<const Member> holders, Failures& failures,
                          const std::stop_token& stop) {
  while (!stop.stop_requested()) {
    const std::vector<NodeId> nodes = NodesOf(Place(*peers.view(), KeyOf(tombstone.id), holders, failures));
    const std::size_t failed_before = failures.size();
    NoteFailures(nodes, Errand(peers, stop).AskAll(nodes, SaveTombstone{tombstone}), failures);
    if (failures.size() == failed_before) return nodes.size();
  }
  return 0;
}

TombstoneMover::TombstoneMover(RunTable& table, etcd::KeyValueStore& store, CensusTable& census, Peers& peers)
    : table_(table),
      store_(store),
      census_(census),
      peers_(peers),
      thread_(std::bind_front(&TombstoneMover::Run, this)) {}

void TombstoneMover::Run(const std::stop_token& stop) {
  for (std::chrono::seconds pause = 1h; wakeup_.Sleep(pause, stop);) {
    const std::shared_ptr<const ClusterView> view = peers_.view();
    const std::vector<unsigned> shards = StewardedShards(*view, peers_.self());
    Result<> done = has_lost_own_ && view->live.contains(peers_.self()) ? AskForAllAgain() : Result<>();
    for (const unsigned shard : shards) {
      if (done) done = MoveIfDue(shard, stop);
    }
    if (!done) spdlog::debug("cannot move tombstones yet: {}", done.error().message);
    pause = !done ? kRetryInterval : shards.empty() ? 1h : kRoundInterval;
  }
}

// A new value, so that no steward which began before this can say that it has finished.
Result<> TombstoneMover::AskForAllAgain() {
  etcd::Transaction write;
  for (unsigned shard = 0; shard < RunTable::kShards; ++shard)
    write.then.emplace_back(etcd::Put{KeyOfShard(shard), ""});
  TRY(store_.Commit(write));
  has_lost_own_ = false;
  return {};
}

Result<> TombstoneMover::MoveIfDue(unsigned shard, const std::stop_token& stop) {
  const std::shared_ptr<const ClusterView> view = peers_.view();
  const etcd::Put done{KeyOfShard(shard), DigestOfNodes(*view)};
  const etcd::Entry before = TRY(store_.Read(done.key)).value_or(etcd::Entry());
  if (before.value == done.value) return {};
  TRY(census_.ReadComplete());  // Until then, etcd may lack some.
  const std::size_t wanted = std::min(view->copies(), view->hosts.size() - view->inactive.size());
  std::array<Failures, kSenders> failures;
  for (std::optional<std::string> from = ""; from;) {
    RunTable::Page page = TRY(table_.ListPage(shard, *from, kEntriesAtOnce));
    std::erase_if(page.entries, [](const StoredEntry& stored) { return stored.entry.stage != RunStage::kRemoved; });
    std::atomic<bool> is_short = false;
    const std::size_t senders = std::min(kSenders, page.entries.size());
    ForEachInParallel(senders, senders, [&](std::size_t sender) {
      for (std::size_t i = sender; i < page.entries.size() && !is_short; i += senders) {
        if (SendTombstone(peers_, page.entries[i].entry, {}, failures.at(sender), stop) < wanted) is_short = true;
      }
    });
    if (is_short) return Fail(ErrorKind::kUnavailable, "too few nodes take them");
    if (stop.stop_requested() || DigestOfNodes(*peers_.view()) != done.value)
      return Fail(ErrorKind::kUnavailable, "the nodes have changed again");
    from = page.next;
  }
  if (TRY(store_.Commit({{{done.key, before.modified}}, {done}})).succeeded) return {};
  return Fail(ErrorKind::kUnavailable, "a node has asked for them again");
}

Result<std::size_t> TombstoneMover::CountUnmovedShards() {
  const std::string digest = DigestOfNodes(*peers_.view());
  etcd::Transaction read;
  for (unsigned shard = 0; shard < RunTable::kShards; ++shard) read.then.emplace_back(etcd::Get{KeyOfShard(shard)});
  return RunTable::kShards - std::ranges::count(TRY(store_.Commit(read)).entries, digest, &etcd::Entry::value);
}

}  // namespace tine
