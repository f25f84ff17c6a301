#include "toolchain/kernel/cpu/function_table.h"

#include <bit>
#include <cstring>

namespace tine::kernel {

FunctionTable::FunctionTable(const FileView& file) : file_(file) {
  const auto elf = file.ValueAt<Elf64_Ehdr>(0);
  if (std::memcmp(elf.e_ident, ELFMAG, SELFMAG) != 0) return;
  for (std::size_t i = 0; i < elf.e_phnum; ++i) {
    const auto segment = file.ValueAt<Elf64_Phdr>(elf.e_phoff + i * sizeof(Elf64_Phdr));
    if (segment.p_type == PT_LOAD) segments_.push_back(segment);
    if (segment.p_type != PT_GNU_EH_FRAME) continue;
    struct Header {
      std::uint32_t version_and_encodings, frames, count;
    };
    constexpr std::uint32_t kUsualForm = 0x3b03'1b01;
    const auto header = file.ValueAt<Header>(segment.p_offset);
    address_ = segment.p_vaddr;
    rows_offset_ = segment.p_offset + sizeof header;
    if (header.version_and_encodings == kUsualForm && header.count < file.size() / sizeof(Row)) size_ = header.count;
  }
}

std::uint64_t FunctionTable::Size(std::uint64_t index) const {
  struct Description {
    std::uint32_t length, common;
    std::int32_t start;  // A distance from itself, in the usual form.
    std::uint32_t size;
  };
  const Row row = RowAt(index);
  const auto description = file_.ValueAt<Description>(OffsetOf(row.description + address_));
  const bool is_usual = std::int64_t{row.description} + 8 + description.start == row.start;
  return is_usual && OffsetOf(row.start + address_) + description.size <= file_.size() ? description.size : 0;
}

std::uint64_t FunctionTable::IndexAt(std::uint64_t offset) const {
  std::uint64_t index = 0;
  for (std::uint64_t step = std::bit_floor(size_); step > 0; step /= 2) {
    if (index + step < size_ && Start(index + step) <= offset) index += step;
  }
  return index;
}

FunctionTable::Row FunctionTable::RowAt(std::uint64_t index) const {
  return file_.ValueAt<Row>(rows_offset_ + index * sizeof(Row));
}

std::uint64_t FunctionTable::OffsetOf(std::uint64_t address) const {
  for (const Elf64_Phdr& segment : segments_) {
    if (address - segment.p_vaddr < segment.p_filesz)
      return std::min(address - segment.p_vaddr + segment.p_offset, file_.size());
  }
  return file_.size();
}

}  // namespace tine::kernel
