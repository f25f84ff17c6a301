#include "execute/program/clues.h"

#include <algorithm>
#include <cstring>

namespace tine {
namespace {

std::int32_t Int32At(ByteView bytes, std::size_t at) {
  std::int32_t value = 0;
  if (at + sizeof value <= bytes.size()) std::memcpy(&value, &bytes[at], sizeof value);
  return value;
}

// By the unwinder's tables, which a stripped file still has.
std::vector<abi::Range> IndexedFunctions(const ElfFile& elf) {
  constexpr std::size_t kHeaderBytes = 12, kEntryBytes = 8, kSizeOffset = 12, kWideSizeOffset = 16;
  const ElfFile::Section* index = elf.FindSection(".eh_frame_hdr");
  if (index == nullptr) return {};
  // lld leaves room for entries that it then drops.
  const std::size_t count = static_cast<std::uint32_t>(Int32At(index->bytes, kHeaderBytes - 4));
  const std::size_t end = std::min(index->bytes.size(), kHeaderBytes + count * kEntryBytes);
  std::vector<abi::Range> functions;
  for (std::size_t at = kHeaderBytes; at + kEntryBytes <= end; at += kEntryBytes) {
    const abi::Address begin = index->header.sh_addr + Int32At(index->bytes, at);
    const ByteView entry = elf.LoadedAt(index->header.sh_addr + Int32At(index->bytes, at + 4));
    // With -mcmodel=large the fields are twice as wide. The code comes after the tables, so the high half is zero.
    const bool is_wide = Int32At(entry, kSizeOffset) == 0 && Int32At(entry, kWideSizeOffset + 4) == 0;
    functions.push_back({begin, begin + std::max(0, Int32At(entry, is_wide ? kWideSizeOffset : kSizeOffset))});
  }
  return functions;
}

}  // namespace

CodeClues CluesIn(const ElfFile& elf, std::span<const abi::Address> entries) {
  CodeClues clues{.functions = IndexedFunctions(elf)};
  for (const abi::Address entry : entries) clues.functions.push_back({entry, entry});
  for (const abi::Range& function : clues.functions) clues.vouched.push_back(function.begin);
  for (const ElfFile::Symbol& symbol : elf.symbols) {
    const std::uint64_t size = symbol.function ? symbol.size : std::max<std::uint64_t>(symbol.size, 1);
    (symbol.function ? clues.functions : clues.variables).push_back({symbol.address, symbol.address + size});
  }
  for (const ElfFile::Section& section : elf.sections) {
    if ((section.header.sh_flags & SHF_ALLOC) == 0 || section.name.starts_with(".eh_frame")) continue;
    if (section.name == kLabelsSection) continue;
    const std::size_t misaligned = -section.header.sh_addr % sizeof(abi::Address);
    if (misaligned >= section.bytes.size()) continue;
    clues.data.push_back({section.header.sh_addr + misaligned, section.bytes.subspan(misaligned)});
  }
  return clues;
}

}  // namespace tine
