#include "cluster/node/pull.h"

#include <deque>
#include <unordered_set>

#include "base/memory/budget.h"
#include "cluster/catalog/transfer.h"

namespace tine {
namespace {

// One call of PullFiles. A node that fails is asked again only through another, and only for want of any other source.
class Pull {
 public:
  Pull(Errand& errand, std::span<const WantedFile> files, Vault& vault)
      : errand_(errand), files_(files), vault_(vault), outcomes_(files.size()) {}

  Result<std::vector<Result<>>> Run() {
    // The root of a small file is all of it, and that of any but a huge one lists all the rest.
    for (std::size_t file = 0; file < files_.size(); ++file) {
      if (files_[file].file.size > 0) TRY(Want(files_[file].file.root, file));
    }
    TRY(Drain());
    for (std::size_t file = 0; file < files_.size(); ++file) {
      if (outcomes_[file] && files_[file].file.chunk_count() > 1) TRY(WantTheRest(file));
    }
    TRY(Drain());
    return std::move(outcomes_);
  }

 private:
  struct WantedBlob {
    Hash hash;
    std::size_t file;
    std::size_t source = 0;  // Which of the file's is next. They are gone through twice.
  };

  Result<> WantTheRest(std::size_t file) {
    RemoteBlobs index(errand_, files_[file].sources, &vault_);
    const Result<std::vector<Hash>> hashes = FileReader(index, files_[file].file).ListBlobs();
    if (!hashes) outcomes_[file] = std::unexpected(hashes.error());
    for (std::size_t i = 0; outcomes_[file] && i < hashes->size(); ++i) TRY(Want((*hashes)[i], file));
    return {};
  }

  Result<> Want(const Hash& hash, std::size_t file) {
    waiting_.push_back({hash, file});
    while (waiting_.size() >= GetBlobs::kMaxBlobs) TRY(Round());
    return {};
  }

  Result<> Drain() {
    while (!waiting_.empty()) TRY(Round());
    return {};
  }

  // Asks for as many blobs as one reply may hold, each of its own source. Those that do not come wait for the next.
  Result<> Round() {
    std::map<NodeId, GetBlobs> requests;
    std::vector<WantedBlob> asked;
    std::unordered_set<Hash> seen;
    const std::uint64_t most_bytes = BufferBytes(GetBlobs::kMaxBlobs * kChunkBytes);
    std::uint64_t bytes = 0;
    for (std::size_t left = std::min(waiting_.size(), GetBlobs::kMaxBlobs); left > 0 && bytes < most_bytes; --left) {
      WantedBlob blob = waiting_.front();
      waiting_.pop_front();
      if (!outcomes_[blob.file] || TRY(vault_.Contains(blob.hash))) continue;
      if (seen.contains(blob.hash)) {
        waiting_.push_back(blob);
      } else if (const std::optional<NodeId> source = NextSource(blob)) {
        requests[*source].hashes.push_back(blob.hash);
        seen.insert(blob.hash);
        bytes += std::min<std::uint64_t>(files_[blob.file].file.size, kChunkBytes);
        asked.push_back(blob);
      }
    }
    const std::unordered_set<Hash> received = TRY(Fetch(std::move(requests)));
    std::ranges::copy_if(asked, std::back_inserter(waiting_),
                         [&](const WantedBlob& blob) { return !received.contains(blob.hash); });
    return {};
  }

  // If none is left, the blob's file has failed.
  std::optional<NodeId> NextSource(WantedBlob& blob) {
    const std::vector<NodeId>& sources = files_[blob.file].sources;
    while (blob.source < sources.size()) {
      if (const NodeId node = sources[blob.source++]; !failures_.contains(node)) return node;
    }
    while (blob.source < 2 * sources.size()) {
      const NodeId node = sources[blob.source++ - sources.size()];
      if (failures_.contains(node) && !out_of_reach_.contains(node)) return node;
    }
    const auto failed = std::ranges::find_if(sources, [&](NodeId node) { return failures_.contains(node); });
    outcomes_[blob.file] =
        failed == sources.end()
            ? Fail(ErrorKind::kNotFound, "no node has the saved block {}", blob.hash.Hex())
            : Fail(ErrorKind::kUnavailable, "cannot read a saved file: {}", failures_.at(*failed).message);
    return std::nullopt;
  }

  Result<std::unordered_set<Hash>> Fetch(std::map<NodeId, GetBlobs> requests) {
    std::unordered_set<Hash> received;
    std::map<NodeId, Result<GetBlobs::Reply>> replies;
    for (const auto& [node, error] : failures_) {
      if (auto request = requests.extract(node))
        replies[node] = errand_.AskAcrossCut(node, std::move(request.mapped()));
      if (replies.contains(node) && !replies[node]) out_of_reach_.insert(node);
    }
    replies.merge(errand_.AskEach(std::move(requests)));
    for (const auto& [node, reply] : replies) {
      if (!reply) failures_.emplace(node, reply.error());
      for (std::size_t i = 0; reply && i < reply->size(); ++i) {
        if ((*reply)[i].size() <= kChunkBytes) received.insert(TRY(vault_.Put((*reply)[i])));
      }
    }
    return received;
  }

  Errand& errand_;
  const std::span<const WantedFile> files_;
  Vault& vault_;
  std::vector<Result<>> outcomes_;
  std::deque<WantedBlob> waiting_;
  Failures failures_;
  std::set<NodeId> out_of_reach_;  // Even through others.
};

}  // namespace

Result<std::vector<Result<>>> PullFiles(Errand& errand, std::span<const WantedFile> files, Vault& vault) {
  return Pull(errand, files, vault).Run();
}

}  // namespace tine
