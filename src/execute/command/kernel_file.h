#pragma once

#include "base/fd.h"

namespace tine {

// The executable of a command's kernel, which may be anybody's. See abi/command.h.
class KernelFile {
 public:
  // kBadInput if that is no kernel, or one that needs a later release. `file` must outlive the result.
  static Result<KernelFile> Parse(ByteView file);

  std::uint64_t entry() const { return entry_; }
  // Puts its segments at the start of a test's shared file.
  Result<> CopyTo(const Fd& shared_file) const;

 private:
  struct Segment {
    std::uint64_t offset = 0;  // From abi::command::kKernelAddress.
    ByteView bytes;
  };

  std::uint64_t entry_ = 0;
  std::vector<Segment> segments_;
};

}  // namespace tine
