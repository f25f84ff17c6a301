#include "execute/command/kernel_file.h"

#include <elf.h>

#include <cstring>
#include <optional>

#include "abi/command.h"

namespace tine {
namespace {

using abi::command::kKernelAddress;
using abi::command::kKernelBytes;

constexpr std::size_t kMostSegments = 16;

bool Fits(std::uint64_t offset, std::uint64_t size, std::uint64_t room) {
  return offset <= room && size <= room - offset;
}

template <class T>
std::optional<T> ReadAt(ByteView bytes, std::uint64_t offset) {
  if (!Fits(offset, sizeof(T), bytes.size())) return std::nullopt;
  T value;
  std::memcpy(&value, &bytes[offset], sizeof value);
  return value;
}

std::unexpected<Error> FailAsNoKernel() {
  return Fail(ErrorKind::kBadInput, "the job's kernel is damaged, or is not Tine's; install Tine again");
}

}  // namespace

Result<KernelFile> KernelFile::Parse(ByteView file) {
  const auto elf = ReadAt<Elf64_Ehdr>(file, 0);
  if (!elf || std::memcmp(elf->e_ident, ELFMAG, SELFMAG) != 0 || elf->e_phnum > kMostSegments) return FailAsNoKernel();
  KernelFile kernel;
  kernel.entry_ = elf->e_entry;
  for (std::uint64_t i = 0; i < elf->e_phnum; ++i) {
    const auto segment = ReadAt<Elf64_Phdr>(file, elf->e_phoff + i * sizeof(Elf64_Phdr));
    if (!segment) return FailAsNoKernel();
    if (segment->p_type != PT_LOAD) continue;
    const std::uint64_t offset = segment->p_vaddr - kKernelAddress;
    if (!Fits(segment->p_offset, segment->p_filesz, file.size()) || segment->p_filesz > segment->p_memsz ||
        !Fits(offset, segment->p_memsz, kKernelBytes)) {
      return FailAsNoKernel();
    }
    kernel.segments_.push_back({offset, file.subspan(segment->p_offset, segment->p_filesz)});
  }
  if (kernel.segments_.empty() || kernel.segments_[0].offset != 0 || kernel.entry_ - kKernelAddress >= kKernelBytes) {
    return FailAsNoKernel();
  }
  const auto header = ReadAt<abi::command::KernelHeader>(kernel.segments_[0].bytes, 0);
  if (!header || header->magic != abi::command::KernelHeader{}.magic) return FailAsNoKernel();
  if (header->version > abi::command::kVersion) {
    return Fail(ErrorKind::kBadInput, "the job's kernel is of version {}, and this release runs up to {}; upgrade it",
                header->version, abi::command::kVersion);
  }
  return kernel;
}

Result<> KernelFile::CopyTo(const Fd& shared_file) const {
  for (const Segment& segment : segments_) TRY(shared_file.WriteAt(segment.offset, segment.bytes));
  return {};
}

}  // namespace tine
