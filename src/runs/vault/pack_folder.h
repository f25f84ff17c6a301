#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <set>
#include <vector>

#include "base/fd.h"
#include "runs/vault/disk_alarm.h"

namespace tine {

// Where a chunk is: the `position`th in its pack.
struct PackSlot {
  std::uint64_t pack = 0;
  std::uint64_t position = 0;
};

// What the file system says of a pack. It differs after anything has been done to the file; not after the disk rots.
struct PackStamp {
  std::uint64_t inode = 0;
  std::uint64_t size_bytes = 0;
  std::int64_t changed_ns = 0;
  bool operator==(const PackStamp&) const = default;
};

// Packs: files of whole chunks, end to end, each written once and synced once. Thread-safe.
// An error of the disk raises the alarm, and is kUnavailable. So a pack is kNotFound only if the folder itself is
// sound.
class PackFolder {
 public:
  // Makes the folder if need be.
  static Result<std::unique_ptr<PackFolder>> Open(const std::filesystem::path& folder,
                                                  std::shared_ptr<DiskAlarm> alarm);

  // Returns the new pack's number, which is never 0, once it is durable. On an error it leaves nothing behind.
  Result<std::uint64_t> Write(std::span<const ByteView> chunks);
  // The same for a nameless file that has been synced.
  Result<std::uint64_t> Link(const Fd& file);
  // For one that is found without a row: its writer may have died before Write returned.
  Result<> MakeDurable(std::uint64_t pack) const;
  // kNotFound or kBadInput if the pack is gone or cut short.
  Result<Bytes> Read(PackSlot slot);
  // From the disk itself. `positions` ascend. `visit` is given an index into them, and that chunk: short or empty if
  // the pack is cut short or gone.
  Result<> ReadUncached(std::uint64_t pack, std::span<const std::uint64_t> positions,
                        const std::function<void(std::size_t, ByteView)>& visit);
  // All zeros if it is gone.
  Result<PackStamp> Stamp(std::uint64_t pack);

  // Gives a chunk's space back, where the file system can. Otherwise that waits until the pack is removed.
  void Free(PackSlot slot) const;
  void Remove(std::uint64_t pack) const;
  Result<std::vector<std::uint64_t>> List();
  // Those that something else has written to, or that an earlier release wrote; the last to have changed first.
  Result<std::vector<std::uint64_t>> ListUnsealed();
  // For one of those, once it has been read.
  void Seal(std::uint64_t pack) const;

  // Raises the alarm unless the folder that has the name is the one that was opened.
  Result<> CheckFolder();
  std::filesystem::path vault_folder() const { return folder_.parent_path(); }
  // The packs in which the disk has failed to read something.
  std::set<std::uint64_t> unreadable() const;

 private:
  std::filesystem::path PathOf(std::uint64_t pack) const;
  // For an error that has just set errno.
  std::unexpected<Error> ReadFailed(std::uint64_t pack, const Error& error);

  std::filesystem::path folder_;
  Fd held_;  // So that no other folder can be given its inode.
  std::shared_ptr<DiskAlarm> alarm_;

  mutable Mutex mutex_;
  std::set<std::uint64_t> unreadable_ GUARDED_BY(mutex_);
};

}  // namespace tine
