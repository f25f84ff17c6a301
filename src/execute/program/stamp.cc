#include "execute/program/stamp.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <cstring>

#include "base/fd.h"
#include "base/hash.h"

namespace tine {
namespace {

constexpr std::string_view kStampSection = ".tine.checksum";

using ShortHash = std::array<std::uint8_t, 28>;

struct Stamp {
  std::uint64_t file_bytes;
  ShortHash whole;
  ShortHash loaded;
};
static_assert(sizeof(Stamp) == 64);

ShortHash Shorten(const Hash& hash) {
  ShortHash start;
  std::copy_n(hash.bytes.begin(), start.size(), start.begin());
  return start;
}

Result<std::uint64_t> FindStamp(const ElfFile& elf) {
  const ElfFile::Section* section = elf.FindSection(kStampSection);
  if (section == nullptr || section->bytes.size() != sizeof(Stamp)) return FailAsForeign("it has no checksum");
  return section->header.sh_offset;
}

ShortHash HashWhole(ByteView file, std::uint64_t stamp_offset) {
  return Shorten(HashValues("program file", HashBytes(file.first(stamp_offset)),
                            HashBytes(file.subspan(stamp_offset + sizeof(Stamp)))));
}

// By section, because `strip` rewrites the headers and the padding that segments also hold.
ShortHash HashLoaded(const ElfFile& elf, std::uint64_t file_bytes) {
  std::vector<std::pair<std::uint64_t, Hash>> parts;
  for (const ElfFile::Section& section : elf.sections) {
    if ((section.header.sh_flags & SHF_ALLOC) == 0 || section.bytes.empty() || section.name == kStampSection) continue;
    const ByteView loaded = elf.LoadedAt(section.header.sh_addr);
    parts.emplace_back(section.header.sh_addr, HashBytes(loaded.first(std::min(loaded.size(), section.bytes.size()))));
  }
  std::ranges::sort(parts);
  return Shorten(HashValues("program image", file_bytes, parts));
}

}  // namespace

Result<> StampProgram(const std::filesystem::path& path) {
  const Fd fd = TRY(Fd::Open(path, O_RDWR));
  const off_t size = lseek(fd.get(), 0, SEEK_END);
  if (size < 0) return FailWithErrno(path.native());
  Bytes file(size);
  TRY(fd.ReadAt(0, file));
  const ElfFile elf = TRY(ElfFile::Parse(file));
  const std::uint64_t offset = TRY(FindStamp(elf));
  const Stamp stamp = {file.size(), HashWhole(file, offset), HashLoaded(elf, file.size())};
  return fd.WriteAt(offset, std::bit_cast<std::array<std::uint8_t, sizeof stamp>>(stamp));
}

Result<> CheckStamp(const ElfFile& elf) {
  const std::uint64_t offset = TRY(FindStamp(elf));
  Stamp stamp;
  std::memcpy(&stamp, elf.FindSection(kStampSection)->bytes.data(), sizeof stamp);
  const bool stripped = elf.file.empty() || elf.file.size() < stamp.file_bytes;
  if (stamp.loaded != HashLoaded(elf, stamp.file_bytes) || (!stripped && stamp.whole != HashWhole(elf.file, offset))) {
    return FailAsCorrupted("wrong checksum");
  }
  return {};
}

}  // namespace tine
