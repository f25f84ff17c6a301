// For the build: gives the empty bench the number of earlier rules. It makes only calls that those had, so an upgraded
// client can run commands on a cluster whose upgrade is not finished.
#include <fcntl.h>

#include <cstdio>

#include "abi/descriptor.h"
#include "base/fd.h"
#include "execute/program/stamp.h"

namespace tine {
namespace {

Result<> Relabel(const std::filesystem::path& path, std::uint64_t rules_version) {
  const Fd fd = TRY(Fd::Open(path, O_RDWR));
  Bytes file(std::filesystem::file_size(path));
  TRY(fd.ReadAt(0, file));
  const ElfFile elf = TRY(ElfFile::Parse(file));
  const ElfFile::Section* section = elf.FindSection(abi::kDescriptorSection);
  if (section == nullptr) return Fail(ErrorKind::kBadInput, "it lacks Tine's runtime");
  TRY(fd.WriteAt(section->header.sh_offset + offsetof(abi::Descriptor, rules_version), BytesOf(rules_version)));
  return StampProgram(path);
}

}  // namespace
}  // namespace tine

int main(int argc, char** argv) {
  if (argc != 3) return 2;
  const tine::Result<> done = tine::Relabel(argv[1], std::stoull(argv[2]));
  if (!done) std::fprintf(stderr, "%s: %s\n", argv[1], done.error().message.c_str());
  return done ? 0 : 1;
}
