#include "execute/rtl/describe_design.h"

#include <fmt/format.h>

#include "abi/simulator.h"
#include "execute/dwarf/entries.h"
#include "execute/dwarf/type.h"
#include "execute/rtl/scattered.h"
#include "execute/rtl/verilated_folder.h"
#include "execute/rtl/verilog_tokens.h"

namespace tine {
namespace {

namespace fs = std::filesystem;
using Kind = RtlVariable::Kind;

constexpr std::size_t kMostAssignments = 12;

std::string_view NameOf(Dwarf_Die entry) {
  const char* name = dwarf_diename(&entry);
  return name == nullptr ? "" : name;
}

fs::path FolderOf(Dwarf_Die unit, std::string_view file) {
  Dwarf_Attribute attribute;
  const char* folder = dwarf_formstring(dwarf_attr(&unit, DW_AT_comp_dir, &attribute));
  return (fs::path(folder == nullptr ? "" : folder) / file).lexically_normal().parent_path();
}

struct Field {
  std::string name;
  std::uint64_t offset;
  Dwarf_Die entry;
};

// Verilator puts a large module's variables in any number of anonymous structs.
void AddFields(Dwarf_Die record, std::uint64_t offset, std::vector<Field>& fields) {
  for (Dwarf_Die child : ChildrenOf(record)) {
    const std::optional<std::uint64_t> place = NumberOf(child, DW_AT_data_member_location);
    if (dwarf_tag(&child) != DW_TAG_member || !place || !Type::Of(child)) continue;
    if (NameOf(child).empty()) {
      AddFields(*ReferenceOf(child, DW_AT_type), offset + *place, fields);
    } else {
      fields.push_back({std::string(NameOf(child)), offset + *place, child});
    }
  }
}

std::vector<Field> FieldsOf(Dwarf_Die record, std::uint64_t offset = 0) {
  std::vector<Field> fields;
  AddFields(record, offset, fields);
  return fields;
}

// Verilator wraps a hierarchical block in RTL of its own, which keeps a pointer to it.
bool IsOfWrapper(std::string_view name) { return name.ends_with("__V"); }

// Only those that fit the sizes which the program has.
void SetBounds(RtlVariable& variable, Elaboration::Shape shape) {
  using Bounds = RtlVariable::Bounds;
  if (!std::ranges::equal(variable.words, shape.unpacked, {}, &RtlVariable::Dimension::count, &Bounds::count)) return;
  for (std::size_t i = 0; i < variable.words.size(); ++i)
    variable.words[i].low = std::min(shape.unpacked[i].left, shape.unpacked[i].right);
  if (variable.kind != Kind::kBits) return;
  std::uint64_t bits_of_each = variable.bits;
  for (const Bounds& bounds : shape.packed) {
    if (bits_of_each % bounds.count() != 0) return;
    bits_of_each /= bounds.count();
  }
  if (bits_of_each != 1 && !shape.ends_in_struct) return;
  if (shape.ends_in_struct || shape.packed.empty()) shape.packed.emplace_back(bits_of_each - 1, 0);
  if (!variable.range) variable.range = shape.packed.size() == 1 ? shape.packed[0] : Bounds(variable.bits - 1, 0);
  variable.packed = std::move(shape.packed);
}

// An archive may have cut its date to seconds, and some build systems give every file a date in 1970 or 1980.
bool IsOlderThan(const fs::path& file, FileDate date) {
  constexpr std::int64_t kEarliestTrueSeconds = 1'000'000'000;
  const FileDate own = DateOf(file);
  return own.first > kEarliestTrueSeconds && (own.second == 0 ? own.first < date.first : own < date);
}

// For each of the program's abi::ModelClasses.
std::vector<fs::path> InputsWithModels(std::span<const LinkedSection> sections) {
  std::vector<fs::path> inputs;
  for (const LinkedSection& section : sections) {
    if (section.name == abi::kModelsSection)
      inputs.insert(inputs.end(), section.range.size() / sizeof(abi::ModelClass), PathOf(section.file));
  }
  return inputs;
}

class ModelDescriber {
 public:
  ModelDescriber(const ElfFile& program, const DwarfFile& dwarf, RtlModel& model)
      : program_(program), units_(UnitsOf(dwarf)), model_(model) {
    std::ranges::partition(units_, [&](Dwarf_Die unit) { return NameOf(unit).contains(model.name); });
  }

  // `input` is the object or archive that had the model.
  Result<> Run(const fs::path& input) {
    if (model_.name.empty())
      return Fail(ErrorKind::kNotFound, "the model was compiled before Tine 0.4.0; build it afresh");
    const std::string all_instances = model_.name + "__Syms";
    std::optional<Dwarf_Die> symbols = FindDefinition(all_instances);
    Dwarf_Die unit;
    if (!symbols || dwarf_decl_file(&*symbols) == nullptr ||
        dwarf_diecu(&*symbols, &unit, nullptr, nullptr) == nullptr) {
      return Fail(ErrorKind::kNotFound,
                  "the program has no debug information for the class {}; compile the model without -g0 or -g1",
                  all_instances);
    }
    std::set<fs::path> other_folders;
    for (const Dwarf_Die& other : units_) other_folders.insert(FolderOf(other, NameOf(other)));
    if (const char* shells = std::getenv("PWD")) other_folders.insert(shells);  // `make -C` leaves it as it was.
    // A compiler's cache may have brought the objects from another folder than the one whose makefile is linking them.
    std::error_code error;
    const bool is_made_here =
        fs::exists(model_.name + "__ALL.a", error) && fs::exists(model_.name + "__verFiles.dat", error);
    Result<VerilatedFolder> read =
        ReadVerilatedFolder(is_made_here ? fs::current_path(error) : FolderOf(unit, dwarf_decl_file(&*symbols)),
                            model_.name, other_folders);
    if (!read) {
      return Fail(ErrorKind::kNotFound,
                  "Verilator's output was gone when the program was linked ({}); keep it until then",
                  read.error().message);
    }
    if (IsOlderThan(input, read->written_at)) {
      return Fail(ErrorKind::kNotFound,
                  "Verilator wrote its output again after {} was made; give each build of the model its own --Mdir",
                  input.native());
    }
    folder_ = *std::move(read);
    model_.unconfirmed = folder_.elaboration ? "" : folder_.elaboration.error().message;

    const std::vector<Field> instances = FieldsOf(*symbols);
    const auto root = std::ranges::find(instances, "TOP", &Field::name);
    if (root == instances.end())
      return Fail(ErrorKind::kNotFound, "{} has no TOP; verilate without --protect-ids", all_instances);
    model_.top = TopOf(*root);
    model_.time_exponent = folder_.code.time_exponent().value_or(model_.time_exponent);
    model_.declared = folder_.rtl.DeclaredNames();
    for (const Field& instance : instances) paths_.insert(folder_.code.PathOf(instance.name).value_or(""));
    for (const Field& instance : instances) {
      if (instance.name == "__Vm_baseCode") model_.trace.base_code_offset = instance.offset - root->offset;
      if (instance.name == "__Vm_activity") AddActivityFlags(instance, instance.offset - root->offset);
      if (instance.name == "TOP" || folder_.code.PathOf(instance.name)) AddInstance(instance, root->offset);
    }
    if (!AddTrace()) model_.trace = {};
    model_.has_unread_trace = model_.trace.signals.empty() && !folder_.code.trace().full_functions().empty();
    for (const auto& [name, members] : scattered_) AddScattered(name, members);
    return {};
  }

 private:
  std::optional<Dwarf_Die> FindDefinition(std::string_view name) const {
    for (const Dwarf_Die& unit : units_) {
      for (Dwarf_Die entry : ChildrenOf(unit)) {
        if (NameOf(entry) == name && dwarf_hasattr(&entry, DW_AT_declaration) == 0) return entry;
      }
    }
    return std::nullopt;
  }

  std::string TopOf(const Field& root) const {
    if (!folder_.top.empty()) return folder_.top;
    for (const Field& field : FieldsOf(*ReferenceOf(root.entry, DW_AT_type))) {
      const std::string name = RtlNameOf(field.name).value_or("");
      if (name.contains('.')) return name.substr(0, name.find('.'));
    }
    return model_.name.substr(model_.name.starts_with('V') ? 1 : 0);
  }

  // A port is the root's, and has no scope.
  std::string InTop(const std::string& name) const { return name.contains('.') ? name : model_.top + "." + name; }

  std::string WholeName(const std::optional<std::string>& path, const std::string& name) const {
    return path ? *path + "." + name : InTop(name);
  }

  bool IsUsed(const Field& instance, const Field& field, bool is_interface) const {
    return folder_.code.Uses(instance.name, field.name) ||
           (is_interface && folder_.code.UsesThroughPointer(field.name));
  }

  std::optional<Elaboration::Shape> ShapeOf(std::string_view name) const {
    return folder_.elaboration ? folder_.elaboration->ShapeOf(name) : std::nullopt;
  }

  std::optional<std::string> NameOfMember(const std::optional<std::string>& path, const std::string& member) const {
    if (std::optional<std::string> name = RtlNameOf(member)) return name;
    const std::vector<std::string> names = PossibleNamesOf(member);
    if (names.empty() || ForcedMemberOf(member)) return std::nullopt;
    const auto exists = [&](const std::string& name) { return ShapeOf(WholeName(path, name)).has_value(); };
    return std::ranges::count_if(names, exists) == 1 ? *std::ranges::find_if(names, exists) : names.back();
  }

  // The other pointers lead to an instance, or to Verilator's own, and never change.
  bool IsVirtualInterface(const Type& pointer, const std::string& name) const {
    const std::string_view target = pointer.Inner() ? pointer.Inner()->name() : "";
    return target.starts_with(model_.name) && !target.ends_with("__Syms") && !target.ends_with("__Vclpkg") &&
           !paths_.contains(name);
  }

  void AddInstance(const Field& instance, std::uint64_t root_offset) {
    const std::optional<std::string> path = folder_.code.PathOf(instance.name);
    const Dwarf_Die module = *ReferenceOf(instance.entry, DW_AT_type);
    const bool is_interface =
        path && std::ranges::any_of(folder_.rtl.Find(*path + ".").modules, &VerilogOutline::Module::is_interface);
    std::vector<Field> fields = FieldsOf(module, instance.offset - root_offset);
    // Ports come first, and so stand for the top module's own copies of them.
    std::ranges::partition(fields, [](const Field& field) { return !field.name.contains("__DOT__"); });
    std::map<std::string, Scattered> scattered;
    for (const Field& field : fields) {
      if (!IsUsed(instance, field, is_interface)) continue;
      const std::optional<RtlBounds> bits = Type::Of(field.entry)->name().starts_with("VlUnpacked<")
                                                ? std::nullopt
                                                : folder_.code.BitsOf(NameOf(module), field.name);
      const RtlPiece piece = {.offset = field.offset, .bits = bits ? bits->count() : 0};
      if (const std::optional<std::string> name = ForcedMemberOf(field.name).and_then(RtlNameOf)) {
        scattered[WholeName(path, *name)].forcing[field.name.substr(ForcedMemberOf(field.name)->size())] = piece;
      } else if (const std::optional<std::string> part =
                     field.name.ends_with("__KET__") && bits ? RtlNameOf(field.name) : std::nullopt) {
        const std::size_t lowest = part->find_last_of("[:") + 1;
        scattered[WholeName(path, part->substr(0, part->rfind('[')))]
            .split[DecimalOf(std::string_view(*part).substr(lowest, part->size() - 1 - lowest)).value_or(INT32_MIN)] =
            piece;
      }
    }
    for (const Field& field : fields) {
      if (field.name == "__Vm_traceActivity") AddActivityFlags(field, field.offset);
      const std::optional<std::string> name = NameOfMember(path, field.name);
      const Type type = *Type::Of(field.entry);
      const bool is_port = name && !path && !name->contains('.');
      if (!is_port && !IsUsed(instance, field, is_interface)) continue;
      if (!name && !IsScratch(field.name))  // So that `diff` says that it has not compared it.
        model_.held.push_back({.name = WholeName(path, Unescaped(field.name)), .kind = Kind::kOther, .bits = 1});
      if (!name || IsOfWrapper(*name) || type.name().starts_with("sc_")) continue;
      if (type.kind() == Type::Kind::kPointer && (is_port || !IsVirtualInterface(type, WholeName(path, *name))))
        continue;
      RtlVariable variable = {.name = WholeName(path, *name), .offset = field.offset};
      if (field.name.ends_with("__KET__")) variable.name = NameOfPiece(variable.name);
      if (!names_.insert(variable.name).second) continue;
      if (const auto found = scattered.find(variable.name); found != scattered.end()) {
        found->second.own_offset = field.offset;
        if (!found->second.forcing.empty()) continue;
      }
      AddVariable(variable, type, folder_.code.BitsOf(NameOf(module), field.name));
    }
    scattered_.merge(scattered);
  }

  void AddScattered(const std::string& name, const Scattered& members) {
    const std::vector<RtlPiece> pieces = PiecesOf(members, ShapeOf(name));
    if (pieces.empty()) {
      if (!members.forcing.empty())
        model_.held.push_back({.name = name, .kind = Kind::kOther, .bits = 1, .is_forced = true});
      return;
    }
    RtlTrace& trace = model_.trace;
    const RtlVariable variable = {.name = name,
                                  .offset = (trace.values_bytes + 7) / 8 * 8,
                                  .bits = static_cast<std::uint32_t>(pieces.back().to_bit + pieces.back().bits)};
    trace.values_bytes = variable.offset + BytesForBits(variable.bits);
    for (const RtlPiece& piece : pieces) trace.pieces.emplace_back(piece).to_bit += 8 * variable.offset;
    model_.assembled.push_back(WithRtl(variable));
    const std::string start_of_pieces = name + "#";
    std::erase_if(model_.held, [&](const RtlVariable& each) { return each.name.starts_with(start_of_pieces); });
  }

  void AddActivityFlags(const Field& field, std::uint64_t offset) {
    for (std::uint64_t i = 0; i < Type::Of(field.entry)->size_bytes(); ++i)
      model_.trace.activity_flag_offsets.push_back(static_cast<std::int64_t>(offset + i));
    ++activity_fields_;
  }

  void AddVariable(RtlVariable variable, Type type, std::optional<RtlVariable::Bounds> bits) {
    while (type.name().starts_with("VlUnpacked<") || type.kind() == Type::Kind::kArray) {
      const Type array = type.kind() == Type::Kind::kArray || type.Members().empty() ? type : type.Members()[0].type;
      if (!array.Inner() || array.Inner()->size_bytes() == 0) return;
      type = *array.Inner();
      variable.words.push_back({.position = static_cast<std::uint32_t>(variable.name.size()),
                                .count = array.size_bytes() / type.size_bytes(),
                                .stride_bytes = type.size_bytes()});
    }

    if (type.name().starts_with(model_.name) && type.name().contains("__struct")) {
      for (const Type::Member& member : type.Members()) {
        RtlVariable part = variable;
        part.name += "." + RtlNameOf(member.name).value_or(std::string(member.name));
        part.offset += member.offset_bytes;
        AddVariable(std::move(part), member.type, folder_.code.BitsOf(type.name(), member.name));
      }
      return;
    }
    variable.is_event = type.name() == "VlEvent" || type.name() == "VlAssignableEvent";
    if (type.name() == "VlEvent") {
      for (const Type::Member& member : type.Members()) {
        if (member.name == "m_triggered")
          model_.trace.event_flag_offsets.push_back(variable.offset + member.offset_bytes);
      }
    }
    variable.bits = 64;
    if (bits && (type.kind() == Type::Kind::kUnsigned || type.name().starts_with("VlWide<"))) {
      variable.bits = bits->count();
      variable.lowest_bit = std::min(bits->left, bits->right);
    } else if (type.kind() == Type::Kind::kFloat) {
      variable.kind = Kind::kReal;
    } else {
      variable.kind = type.name().starts_with("basic_string<") ? Kind::kString : Kind::kOther;
    }
    if (variable.kind != Kind::kString && BytesForBits(variable.bits) != type.size_bytes())
      variable.kind = Kind::kOther;
    if (!variable.Valid()) variable = {.name = variable.name, .kind = Kind::kOther, .bits = 1};
    model_.held.push_back(WithRtl(std::move(variable)));
  }

  RtlVariable WithRtl(RtlVariable variable) {
    const VerilogOutline::Variable in_rtl =
        folder_.rtl.Find(variable.name.substr(0, variable.name.find('[', variable.name.rfind('.'))));
    if (const std::optional<Elaboration::Shape> shape = ShapeOf(variable.name)) SetBounds(variable, *shape);
    const auto [listed, is_new] = assignments_.emplace(in_rtl, model_.assignments.size());
    variable.assignments = listed->second;
    if (is_new) {
      std::vector<std::string> lines = folder_.rtl.AssignmentsTo(in_rtl);
      if (lines.size() > kMostAssignments) {
        lines[kMostAssignments] = fmt::format("and {} more", lines.size() - kMostAssignments);
        lines.resize(kMostAssignments + 1);
      }
      model_.assignments.push_back(fmt::format("{}", fmt::join(lines, ", ")));
    }
    return variable;
  }

  bool AddFunctions(const std::vector<std::string>& names, std::vector<abi::Address>& addresses) const {
    for (const std::string& name : names) {
      const std::string mangled = fmt::format("_Z{}{}P", name.size(), name);
      const auto found =
          std::ranges::find_if(program_.symbols, [&](const auto& each) { return each.name.starts_with(mangled); });
      if (found == program_.symbols.end()) return false;
      addresses.push_back(found->address);
    }
    return true;
  }

  // --trace-structs gives a packed array's lowest index to its lowest bits, even if it is declared as [0:3].
  std::string WithRtlIndices(std::string name) const {
    for (std::size_t open = 0; (open = name.find('[', open + 1)) != std::string::npos;) {
      const std::optional<Elaboration::Shape> array = ShapeOf(std::string_view(name).substr(0, open));
      if (!array || !array->unpacked.empty() || array->packed.empty()) continue;
      const auto [left, right] = array->packed[0];
      const std::size_t length = name.find(']', open) - open - 1;
      const std::optional<std::int64_t> index = DecimalOf(std::string_view(name).substr(open + 1, length));
      if (index && left < right) name.replace(open + 1, length, std::to_string(left - *index + right));
    }
    return name;
  }

  bool AddTrace() {
    const TraceDeclarations& declared = folder_.code.trace();
    RtlTrace& trace = model_.trace;
    if (declared.full_functions().empty() || !AddFunctions(declared.full_functions(), trace.functions) ||
        !AddFunctions(declared.constant_functions(), trace.constant_functions)) {
      return false;
    }
    if (activity_fields_ != 2 || !AddFunctions(declared.change_functions(), trace.change_functions))
      trace.change_functions.clear();
    std::ranges::partition(units_, [](Dwarf_Die unit) { return NameOf(unit).contains("__Trace__"); });
    const std::optional<Dwarf_Die> function = FindDefinition(declared.full_functions()[0]);
    int found = 0;
    for (const Dwarf_Die& parameter : function ? ChildrenOf(*function) : std::vector<Dwarf_Die>()) {
      if (NameOf(parameter) != "bufp" || !Type::Of(parameter) || !Type::Of(parameter)->Inner()) continue;
      for (const Type::Member& member : Type::Of(parameter)->Inner()->Members()) {
        if (member.name == "m_sigs_oldvalp") trace.values_pointer_offset = member.offset_bytes;
        if (member.name == "m_sigs_enabledp" || member.name == "m_symbolp")
          trace.table_pointer_offsets.push_back(member.offset_bytes);
        found += member.name == "m_sigs_oldvalp" || member.name == "m_sigs_enabledp";
      }
    }
    if (found != 2) return false;
    names_.clear();
    for (RtlVariable& signal : declared.Signals()) {
      signal.name = WithRtlIndices(InTop(signal.name));
      trace.values_bytes = std::max(trace.values_bytes, signal.offset + BytesForBits(std::max(signal.bits, 32U)));
      if (IsOfWrapper(signal.name)) continue;
      if (signal.kind != Kind::kOther && signal.Valid() && names_.insert(signal.name).second)
        trace.signals.push_back(WithRtl(std::move(signal)));
    }
    return !trace.signals.empty();
  }

  const ElfFile& program_;
  std::vector<Dwarf_Die> units_;
  RtlModel& model_;
  VerilatedFolder folder_;
  std::unordered_set<std::string> names_;
  std::unordered_set<std::string> paths_;  // Of instances.
  std::map<VerilogOutline::Variable, std::uint32_t> assignments_;
  std::map<std::string, Scattered> scattered_;
  int activity_fields_ = 0;
};

std::string NameOfClassAt(abi::Address address, const ElfFile& program) {
  constexpr std::string_view kPrefix = abi::kModelSymbolPrefix;
  for (const ElfFile::Symbol& symbol : program.symbols) {
    if (symbol.address == address && symbol.name.starts_with(kPrefix))
      return std::string(symbol.name.substr(kPrefix.size()));
  }
  return "";
}

}  // namespace

RtlDesign DescribeDesign(const ElfFile& program, std::span<const LinkedSection> sections) {
  RtlDesign design;
  const abi::Range classes = ModelClassesOf(program).value_or(abi::Range());
  if (classes.empty() || program.LoadedAt(classes.begin).size() < classes.size()) return design;
  const DwarfFile dwarf(program);
  std::vector<fs::path> inputs = InputsWithModels(sections);
  inputs.resize(classes.size() / sizeof(abi::ModelClass));
  for (const abi::ModelClass& model_class :
       ElementsOf<abi::ModelClass>(program.LoadedAt(classes.begin).first(classes.size()))) {
    RtlModel& model =
        design.models.emplace_back(NameOfClassAt(classes.begin + design.models.size() * sizeof model_class, program));
    model.root_pointer_offset = model_class.root_offset;
    if (const Result<> done = ModelDescriber(program, dwarf, model).Run(inputs[design.models.size() - 1]); !done)
      model.lacking = done.error().message;
  }
  return design;
}

}  // namespace tine
