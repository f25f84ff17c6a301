#include "execute/program/elf_file.h"

#include <algorithm>
#include <cstring>

namespace tine {
namespace {

// Each is rounded up to whole blocks, so without a limit a small file could ask for any amount of work.
constexpr std::size_t kMaxLoads = 16;
constexpr std::size_t kMaxNameBytes = 4096;

Result<ByteView> Slice(ByteView file, std::uint64_t offset, std::uint64_t size) {
  if (offset > file.size() || size > file.size() - offset) {
    return Fail(ErrorKind::kBadInput, "the program file is cut short or corrupted; copy or build it again");
  }
  return file.subspan(offset, size);
}

// A copy, because nothing in the file need be aligned.
template <class T>
Result<std::vector<T>> ReadTable(ByteView file, std::uint64_t offset, std::size_t count) {
  const ByteView bytes = TRY(Slice(file, offset, count * sizeof(T)));
  std::vector<T> table(count);
  std::ranges::copy(bytes, reinterpret_cast<std::uint8_t*>(table.data()));
  return table;
}

std::string_view NameAt(ByteView strings, std::size_t offset) {
  const std::string_view rest = AsText(strings).substr(std::min(offset, strings.size()), kMaxNameBytes);
  return rest.substr(0, rest.find('\0'));
}

Result<Elf64_Ehdr> ReadHeader(ByteView file) {
  if (!AsText(file).starts_with(ELFMAG)) return FailAsForeign("not an executable");
  const Elf64_Ehdr header = TRY(ReadTable<Elf64_Ehdr>(file, 0, 1))[0];
  if (header.e_ident[EI_CLASS] != ELFCLASS64 || header.e_ident[EI_DATA] != ELFDATA2LSB ||
      header.e_machine != EM_X86_64 || header.e_type != ET_EXEC) {
    return FailAsForeign("not a static x86-64 executable");
  }
  if (header.e_phentsize != sizeof(Elf64_Phdr) || header.e_shentsize != sizeof(Elf64_Shdr) ||
      header.e_shstrndx >= header.e_shnum) {
    return FailAsCorrupted("bad header");
  }
  return header;
}

Result<std::vector<ElfFile::Load>> ReadLoads(ByteView file, const Elf64_Ehdr& header) {
  std::vector<ElfFile::Load> loads;
  for (const Elf64_Phdr& load : TRY(ReadTable<Elf64_Phdr>(file, header.e_phoff, header.e_phnum))) {
    if (load.p_type != PT_LOAD || load.p_memsz == 0) continue;
    loads.push_back({load, load.p_filesz == 0 ? ByteView() : TRY(Slice(file, load.p_offset, load.p_filesz))});
  }
  if (loads.size() > kMaxLoads) return FailAsForeign("too many segments");
  std::uint64_t total_bytes = 0;
  for (const ElfFile::Load& load : loads) total_bytes += load.bytes.size();
  if (total_bytes > file.size()) return FailAsCorrupted("its segments overlap");
  return loads;
}

Result<std::vector<ElfFile::Section>> ReadSections(ByteView file, const Elf64_Ehdr& header) {
  std::vector<ElfFile::Section> sections;
  std::uint64_t total_bytes = 0;
  for (const Elf64_Shdr& section : TRY(ReadTable<Elf64_Shdr>(file, header.e_shoff, header.e_shnum))) {
    const bool stored = section.sh_type != SHT_NOBITS;
    sections.push_back({{}, section, stored ? TRY(Slice(file, section.sh_offset, section.sh_size)) : ByteView()});
    total_bytes += sections.back().bytes.size();
  }
  if (total_bytes > file.size()) return FailAsCorrupted("its sections overlap");
  const ByteView names = sections[header.e_shstrndx].bytes;
  for (ElfFile::Section& section : sections) section.name = NameAt(names, section.header.sh_name);
  return sections;
}

Result<std::vector<ElfFile::Symbol>> ReadSymbols(const ElfFile& elf) {
  std::vector<ElfFile::Symbol> symbols;
  const ElfFile::Section* table = elf.FindSection(".symtab");
  if (table == nullptr) return symbols;
  if (table->header.sh_link >= elf.sections.size()) return FailAsCorrupted("bad symbol table");
  const ByteView names = elf.sections[table->header.sh_link].bytes;
  for (const Elf64_Sym& symbol : TRY(ReadTable<Elf64_Sym>(table->bytes, 0, table->bytes.size() / sizeof(Elf64_Sym)))) {
    const int type = ELF64_ST_TYPE(symbol.st_info);
    if (type != STT_FUNC && type != STT_OBJECT) continue;
    symbols.push_back({NameAt(names, symbol.st_name), symbol.st_value, symbol.st_size, type == STT_FUNC,
                       ELF64_ST_BIND(symbol.st_info) == STB_LOCAL});
  }
  return symbols;
}

}  // namespace

Result<ElfFile> ElfFile::Parse(ByteView file) {
  const Elf64_Ehdr header = TRY(ReadHeader(file));
  ElfFile elf{.file = file};
  elf.loads = TRY(ReadLoads(file, header));
  elf.sections = TRY(ReadSections(file, header));
  elf.symbols = TRY(ReadSymbols(elf));
  return elf;
}

const ElfFile::Section* ElfFile::FindSection(std::string_view name) const {
  const auto found = std::ranges::find(sections, name, &Section::name);
  return found == sections.end() ? nullptr : &*found;
}

ByteView ElfFile::LoadedAt(std::uint64_t address) const {
  for (const Load& load : loads) {
    const std::uint64_t offset = address - load.header.p_vaddr;
    if (offset < load.bytes.size()) return load.bytes.subspan(offset);
  }
  return {};
}

std::unexpected<Error> FailAsForeign(std::string_view why) {
  return Fail(ErrorKind::kBadInput, "not a Tine program ({}); build it with `tine c++`", why);
}

std::unexpected<Error> FailAsCorrupted(std::string_view why) {
  return Fail(ErrorKind::kBadInput, "the program file is corrupted ({}); copy or build it again", why);
}

}  // namespace tine
