// A program file with forged headers, symbols, code and debug information, and a checksum to match.

#include "choices.h"
#include "execute/dwarf/backtrace.h"
#include "execute/dwarf/value_text.h"
#include "execute/program/stamp.h"
#include "execute/program/testing/specimen.h"
#include "target.h"

namespace tine::fuzz {
namespace {

// Most of the file is padding, so changes are aimed at the tables and the sections.
std::vector<ByteView> PartsOf(const ElfFile& elf) {
  std::vector<ByteView> parts = {elf.file.first(1024), elf.file.last(elf.sections.size() * sizeof(Elf64_Shdr))};
  for (const ElfFile::Section& section : elf.sections) {
    if (!section.bytes.empty()) parts.push_back(section.bytes);
  }
  return parts;
}

Bytes Forge(Choices& choices) {
  const ByteView original = Specimen()->elf().file;
  static const std::vector<ByteView> parts = PartsOf(Specimen()->elf());
  Bytes file = ToBytes(original);
  while (!choices.done()) {
    const ByteView part = choices.OneOf(parts);
    const std::size_t at = part.data() - original.data() + choices.Below(part.size());
    const std::uint64_t value = choices.OneIn(2) ? choices.Below(256) : choices.Number();
    std::memcpy(&file[at], &value, std::min(file.size() - at, 1UL << choices.Below(4)));
  }
  const std::filesystem::path path = FreshFolder() / "program";
  WriteWhole(path, file);
  return StampProgram(path) ? ReadWhole(path) : file;
}

Result<> ReadNoise(abi::Address address, MutableByteView bytes) {
  std::ranges::fill(bytes, address / 8);
  return {};
}

}  // namespace

void Try(ByteView input) {
  Choices choices(input);
  const Result<std::shared_ptr<const Program>> loaded = Program::Load(Forge(choices));
  if (!loaded) return;
  const Program& program = **loaded;
  for (const char* function : {"Spin", "_ZN6design5CountEi"}) {
    StackTop top{};
    top.registers.fill(SpecimenAddress(function) + 4);
    program.DescribeCode(top.registers.back());
    Backtrace(program, top, ReadNoise, 16);
  }
  const Places places(program.elf());
  for (const char* text : {"table", "design::table[3]", "count", "kDescriptor", "kDescriptor.entries[1]"}) {
    if (const Result<Place> place = places.Find(text, ReadNoise)) std::ignore = FormatValue(*place, ReadNoise);
  }
}

}  // namespace tine::fuzz
