// A node's durable folder, or TINE_HOME: blobs stored once however many runs use them, and the manifests that pin them.
// docs/formats/vault.md describes what is on the disk.
#pragma once

#include <atomic>
#include <chrono>
#include <filesystem>
#include <memory>
#include <set>
#include <stop_token>
#include <vector>

#include "base/mutex.h"
#include "data/store/file.h"
#include "runs/run/manifest.h"
#include "runs/vault/durability.h"
#include "runs/vault/hold.h"

namespace tine {

class Fd;
struct VaultFiles;

// Thread-safe. Any call may wait for the disk. An error, such as a full disk, loses nothing that was saved.
//
// A vault *fails* when its disk gives an error, a sync fails, or its index is damaged beyond one byte in a page. Then
// it writes and proves nothing, and says of nothing that it is absent: all that is kUnavailable. It gives out what it
// can.
class Vault : public BlobSource, public BlobSink {
 public:
  // Makes the folder if need be. Several processes may have it open like this at once. It never puts an empty index in
  // the place of one that is lost.
  static Result<std::unique_ptr<Vault>> Open(const std::filesystem::path& folder);
  // For a node, which is its only writer, and calls Check and Recover. Such a vault also fails if its files are deleted
  // or replaced, or if one byte of its index is wrong. One that IsDamaged is salvaged first, and `salvaged` says how.
  // Packs that something else has written to are read, and what is damaged in them is forgotten.
  static Result<std::unique_ptr<Vault>> OpenWatched(const std::filesystem::path& folder, std::string& salvaged);
  // Whether the folder's index is damaged or lost, which no Put can mend. Reads all of the index.
  static bool IsDamaged(const std::filesystem::path& folder);
  // The part of that which is quick: whether something that the last salvage could not read can be read now.
  static bool CanSalvageMore(const std::filesystem::path& folder);
  // Nobody may have it open. Returns a line about what was saved, or nothing if there was no need.
  static Result<std::string> SalvageIfDamaged(const std::filesystem::path& folder);
  // For one that Open refuses with kOlderFormat; OpenWatched does this itself. Nobody may have it open. Afterwards the
  // release that wrote it refuses it.
  static Result<> Migrate(const std::filesystem::path& folder);
  ~Vault() override;

  // For a node whose cluster is too small to make its copies again. As in a vault that is not watched, nothing that it
  // saves from now on rests on the index's log.
  void DistrustLog();

  // An error says why it has failed. It never waits.
  Result<> state() const;
  // The same, after a look at its files' names, which takes microseconds. Later reads of the index are of its files.
  Result<> Check();
  // For what somebody else has found wrong with the disk.
  void MarkFailed(std::string why);
  // Starts afresh after a failure, with all that can be salvaged, if the disk works. Returns a line about that.
  Result<std::string> Recover(const std::stop_token& stop);

  // Whether it still has every manifest that it had at the last MarkKeptAll, but those that it was told to remove. The
  // mark is in the index, so a vault that is new, was emptied or has been salvaged lacks it.
  Result<bool> HasKeptAll();
  Result<> MarkKeptAll();

  // Whether its last salvage could not read everything. What seems absent may then come back.
  bool has_unread() const { return has_unread_; }

  // What its disk has left. If that cannot be found out, the largest number.
  std::uint64_t FreeBytes() const;
  std::uint64_t DiskBytes() const;

  // This Vault can read the blob at once. It is durable only when a saved manifest pins it.
  Result<Hash> Put(ByteView bytes) override;
  // The same for the whole chunks at those positions of a nameless file on its disk, without a copy or a look at them.
  // The file becomes a pack. Returns the positions that it now relies on: those of the chunks that it lacked.
  Result<std::vector<std::uint64_t>> TakeOver(const Fd& file, const std::map<Hash, std::uint64_t>& chunks);
  // kNotFound if it is absent. One that no longer matches its hash is forgotten, so that it can be put again.
  Result<Blob> Get(const Ref& ref) override;
  Result<bool> Contains(const Hash& hash);

  // Reads every blob of the file from the disk itself, and forgets those that are damaged. Null unless it is whole.
  struct Reading;
  Result<std::shared_ptr<const Reading>> ReadBack(const FileRef& file, const std::stop_token& stop = {});
  // Whether no damage has been found since, and the file system says that nothing has touched the packs that were read.
  bool IsUntouched(const Reading& reading);
  // Far quicker than reading: forgets the chunks of packs that are gone or cut short. It looks at the `count` packs
  // after `place`, and returns the next place. That is 0 at the start, and again after the last pack.
  Result<std::uint64_t> CheckPackSizes(std::uint64_t place, std::size_t count);
  // How many blobs it has forgotten as damaged, since it was opened.
  std::uint64_t damaged_blobs() const { return damaged_blobs_; }
  // Those that pin a file of which a blob has been forgotten.
  Result<std::vector<RunId>> ListDamagedRuns();

  // Whether every blob of the file is here, by the index. Cheap, however large the file, once it has been pinned or
  // copied here.
  Result<bool> HasFile(const FileRef& file);
  // Those of `files` of which that is not so, in order. The lot waits for the disk as often as one file does.
  Result<std::vector<FileRef>> Lacking(std::span<const FileRef> files);
  // Gets from `source` whichever of the file's blobs are not here. kNotFound is always the source's.
  Result<> CopyFile(const FileRef& file, BlobSource& source);
  // The same, but what was here already is read back, and replaced if it is damaged.
  Result<> CopyAndMendFile(const FileRef& file, BlobSource& source);

  // Adds the manifest or replaces the run's last, and pins its Files(). When this returns they are all synced.
  // kNotFound, and no change, if one of their blobs is not here: put it, and save again.
  Result<> SaveManifest(const Manifest& manifest) { return SaveManifests({&manifest, 1}); }
  // The same for all or none of them, with one sync. The files in `may_be_damaged` are pinned in whatever state.
  Result<> SaveManifests(std::span<const Manifest> manifests, std::span<const FileRef> may_be_damaged = {},
                         Durability durability = Durability::kSynced);
  // For one that pins less than the run's last did. It works on a full disk too, and is not synced.
  Result<> ShrinkManifest(const Manifest& manifest);
  // kNotFound if there is none, and kBadInput if it is damaged.
  Result<Manifest> LoadManifest(RunId run);
  // Leaves out damaged manifests.
  Result<std::vector<RunSummary>> ListManifests();
  // Removing one that is not here is no error.
  Result<> RemoveManifest(RunId run, Durability durability = Durability::kSynced);

  // Frees what no manifest pins, except blobs put and files asked for in the last `grace`, whose manifest may be on its
  // way. Too short a grace can make a SaveManifest fail, but can never harm a saved run.
  // Blobs that were put are spared for `put_grace`, if that is longer, unless they have been part of a file that is now
  // freed; and for as long as a Hold has them. Files asked for after `asked_after_ms`, since 1970, are spared too.
  Result<> Collect(std::chrono::seconds grace, std::chrono::seconds put_grace = {},
                   std::uint64_t asked_after_ms = UINT64_MAX);

 private:
  friend class Hold;
  friend class VaultScrub;

  explicit Vault(std::filesystem::path folder) : folder_(std::move(folder)) {}
  Result<> OpenFiles(bool is_watched);
  Result<> ScrubUnsealedPacks();
  Result<> Put(const Hash& hash, ByteView bytes, bool is_held = false);
  std::vector<Hold::Key> SortedHeldKeys() const;
  // A call takes these once, so that it never mixes those from before a recovery with those from after.
  std::shared_ptr<VaultFiles> files() const;
  // Adds to a kNotFound that the last salvage could not read everything, if that is so.
  template <class T>
  Result<T> WithDoubt(Result<T> result) const;

  const std::filesystem::path folder_;
  std::atomic<std::uint64_t> damaged_blobs_ = 0;
  std::atomic<bool> has_unread_ = false;
  mutable Mutex mutex_;
  std::shared_ptr<VaultFiles> files_ GUARDED_BY(mutex_);
  bool distrusts_log_ GUARDED_BY(mutex_) = false;
  mutable Mutex holds_mutex_;
  std::set<const Hold*> holds_ GUARDED_BY(holds_mutex_);
};

}  // namespace tine
