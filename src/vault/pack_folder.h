#pragma once

#include <filesystem>
#include <vector>

#include "base/bytes.h"
#include "base/error.h"

namespace tine {

// Where a chunk is: the `position`th in its pack.
struct PackSlot {
  std::uint64_t pack = 0;
  std::uint64_t position = 0;
};

// Packs: files of whole chunks, end to end, each written once and synced once. Thread-safe.
class PackFolder {
 public:
  explicit PackFolder(std::filesystem::path folder) : folder_(std::move(folder)) {}

  // Returns the new pack's number, which is never 0, once it is durable. On an error it leaves nothing behind.
  Result<std::uint64_t> Write(std::span<const ByteView> chunks) const;
  // kNotFound or kBadInput if the pack is gone or cut short.
  Result<Bytes> Read(PackSlot slot) const;

  // Gives a chunk's space back, where the file system can. Otherwise that waits until the pack is removed.
  void Free(PackSlot slot) const;
  void Remove(std::uint64_t pack) const;
  std::vector<std::uint64_t> List() const;

 private:
  std::filesystem::path PathOf(std::uint64_t pack) const;

  std::filesystem::path folder_;
};

}  // namespace tine
