#include "execute/program/references.h"

#include <optional>

#include "abi/only_code.h"

namespace tine {
namespace {

// The scan finds distances for itself.
std::optional<abi::Address> AddressIn(const Elf64_Rela& relocation, const Elf64_Sym& symbol) {
  switch (ELF64_R_TYPE(relocation.r_info)) {
    case R_X86_64_64:
    case R_X86_64_32:
    case R_X86_64_32S:
    case R_X86_64_GOTOFF64:
      return symbol.st_value + relocation.r_addend;
    case R_X86_64_GOT64:
    case R_X86_64_GOTPCREL:
    case R_X86_64_GOTPCRELX:
    case R_X86_64_REX_GOTPCRELX:
      return symbol.st_value;
    default:
      return std::nullopt;
  }
}

void AddFunction(const ElfFile& program, const Elf64_Rela& relocation, const Elf64_Sym& symbol, References& found) {
  const bool is_wide = ELF64_R_TYPE(relocation.r_info) == R_X86_64_PC64;
  const ByteView size = program.LoadedAt(relocation.r_offset + (is_wide ? 8 : 4));
  const abi::Address begin = symbol.st_value + relocation.r_addend;
  found.only_code.push_back({begin, begin + (size.size() < 4 ? 0 : ElementsOf<std::uint32_t>(size.first(4))[0])});
  const std::uint64_t tag = size.size() >= 12 ? ElementsOf<std::uint64_t>(size.subspan(4, 8))[0] : 0;
  if (tag == abi::kListsExposedSignals || tag == abi::kListsSignalsAndHasOwnShifts)
    found.examined.push_back(found.only_code.back());
  if (tag == abi::kListsSignalsAndHasOwnShifts) found.with_own_shifts.push_back(found.only_code.back());
}

}  // namespace

References References::In(const ElfFile& program) {
  const std::vector<ElfFile::Section>& sections = program.sections;
  const auto has_flag = [&](std::size_t section, std::uint64_t flag) {
    return section < sections.size() && (sections[section].header.sh_flags & flag) != 0;
  };
  const ElfFile::Section* table = program.FindSection(".symtab");
  const auto symbols = ElementsOf<Elf64_Sym>(table == nullptr ? ByteView() : table->bytes);
  References found;
  for (const Elf64_Sym& symbol : symbols) {
    if (!has_flag(symbol.st_shndx, SHF_EXECINSTR) || ELF64_ST_TYPE(symbol.st_info) == STT_SECTION) continue;
    found.symbols.push_back(symbol.st_value);
    if (ELF64_ST_BIND(symbol.st_info) != STB_LOCAL) found.exported.push_back(symbol.st_value);
  }
  for (const ElfFile::Section& section : sections) {
    if (section.header.sh_type != SHT_RELA || !has_flag(section.header.sh_info, SHF_ALLOC)) continue;
    const std::string_view name = sections[section.header.sh_info].name;
    if (name == ".eh_frame") continue;  // It names the start of a function's cold part, where a flag may be live.
    for (const Elf64_Rela& relocation : ElementsOf<Elf64_Rela>(section.bytes)) {
      const std::size_t symbol = ELF64_R_SYM(relocation.r_info);
      if (symbol >= symbols.size() || !has_flag(symbols[symbol].st_shndx, SHF_EXECINSTR)) continue;
      if (name == abi::kOnlyCodeSection) {
        AddFunction(program, relocation, symbols[symbol], found);
      } else if (const auto address = AddressIn(relocation, symbols[symbol])) {
        found.labels.push_back(*address);
      }
    }
  }
  return found;
}

}  // namespace tine
