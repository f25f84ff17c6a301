// Keeps mappings true to their files, and says how much a process has mapped.
#pragma once

#include "toolchain/kernel/memory/address_space.h"

namespace tine::kernel {

// Lives across a change to a file. Then every process's mappings of it end where it does, and show its own bytes if
// it has left its image.
class ChangeOfMappedFile {
 public:
  explicit ChangeOfMappedFile(Inode& file);
  ChangeOfMappedFile(const ChangeOfMappedFile&) = delete;
  ~ChangeOfMappedFile();

 private:
  Inode& file_;
  const std::uint64_t old_end_;
  const bool had_changed_;
};

// Of the running process's main stack, all of which is mapped from the start. Linux maps only what it has grown to.
Address BottomOfUsedStack();

}  // namespace tine::kernel
