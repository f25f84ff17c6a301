// A node's durable folder, or TINE_HOME: blobs stored once however many runs use them, and the manifests that pin them.
// docs/formats/vault.md describes what is on the disk.
#pragma once

#include <chrono>
#include <filesystem>
#include <memory>
#include <vector>

#include "run/manifest.h"
#include "store/file.h"

namespace tine {

// Thread-safe, and several processes may open one folder at once. Any call may wait for the disk. An error, such as a
// full disk, loses nothing that was saved.
class Vault : public BlobSource, public BlobSink {
 public:
  // Makes the folder if need be.
  static Result<std::unique_ptr<Vault>> Open(const std::filesystem::path& folder);
  // Whether the structure of the folder's index is broken, which no Put can mend. Reads all of the index.
  static bool IsDamaged(const std::filesystem::path& folder);
  ~Vault() override;

  // What its disk has left. If that cannot be found out, the largest number.
  std::uint64_t FreeBytes() const;

  // This Vault can read the blob at once. It is durable only when a saved manifest pins it.
  Result<Hash> Put(ByteView bytes) override;
  // kNotFound if it is absent. One that no longer matches its hash is forgotten, so that it can be put again.
  Result<Blob> Get(const Ref& ref) override;
  Result<bool> Contains(const Hash& hash);

  // Whether every blob of the file is here. Cheap, however large the file, once it has been pinned or copied here.
  Result<bool> HasFile(const FileRef& file);
  // Those of `files` of which that is not so, in order. The lot waits for the disk as often as one file does.
  Result<std::vector<FileRef>> Lacking(std::span<const FileRef> files);
  // Gets from `source` whichever of the file's blobs are not here. kNotFound is always the source's.
  Result<> CopyFile(const FileRef& file, BlobSource& source);

  // Adds the manifest or replaces the run's last, and pins its Files(). When this returns they are all synced.
  // kNotFound, and no change, if one of their blobs is not here: put it, and save again.
  Result<> SaveManifest(const Manifest& manifest) { return SaveManifests({&manifest, 1}); }
  // The same for all or none of them, with one sync.
  Result<> SaveManifests(std::span<const Manifest> manifests);
  // kNotFound if there is none, and kBadInput if it is damaged.
  Result<Manifest> LoadManifest(RunId run);
  // Leaves out damaged manifests.
  Result<std::vector<RunSummary>> ListManifests();
  // Removing one that is not here is no error.
  Result<> RemoveManifest(RunId run);

  // Frees what no manifest pins, except blobs put and files asked for in the last `grace`, whose manifest may be on its
  // way. Too short a grace can make a SaveManifest fail, but can never harm a saved run.
  // Blobs that were put are spared for `put_grace`, if that is longer.
  Result<> Collect(std::chrono::seconds grace, std::chrono::seconds put_grace = {});

 private:
  struct State;
  explicit Vault(std::unique_ptr<State> state);
  std::unique_ptr<State> state_;
};

}  // namespace tine
