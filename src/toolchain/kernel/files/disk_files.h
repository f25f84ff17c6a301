// Open regular files and folders.
#pragma once

#include "toolchain/kernel/files/file.h"

namespace tine::kernel {

class RegularFile : public File {
 public:
  using File::File;
  // One that holds that text, and cannot be written.
  static FilePointer WithText(InodePointer inode, int flags, std::string_view text);

  Kind kind() const override { return Kind::kRegular; }
  CallResult Read(Buffers& to, Offset offset) override;
  CallResult Write(Buffers& from, Offset offset) override;
  bool can_seek() const override { return true; }
  CallResult Seek(long offset, int whence) override;
  CallResult Control(std::uint32_t request, Address argument) override;
  Result<InodePointer> InodeToMap() const override { return text_ ? Error(ENODEV) : Result<InodePointer>(inode()); }
  bool can_wait() const override { return false; }

 private:
  std::uint64_t size() const { return text_ ? text_->size() : inode()->contents.size(); }

  std::uint64_t position_ = 0;
  std::optional<std::string> text_;
};

// Within the running process's RLIMIT_FSIZE.
Result<> Truncate(Inode& inode, long size);

class FolderFile : public File {
 public:
  using File::File;

  Kind kind() const override { return Kind::kFolder; }
  CallResult Read(Buffers& /*to*/, Offset /*offset*/) override { return Error(EISDIR); }
  bool can_seek() const override { return true; }
  CallResult Seek(long offset, int whence) override;
  bool can_wait() const override { return false; }

  // getdents64. It lists the names that there were when it was at the start, but for those since removed.
  // The old form is that of getdents, which has each entry's type last.
  CallResult List(Buffers& to, bool is_old_form);

 private:
  std::vector<std::string> names_;
  std::uint64_t position_ = 0;
};

}  // namespace tine::kernel
