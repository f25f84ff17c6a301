#pragma once

#include <elf.h>
#include <vector>
#include "toolchain/kernel/files/file_view.h"

namespace tine::kernel {

// The functions of an ELF file, in order, as its .eh_frame_hdr has them. Places are offsets in the file. It is empty if
// the file has no such table in the usual form, and trusts nothing that it reads.
class FunctionTable {
 public:
  explicit FunctionTable(const FileView& file);

  std::uint64_t size() const { return size_; }
  std::uint64_t Start(std::uint64_t index) const { return OffsetOf(RowAt(index).start + address_); }
  // Zero if it cannot be told.
  std::uint64_t Size(std::uint64_t index) const;
  // Of the last that starts at or before `offset`, or else zero.
  std::uint64_t IndexAt(std::uint64_t offset) const;

 private:
  struct Row {  // Both are distances from the table.
    std::int32_t start;
    std::int32_t description;
  };

  Row RowAt(std::uint64_t index) const;
  // Past the file's end, if it is not in the file.
  std::uint64_t OffsetOf(std::uint64_t address) const;

  const FileView& file_;
  std::vector<Elf64_Phdr> segments_;
  std::uint64_t address_ = 0;
  std::uint64_t rows_offset_ = 0;
  std::uint64_t size_ = 0;
};

}  // namespace tine::kernel
