#include "execute/program/testing/specimen.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <cstdlib>

#include "base/check.h"
#include "execute/program/stamp.h"

namespace tine {
namespace {

Bytes ReadWhole(const std::filesystem::path& path) {
  Bytes bytes(std::filesystem::file_size(path));
  CHECK(Fd::Open(path, O_RDONLY).value().ReadAt(0, bytes));
  return bytes;
}

// Puts the bytes in a file of their own, and reads them back once `change` has worked on that.
Bytes ThroughFile(ByteView bytes, void (*change)(const std::string& path)) {
  std::string path = std::filesystem::temp_directory_path() / "tine-specimen-XXXXXX";
  CHECK(Fd(mkstemp(path.data())).WriteAt(0, bytes));
  change(path);
  Bytes changed = ReadWhole(path);
  std::filesystem::remove(path);
  return changed;
}

}  // namespace

Bytes SpecimenFile(void (*edit)(Bytes&)) {
  Bytes file = ReadWhole(SPECIMEN_PATH);
  if (edit != nullptr) edit(file);
  return ThroughFile(file, [](const std::string& path) { CHECK(StampProgram(path)); });
}

Bytes StrippedSpecimenFile() {
  return ThroughFile(SpecimenFile(),
                     [](const std::string& path) { CHECK(std::system(("strip " + path).c_str()) == 0); });
}

std::shared_ptr<const Program> Specimen() {
  static const std::shared_ptr<const Program> program = Program::Load(SpecimenFile()).value();
  return program;
}

abi::Address SpecimenAddress(std::string_view symbol) {
  static const Bytes file = SpecimenFile();
  static const ElfFile elf = ElfFile::Parse(file).value();
  const auto found = std::ranges::find(elf.symbols, symbol, &ElfFile::Symbol::name);
  CHECK(found != elf.symbols.end());
  return found->address;
}

}  // namespace tine
