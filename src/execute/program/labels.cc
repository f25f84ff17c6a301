#include "execute/program/labels.h"

#include <algorithm>
#include <optional>

namespace tine {
namespace {

template <class T>
std::vector<T> ElementsOf(ByteView bytes) {
  std::vector<T> elements(bytes.size() / sizeof(T));
  std::copy_n(bytes.begin(), elements.size() * sizeof(T), reinterpret_cast<std::uint8_t*>(elements.data()));
  return elements;
}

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

}  // namespace

std::string ScriptForLabels(const ElfFile& with_relocations) {
  const std::vector<ElfFile::Section>& sections = with_relocations.sections;
  const auto has_flag = [&](std::size_t section, std::uint64_t flag) {
    return section < sections.size() && (sections[section].header.sh_flags & flag) != 0;
  };
  const ElfFile::Section* table = with_relocations.FindSection(".symtab");
  const auto symbols = ElementsOf<Elf64_Sym>(table == nullptr ? ByteView() : table->bytes);
  std::vector<abi::Address> labels;
  for (const ElfFile::Section& section : sections) {
    // The unwinder's tables name the start of a function's cold part, where a flag may be live.
    if (section.header.sh_type != SHT_RELA || !has_flag(section.header.sh_info, SHF_ALLOC) ||
        sections[section.header.sh_info].name == ".eh_frame") {
      continue;
    }
    for (const Elf64_Rela& relocation : ElementsOf<Elf64_Rela>(section.bytes)) {
      const std::size_t symbol = ELF64_R_SYM(relocation.r_info);
      if (symbol >= symbols.size() || !has_flag(symbols[symbol].st_shndx, SHF_EXECINSTR)) continue;
      if (const auto address = AddressIn(relocation, symbols[symbol]); address && *address <= UINT32_MAX) {
        labels.push_back(*address);
      }
    }
  }
  std::ranges::sort(labels);
  labels.erase(std::ranges::unique(labels).begin(), labels.end());
  std::string script = fmt::format("SECTIONS {{ {} : {{\n", kLabelsSection);
  for (const abi::Address label : labels) script += fmt::format("LONG({:#x})\n", label);
  return script + "} } INSERT AFTER .tine.private.data\n";
}

std::vector<abi::Address> LabelsOf(const ElfFile& program) {
  const ElfFile::Section* section = program.FindSection(kLabelsSection);
  const auto labels = ElementsOf<std::uint32_t>(section == nullptr ? ByteView() : section->bytes);
  return {labels.begin(), labels.end()};
}

}  // namespace tine
