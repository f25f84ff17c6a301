// Which runs' entries have lately been written. Each write of entries leaves a record of their ids in the same
// transaction, so a reader that comes back often enough need never list a shard twice. It is read as any other key is,
// so unlike a watch it is confirmed by a second member, and ends with its era.
#pragma once

#include <optional>
#include <set>
#include <span>

#include "base/ids.h"
#include "cluster/etcd/key_value_store.h"

namespace tine {

// One shard's. Thread-safe; calls block.
class ChangeLog {
 public:
  struct Record {
    std::string key;
    etcd::Revision revision = 0;
  };
  struct News {
    // Every run that was written after the revision that was asked about, up to this one, and perhaps a few more.
    etcd::Revision revision = 0;
    std::set<RunId> runs;
    bool has_gap = false;         // Then `runs` lacks some: their records are gone or damaged, or the era has changed.
    std::vector<Record> records;  // With the next, for Trim.
    std::optional<etcd::Entry> floor;
  };

  ChangeLog(etcd::KeyValueStore& store, unsigned shard) : store_(store), shard_(shard) {}

  // For the transaction that writes these runs, which are all of that shard.
  static etcd::Put RecordOf(unsigned shard, std::span<const RunId> runs);

  // From revision 0, there is always a gap. Only to trim are the older records read too: a busy shard has hundreds, and
  // is read for every listing.
  enum class Purpose : bool { kFollow, kTrim };
  Result<News> ReadAfter(etcd::Revision revision, Purpose purpose);
  // Deletes the records of `news` that are no later than `revision`, if there are enough to be worth a write. A reader
  // that is further behind will find a gap.
  Result<> Trim(News news, etcd::Revision revision);

 private:
  etcd::KeyValueStore& store_;
  const unsigned shard_;
};

}  // namespace tine
