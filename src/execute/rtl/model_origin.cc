#include "execute/rtl/model_origin.h"

#include "abi/source_notes.h"

namespace tine {
namespace {

namespace fs = std::filesystem;

fs::path InFolderOf(Dwarf_Die entry, const char* file) {
  Dwarf_Die unit;
  Dwarf_Attribute attribute;
  const char* folder =
      dwarf_formstring(dwarf_attr(dwarf_diecu(&entry, &unit, nullptr, nullptr), DW_AT_comp_dir, &attribute));
  return fs::path(folder == nullptr ? "" : folder) / (file == nullptr ? "" : file);
}

// Verilator names each source for its class, as in "Vtb.cpp", "Vtb__Syms.cpp" and "Vtb_cpu__0.cpp". A main has nothing
// of the design, and some flows write their own.
bool IsSourceOf(std::string_view model, std::string_view name) {
  if (!name.starts_with(model) || name.ends_with("__main.cpp")) return false;
  name.remove_prefix(model.size());
  return name == ".cpp" || (name.starts_with('_') && name.contains("__"));
}

std::multimap<std::string, std::string> SumsOfSources(const std::string& model, const RtlDesign& design,
                                                      const DwarfFile& dwarf) {
  std::multimap<std::string, std::string> sums;
  std::size_t length = 0;
  for (Dwarf_Off at = 0; const char* text = dwarf_getstring(dwarf.dwarf(), at, &length); at += length + 1) {
    std::string_view note(text, length);
    if (!note.starts_with(abi::kSourceNotePrefix)) continue;
    note.remove_prefix(abi::kSourceNotePrefix.size());
    const std::string_view name = note.substr(note.find(' ') + 1);
    const auto fits_better = [&](const RtlModel& other) {
      return other.name.size() > model.size() && IsSourceOf(other.name, name);
    };
    if (IsSourceOf(model, name) && std::ranges::none_of(design.models, fits_better))
      sums.emplace(name, note.substr(0, note.find(' ')));
  }
  return sums;
}

// Its base class is declared in ROOT/include/verilated.h.
fs::path VerilatorRootOf(Dwarf_Die symbols) {
  for (Dwarf_Die child : ChildrenOf(symbols)) {
    std::optional<Dwarf_Die> base = ReferenceOf(child, DW_AT_type);
    if (dwarf_tag(&child) == DW_TAG_inheritance && base)
      return InFolderOf(*base, dwarf_decl_file(&*base)).parent_path().parent_path();
  }
  return {};
}

}  // namespace

Result<VerilatedFolder> ReadOriginOf(const std::string& model, const RtlDesign& design, const DwarfFile& dwarf,
                                     Dwarf_Die symbols) {
  ModelOrigin origin = {model, SumsOfSources(model, design, dwarf), VerilatorRootOf(symbols)};
  if (!origin.sums.contains(model + ".cpp"))
    return Fail(ErrorKind::kNotFound, "the model was compiled before Tine 0.7.0; build it afresh");
  for (Dwarf_Die unit : UnitsOf(dwarf))
    origin.other_folders.insert(InFolderOf(unit, dwarf_diename(&unit)).lexically_normal().parent_path());
  if (const char* shells = std::getenv("PWD")) origin.other_folders.insert(shells);  // `make -C` leaves it as it was.
  // A compiler's cache may have brought the objects from another folder than the one whose makefile is linking them.
  std::error_code error;
  if (Result<VerilatedFolder> here = ReadVerilatedFolder(fs::current_path(error), origin)) return here;
  return ReadVerilatedFolder(InFolderOf(symbols, dwarf_decl_file(&symbols)).lexically_normal().parent_path(), origin);
}

}  // namespace tine
