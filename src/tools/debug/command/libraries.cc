#include "tools/debug/command/libraries.h"

#include <link.h>

#include <algorithm>

namespace tine {
namespace {

constexpr std::size_t kMostSegments = 256;
constexpr std::size_t kMostDynamicEntries = 4096;
constexpr std::size_t kMostLibraries = 8192;

std::uint64_t AddressOf(const void* pointer) { return reinterpret_cast<std::uint64_t>(pointer); }

std::string XmlAttribute(std::string_view text) {
  std::string escaped;
  for (const char byte : text) {
    escaped += std::string_view("<>&\"").contains(byte) ? fmt::format("&#{};", int{byte}) : std::string{byte};
  }
  return escaped;
}

}  // namespace

Result<std::string> Libraries::TakeProgram(const AttachedProcess& process) {
  dynamic_section_ = list_ = programs_entry_ = 0;
  libraries_.clear();
  const std::string mapped = TRY(process.NameProgram());
  std::string name = mapped.starts_with('/') ? mapped : "/" + mapped;  // A memfd's is no path.
  TRY(files_.Copy(process, mapped, name));

  const std::uint64_t segments = TRY(process.FindAuxiliaryValue(AT_PHDR));
  const std::uint64_t count = std::min(TRY(process.FindAuxiliaryValue(AT_PHNUM)), kMostSegments);
  std::uint64_t bias = 0;
  for (std::uint64_t i = 0; i < count; ++i) {
    const Elf64_Phdr segment = TRY(process.Read<Elf64_Phdr>(segments + i * sizeof(Elf64_Phdr))).value_or(Elf64_Phdr());
    if (segment.p_type == PT_PHDR) bias = segments - segment.p_vaddr;  // It comes before the others.
    if (segment.p_type == PT_DYNAMIC) dynamic_section_ = bias + segment.p_vaddr;
    if (segment.p_type != PT_INTERP) continue;
    TRY(Copy(process, TRY(process.ReadPath(bias + segment.p_vaddr)), TRY(process.FindAuxiliaryValue(AT_BASE))));
  }
  return name;
}

Result<std::uint64_t> Libraries::FindList(const AttachedProcess& process) const {
  const Bytes section = TRY(process.ReadSome(dynamic_section_, kMostDynamicEntries * sizeof(Elf64_Dyn)));
  for (std::size_t at = 0; at + sizeof(Elf64_Dyn) <= section.size(); at += sizeof(Elf64_Dyn)) {
    Elf64_Dyn entry;
    std::memcpy(&entry, &section[at], sizeof entry);
    if (entry.d_tag == DT_NULL) break;
    if (entry.d_tag == DT_DEBUG) return entry.d_un.d_ptr;
  }
  return 0;
}

// The file is the one that is mapped at `address`, whatever its name has come to mean since.
Result<std::string> Libraries::Copy(const AttachedProcess& process, const std::string& name, std::uint64_t address) {
  std::string mapped = address != 0 ? TRY(process.NameMappedFile(address)) : "";
  if (name.starts_with('/') && TRY(files_.Copy(process, mapped, name))) return name;
  TRY(files_.Copy(process, mapped, mapped));
  TRY(files_.Copy(process, mapped, fmt::format("{}/{}", kFolderOfRelative, name.substr(name.rfind('/') + 1))));
  return mapped;
}

Result<> Libraries::Update(const AttachedProcess& process) {
  if (list_ == 0) list_ = TRY(FindList(process));
  programs_entry_ = AddressOf(TRY(process.Read<r_debug>(list_)).value_or(r_debug()).r_map);
  std::vector<Library> found;
  std::uint64_t address = programs_entry_;
  for (std::size_t i = 0; address != 0 && i < kMostLibraries; ++i) {
    const link_map entry = TRY(process.Read<link_map>(address)).value_or(link_map());
    Library library = {std::exchange(address, AddressOf(entry.l_next)), entry.l_addr, AddressOf(entry.l_ld)};
    if (library.dynamic_section == 0) continue;
    // If the dynamic linker is the program, gdb takes the one that it runs for a library.
    if (i == 0 && TRY(process.NameMappedFile(library.dynamic_section)) == TRY(process.NameProgram())) continue;
    const auto known = std::ranges::find(libraries_, library.entry, &Library::entry);
    library.name = known != libraries_.end() && known->dynamic_section == library.dynamic_section
                       ? known->name
                       : TRY(Copy(process, TRY(process.ReadPath(AddressOf(entry.l_name))), library.dynamic_section));
    found.push_back(std::move(library));
  }
  libraries_ = std::move(found);
  return {};
}

std::string Libraries::Describe() const {
  std::string xml = R"(<library-list-svr4 version="1.0")";
  xml += programs_entry_ != 0 ? fmt::format(R"( main-lm="{:#x}">)", programs_entry_) : ">";
  for (const auto& [entry, bias, dynamic_section, name] : libraries_) {
    if (!name.starts_with('/')) continue;
    xml += fmt::format(R"(<library name="{}" lm="{:#x}" l_addr="{:#x}" l_ld="{:#x}" lmid="{:#x}"/>)",
                       XmlAttribute(name), entry, bias, dynamic_section, list_);
  }
  return xml + "</library-list-svr4>";
}

}  // namespace tine
