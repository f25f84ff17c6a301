// Moves saved files between vaults, or between a client and vaults, a few MiB at a time however large they are.
#pragma once

#include <deque>
#include <mutex>
#include <set>
#include <unordered_map>

#include "cluster/catalog/courier.h"

namespace tine {

// Gives each of `nodes` what it lacks of `files`. Nothing is pinned. Returns the nodes that failed; an error is the
// source's.
Result<Failures> PushFiles(Courier& courier, std::span<const NodeId> nodes, const std::vector<FileRef>& files,
                           BlobSource& source);

// Reads blobs from whichever of some nodes has them. kNotFound only if every one of them says that it has not.
// Thread-safe.
class RemoteBlobs : public BlobSource {
 public:
  // `local`, if there is one, is tried first.
  RemoteBlobs(Courier& courier, std::vector<NodeId> nodes, BlobSource* local = nullptr)
      : courier_(courier), local_(local), nodes_(std::move(nodes)) {}
  // For a client, which is given only the blobs of a run that it may read.
  RemoteBlobs(Courier& courier, std::vector<NodeId> nodes, RunId run)
      : courier_(courier), local_(nullptr), run_(run), nodes_(std::move(nodes)) {}

  Result<Blob> Get(const Ref& ref) override;
  void Prefetch(std::span<const Ref> refs) override;

 private:
  Result<> Fetch(const Hash& hash);
  void Remember(Bytes bytes);

  Courier& courier_;
  BlobSource* const local_;
  const RunId run_{};

  std::mutex mutex_;
  std::vector<NodeId> nodes_;  // The one that last had a blob comes first.
  std::set<NodeId> doubted_;   // They did not answer. They come last, or each blob would wait for them anew.
  std::deque<Hash> wanted_;
  std::unordered_map<Hash, Blob> recent_;
  std::deque<Hash> recent_order_;
};

}  // namespace tine
