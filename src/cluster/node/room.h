// Whether disks have room for some files, found out without sending them. To try would fill a disk that has too little,
// and so take what it has from jobs that fit.
#pragma once

#include <algorithm>
#include <unordered_set>

#include "cluster/catalog/courier.h"
#include "cluster/catalog/placement.h"
#include "runs/vault/vault.h"

namespace tine {

// A vault with less is full.
inline constexpr std::uint64_t kLeastUsefulBytes = 16 << 20;
// Packs of runs that have yet to end leave this much of a disk to those that have.
inline constexpr std::uint64_t kBytesSparedByPacks = 1 << 30;
// But verdicts wait for them. So where there is less, those of one run's tasks may take a quarter of it.
inline std::uint64_t BytesSparedBy(std::uint64_t run_bytes) {
  return std::clamp(3 * run_bytes, 4 * kLeastUsefulBytes, kBytesSparedByPacks);
}

// kAbort unless a node that has `free_bytes` has `wanted_bytes`.
Result<> CheckHasRoom(NodeId node, std::uint64_t free_bytes, std::uint64_t wanted_bytes);
// Those of `nodes` that should take no pack of that size.
Failures FindCrampedNodes(Courier& courier, std::span<const NodeId> nodes, std::uint64_t bytes,
                          std::uint64_t spared_bytes);

// The nodes that Place would choose for `files`, which `source` has, but that have too little room.
// It is only a forecast, and in doubt a node has room.
Failures FindNodesWithoutRoom(Courier& courier, const ClusterView& view, PlacementKey key,
                              std::span<const Member> current, const std::vector<FileRef>& files, BlobSource& source);

// The least that `files` would take on an empty disk, where a chunk that they repeat is stored once.
Result<std::uint64_t> LeastBytesOf(const std::vector<FileRef>& files, BlobSource& source);

// A vault's free room, as it is given out to files that are about to be fetched.
class RoomBudget {
 public:
  RoomBudget(NodeId self, Vault& vault) : self_(self), vault_(vault), left_bytes_(vault.FreeBytes()) {}

  // For all of them; or kAbort, and for none. `source` is asked for their indexes only if room is short.
  // It is only a forecast, and in doubt there is room.
  Result<> Take(std::span<const FileRef> files, BlobSource& source);

 private:
  const NodeId self_;
  Vault& vault_;
  std::uint64_t left_bytes_;
  std::set<FileRef> taken_;
};

// Keeps nothing, and works out what room the same puts would need in `vault`.
class TrialSink : public BlobSink {
 public:
  explicit TrialSink(Vault& vault) : vault_(vault) {}

  Result<Hash> Put(ByteView bytes) override;
  std::uint64_t room_bytes() const;
  // The same, were the vault empty.
  std::uint64_t disk_bytes() const { return distinct_bytes_; }

 private:
  Vault& vault_;
  std::unordered_set<Hold::Key> seen_;
  std::uint64_t distinct_bytes_ = 0;
  std::uint64_t lacking_bytes_ = 0;
};

}  // namespace tine
