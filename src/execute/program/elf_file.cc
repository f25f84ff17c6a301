#include "execute/program/elf_file.h"

#include <algorithm>
#include <cstring>

namespace tine {
namespace {

// Each is rounded up to whole blocks, so without a limit a small file could ask for any amount of work.
constexpr std::size_t kMaxLoads = 16;
constexpr std::size_t kMaxNameBytes = 4096;

Result<> CheckInside(std::uint64_t file_bytes, std::uint64_t offset, std::uint64_t size) {
  if (offset <= file_bytes && size <= file_bytes - offset) return {};
  return Fail(ErrorKind::kBadInput, "the program file is cut short or corrupted; copy or build it again");
}

struct File {
  std::uint64_t size;
  const ElfFile::Read& read;
};

template <class T>
Result<std::vector<T>> ReadTable(const File& file, std::uint64_t offset, std::size_t count) {
  TRY(CheckInside(file.size, offset, count * sizeof(T)));
  return ElementsOf<T>(TRY(file.read(offset, count * sizeof(T))));
}

std::string_view NameAt(ByteView strings, std::size_t offset) {
  const std::string_view rest = AsText(strings).substr(std::min(offset, strings.size()), kMaxNameBytes);
  return rest.substr(0, rest.find('\0'));
}

Result<Elf64_Ehdr> ReadHeader(const File& file) {
  if (file.size < SELFMAG || AsText(TRY(file.read(0, SELFMAG))) != ELFMAG) return FailAsForeign("not an executable");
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

Result<std::vector<ElfFile::Load>> ListLoads(const File& file, const Elf64_Ehdr& header) {
  std::vector<ElfFile::Load> loads;
  std::uint64_t total_bytes = 0;
  for (const Elf64_Phdr& load : TRY(ReadTable<Elf64_Phdr>(file, header.e_phoff, header.e_phnum))) {
    if (load.p_type != PT_LOAD || load.p_memsz == 0) continue;
    if (load.p_filesz > 0) TRY(CheckInside(file.size, load.p_offset, load.p_filesz));
    loads.push_back({load});
    total_bytes += load.p_filesz;
  }
  if (loads.size() > kMaxLoads) return FailAsForeign("too many segments");
  if (total_bytes > file.size) return FailAsCorrupted("its segments overlap");
  return loads;
}

Result<std::vector<ElfFile::Section>> ListSections(const File& file, const Elf64_Ehdr& header) {
  std::vector<ElfFile::Section> sections;
  std::uint64_t total_bytes = 0;
  for (const Elf64_Shdr& section : TRY(ReadTable<Elf64_Shdr>(file, header.e_shoff, header.e_shnum))) {
    sections.push_back({{}, section});
    if (section.sh_type == SHT_NOBITS) continue;
    TRY(CheckInside(file.size, section.sh_offset, section.sh_size));
    total_bytes += section.sh_size;
  }
  if (total_bytes > file.size) return FailAsCorrupted("its sections overlap");
  return sections;
}

Result<std::vector<ElfFile::Symbol>> ReadSymbols(ElfFile& elf, const ElfFile::Read& read) {
  std::vector<ElfFile::Symbol> symbols;
  const auto table = std::ranges::find(elf.sections, ".symtab", &ElfFile::Section::name);
  if (table == elf.sections.end()) return symbols;
  if (table->header.sh_link >= elf.sections.size()) return FailAsCorrupted("bad symbol table");
  TRY(elf.ReadSection(read, *table));
  TRY(elf.ReadSection(read, elf.sections[table->header.sh_link]));
  const ByteView names = elf.sections[table->header.sh_link].bytes;
  for (const Elf64_Sym& symbol : ElementsOf<Elf64_Sym>(table->bytes)) {
    const int type = ELF64_ST_TYPE(symbol.st_info);
    if (type != STT_FUNC && type != STT_OBJECT) continue;
    symbols.push_back({NameAt(names, symbol.st_name), symbol.st_value, symbol.st_size, type == STT_FUNC,
                       ELF64_ST_BIND(symbol.st_info) == STB_LOCAL});
  }
  return symbols;
}

}  // namespace

Result<ElfFile> ElfFile::Parse(ByteView file) {
  const Read read = [file](std::uint64_t offset, std::uint64_t size) { return file.subspan(offset, size); };
  ElfFile elf = TRY(ParseHeaders(file.size(), read));
  elf.file = file;
  TRY(elf.ReadContents(read, [](const Section&) { return true; }));
  return elf;
}

Result<ElfFile> ElfFile::ParseHeaders(std::uint64_t file_bytes, const Read& read) {
  const File file{file_bytes, read};
  const Elf64_Ehdr header = TRY(ReadHeader(file));
  ElfFile elf{.file_bytes = file_bytes};
  elf.loads = TRY(ListLoads(file, header));
  elf.sections = TRY(ListSections(file, header));
  TRY(elf.ReadSection(read, elf.sections[header.e_shstrndx]));
  const ByteView names = elf.sections[header.e_shstrndx].bytes;
  for (Section& section : elf.sections) section.name = NameAt(names, section.header.sh_name);
  return elf;
}

Result<> ElfFile::ReadContents(const Read& read, const std::function<bool(const Section&)>& is_wanted) {
  for (Load& load : loads) {
    if (load.header.p_filesz > 0) load.bytes = TRY(read(load.header.p_offset, load.header.p_filesz));
  }
  for (Section& section : sections) {
    if (is_wanted(section)) TRY(ReadSection(read, section));
  }
  symbols = TRY(ReadSymbols(*this, read));
  return {};
}

Result<> ElfFile::ReadSection(const Read& read, Section& section) const {
  const Elf64_Shdr& header = section.header;
  if (header.sh_type == SHT_NOBITS || section.bytes.size() == header.sh_size) return {};
  for (const Load& load : loads) {
    const std::uint64_t start = header.sh_offset - load.header.p_offset;
    if (start > load.bytes.size() || header.sh_size > load.bytes.size() - start) continue;
    section.bytes = load.bytes.subspan(start, header.sh_size);
    return {};
  }
  section.bytes = TRY(read(header.sh_offset, header.sh_size));
  return {};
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
