#pragma once

#include <filesystem>
#include <list>
#include <set>

#include "base/ids.h"
#include "data/store/file.h"
#include "execute/program/program.h"

namespace tine::engine {

// Reads a program's blobs through a cache on the node's disk, which outlasts a restart. Nothing there is synced or
// believed: what does not match its hash is read from `source` again. Several may share a folder. Not thread-safe.
class KeptProgram : public BlobSource {
 public:
  // A smaller one is fetched again as quickly.
  static constexpr std::uint64_t kLeastBytes = 16 << 20;

  // With an empty `cache_folder`, nothing is kept. A program is kept for the first `run` that loads it.
  KeptProgram(const std::filesystem::path& cache_folder, const FileRef& file, BlobSource& source, RunId run = {});

  Result<Blob> Get(const Ref& ref) override;
  void Prefetch(std::span<const Ref> refs) override;

  // Only one that this build made.
  std::optional<Program::Scan> FindScan() const;
  void KeepScan(const Program::Scan& scan);

  // Removes the programs that were loaded least lately, until the rest fit; and any that was not loaded for a week.
  static void Trim(const std::filesystem::path& cache_folder, std::uint64_t most_bytes);
  // The cache's share of its disk, which shrinks as that fills.
  static std::uint64_t MostBytesIn(const std::filesystem::path& cache_folder);

  // The runs for which programs are kept. RunId{} stands for any that is not known.
  static std::set<RunId> ListRuns(const std::filesystem::path& cache_folder);
  static void RemoveRuns(const std::filesystem::path& cache_folder, const std::set<RunId>& runs);

 private:
  Result<Blob> Read(const Ref& ref);
  void Keep(const std::string& name, ByteView bytes);

  const FileRef file_;
  const std::filesystem::path folder_;  // Empty if it is not kept.
  BlobSource& source_;
  std::uint64_t room_bytes_;
  std::list<std::pair<Hash, Blob>> recent_;  // The file's index is read again for each chunk.
};

}  // namespace tine::engine
