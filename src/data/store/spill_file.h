#pragma once

#include <atomic>
#include <filesystem>
#include <memory>

#include "base/fd.h"

namespace tine {

// Where one run's blobs go when memory is short: a file with no name, which vanishes with the process. Thread-safe.
class SpillFile {
 public:
  static Result<std::unique_ptr<SpillFile>> Create(const std::filesystem::path& folder);

  // Returns their offset.
  Result<std::uint64_t> Add(ByteView bytes);
  Result<> Read(std::uint64_t offset, MutableByteView bytes) const { return file_.ReadAt(offset, bytes); }
  // The bytes at `offset` were wrong. Unless they were in doubt already, that is a new fault, and it puts all that has
  // been added so far in doubt.
  void NoteDamage(std::uint64_t offset);
  bool IsInDoubt(std::uint64_t offset) const { return offset < doubted_end_; }
  bool empty() const { return size_bytes_ == 0; }
  std::uint32_t faults() const { return faults_; }
  // Gives the space back to the disk.
  void Remove(std::uint64_t offset, std::uint64_t size_bytes);

  // Fails once it takes three times as much as its disk has left, so that a run cannot take all of that.
  Result<> CheckRoom() const;
  // Whether it takes more than a third of what its disk has left.
  bool IsCramped() const { return size_bytes_ > 0 && size_bytes_ > FreeDiskBytes() / 3; }

 private:
  std::uint64_t FreeDiskBytes() const;

  std::filesystem::path folder_;
  Fd file_;
  std::atomic<std::uint64_t> end_ = 0;
  std::atomic<std::uint64_t> size_bytes_ = 0;
  std::atomic<std::uint64_t> doubted_end_ = 0;
  std::atomic<std::uint32_t> faults_ = 0;
};

}  // namespace tine
