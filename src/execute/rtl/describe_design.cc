#include "execute/rtl/describe_design.h"

#include <fmt/format.h>

#include "abi/simulator.h"
#include "execute/dwarf/entries.h"
#include "execute/dwarf/type.h"
#include "execute/rtl/model_origin.h"
#include "execute/rtl/ports.h"
#include "execute/rtl/scattered.h"

namespace tine {
namespace {

using Kind = RtlVariable::Kind;

std::string_view NameOf(Dwarf_Die entry) {
  const char* name = dwarf_diename(&entry);
  return name == nullptr ? "" : name;
}

struct Field {
  std::string name;
  std::uint64_t offset;
  Dwarf_Die entry;
};

// Verilator groups variables and instances in any number of structs and unions, whose types have no names.
void AddFields(Dwarf_Die record, std::uint64_t offset, std::vector<Field>& fields) {
  for (Dwarf_Die child : ChildrenOf(record)) {
    const std::optional<std::uint64_t> place = NumberOf(child, DW_AT_data_member_location);
    if (dwarf_tag(&child) != DW_TAG_member || !place || !Type::Of(child)) continue;
    if (Dwarf_Die type = *ReferenceOf(child, DW_AT_type);
        NameOf(type).empty() && dwarf_hasattr(&type, DW_AT_type) == 0) {
      AddFields(type, offset + *place, fields);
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

class ModelDescriber {
 public:
  ModelDescriber(const ElfFile& program, const DwarfFile& dwarf, RtlModel& model)
      : program_(program), dwarf_(dwarf), units_(UnitsOf(dwarf)), model_(model) {
    std::ranges::partition(units_, [&](Dwarf_Die unit) { return NameOf(unit).contains(model.name); });
  }

  Result<> Run(const RtlDesign& design) {
    if (model_.name.empty())
      return Fail(ErrorKind::kNotFound, "the model was compiled before Tine 0.4.0; build it afresh");
    const std::string all_instances = model_.name + "__Syms";
    std::optional<Dwarf_Die> symbols = FindDefinition(all_instances);
    if (!symbols || dwarf_decl_file(&*symbols) == nullptr) {
      return Fail(ErrorKind::kNotFound,
                  "the program has no debug information for the class {}; compile the model without -g0 or -g1",
                  all_instances);
    }
    folder_ = TRY(ReadOriginOf(model_.name, design, dwarf_, *symbols));
    model_.unconfirmed = folder_.unconfirmed;
    rtl_ = folder_.elaboration.get();

    const std::vector<Field> instances = FieldsOf(*symbols);
    const auto root = std::ranges::find(instances, "TOP", &Field::name);
    if (root == instances.end())
      return Fail(ErrorKind::kNotFound, "{} has no TOP; verilate without --protect-ids", all_instances);
    model_.top = TopOf(*root);
    model_.time_exponent = folder_.code.time_exponent().value_or(model_.time_exponent);
    if (rtl_ != nullptr) model_.declared = rtl_->DeclaredNames();
    for (const Field& instance : instances) paths_.insert(folder_.code.PathOf(instance.name).value_or(""));
    for (const Field& instance : instances) {
      if (instance.name == "__Vm_baseCode") model_.trace.base_code_offset = instance.offset - root->offset;
      if (instance.name == "__Vm_activity") AddActivityFlags(instance, instance.offset - root->offset);
      if (instance.name == "TOP" || folder_.code.PathOf(instance.name)) AddInstance(instance, root->offset);
    }
    if (!AddTrace()) model_.trace = {};
    model_.has_unread_trace = model_.trace.signals.empty() && !folder_.code.trace().full_functions().empty();
    std::set<std::string> assembled_parts;
    for (auto& [name, members] : scattered_) {
      if (AddScattered(name, members)) assembled_parts.merge(members.parts);
    }
    std::erase_if(model_.held, [&](const RtlVariable& each) { return assembled_parts.contains(each.name); });
    if (rtl_ != nullptr) model_.outputs = OutputsByOtherNames(model_, rtl_->Outputs());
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
    return rtl_ == nullptr ? std::nullopt : rtl_->ShapeOf(name);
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

  // If that member is an element or a member of an array or a struct, into which Verilator has decomposed that.
  std::optional<Elaboration::Part> ComponentAt(std::string_view name, std::uint64_t bits) const {
    const auto part = rtl_ != nullptr && rtl_->decomposes() ? rtl_->PartAt(name) : std::nullopt;
    const bool is_one = part && part->variable != name && (part->word == name || part->shape.bits == bits);
    return is_one && !part->may_be_a_bit ? part : std::nullopt;
  }

  // Notes the variable of which that member is a piece, if it is one.
  void NotePiece(const std::string& name, RtlPiece piece, std::map<std::string, Scattered>& scattered) const {
    const std::size_t open = name.rfind('[');
    std::string word;
    std::int64_t lowest_bit = 0;
    if (const std::optional<Elaboration::Part> part = ComponentAt(name, piece.bits)) {
      if (part->word == name) return;
      word = part->word;
      lowest_bit = static_cast<std::int64_t>(part->lowest_bit);
    } else if (name.ends_with(']') && rtl_ != nullptr) {
      const std::optional<Elaboration::Part> whole = rtl_->PartAt(std::string_view(name).substr(0, open));
      if (!whole || rtl_->PartAt(name).value_or(*whole).may_be_a_bit) return;
      const std::size_t lowest = name.find_last_of("[:") + 1;
      word = whole->word;
      lowest_bit = static_cast<std::int64_t>(whole->lowest_bit) +
                   DecimalOf(std::string_view(name).substr(lowest, name.size() - 1 - lowest)).value_or(INT32_MIN);
    } else {
      return;
    }
    scattered[word].split[lowest_bit] = piece;
    scattered[word].parts.insert({name, NameOfPiece(name)});
  }

  void AddInstance(const Field& instance, std::uint64_t root_offset) {
    const std::optional<std::string> path = folder_.code.PathOf(instance.name);
    const Dwarf_Die module = *ReferenceOf(instance.entry, DW_AT_type);
    const bool is_interface = path && rtl_ != nullptr && rtl_->IsInterface(*path);
    std::vector<Field> fields = FieldsOf(module, instance.offset - root_offset);
    // Ports come first, and so stand for the top module's own copies of them.
    std::ranges::partition(fields, [](const Field& field) { return !field.name.contains("__DOT__"); });
    std::map<std::string, Scattered> scattered;
    std::set<std::string, std::less<>> used;
    for (const Field& field : fields) {
      if (!IsUsed(instance, field, is_interface)) continue;
      const std::optional<RtlBounds> bits = Type::Of(field.entry)->name().starts_with("VlUnpacked<")
                                                ? std::nullopt
                                                : folder_.code.BitsOf(NameOf(module), field.name);
      const RtlPiece piece = {.offset = field.offset, .bits = bits ? bits->count() : 0};
      if (const std::optional<std::string> forced = ForcedMemberOf(field.name).and_then(RtlNameOf)) {
        scattered[WholeName(path, *forced)].forcing[field.name.substr(ForcedMemberOf(field.name)->size())] = piece;
      } else if (const std::optional<std::string> name = RtlNameOf(field.name)) {
        used.insert(WholeName(path, *name));
        if (bits) NotePiece(WholeName(path, *name), piece, scattered);
      }
    }
    for (const Field& field : fields) {
      if (field.name == "__Vm_traceActivity" || field.name == "__VtraceActivity") AddActivityFlags(field, field.offset);
      const std::optional<std::string> name = NameOfMember(path, field.name);
      const Type type = *Type::Of(field.entry);
      const bool is_port = name && !path && !name->contains('.');
      if (!is_port && !IsUsed(instance, field, is_interface)) {
        // Only the tree tells whether a virtual interface may lead here. `diff` must not pass over it in silence.
        if (rtl_ == nullptr && path && name && folder_.code.UsesThroughPointer(field.name))
          model_.held.push_back({.name = WholeName(path, *name), .kind = Kind::kOther, .bits = 1});
        continue;
      }
      if (!name && !IsScratch(field.name))  // So that `diff` says that it has not compared it.
        model_.held.push_back({.name = WholeName(path, Unescaped(field.name)), .kind = Kind::kOther, .bits = 1});
      if (name) NoteIfBlock(WholeName(path, *name), field.offset);
      if (!name || IsOfWrapper(*name) || type.name().starts_with("sc_")) continue;
      if (type.kind() == Type::Kind::kPointer && (is_port || !IsVirtualInterface(type, WholeName(path, *name))))
        continue;
      RtlVariable variable = {.name = WholeName(path, *name), .offset = field.offset};
      const std::optional<RtlBounds> bits = folder_.code.BitsOf(NameOf(module), field.name);
      const std::optional<Elaboration::Part> part = ComponentAt(variable.name, bits ? bits->count() : 0);
      if (part && used.contains(part->variable)) continue;  // Tracing has the model keep the whole up to date too.
      if (!part && field.name.ends_with("__KET__")) variable.name = NameOfPiece(variable.name);
      if (!names_.insert(variable.name).second) continue;
      if (const auto found = scattered.find(variable.name); found != scattered.end()) {
        found->second.own_offset = field.offset;
        if (!found->second.forcing.empty()) continue;
      }
      AddVariable(variable, type, bits);
    }
    scattered_.merge(scattered);
  }

  void NoteIfBlock(const std::string& name, std::uint64_t offset) {
    constexpr std::string_view kHandle = ".handle__V";
    if (!name.ends_with(kHandle)) return;
    const std::string path = name.substr(0, name.size() - kHandle.size());
    model_.blocks.push_back({path, rtl_ == nullptr ? "" : rtl_->ModuleOf(path), offset});
  }

  // False if its members do not make it up.
  bool AddScattered(const std::string& name, const Scattered& members) {
    const std::vector<RtlPiece> pieces = PiecesOf(members, ShapeOf(name));
    if (pieces.empty()) {
      if (!members.forcing.empty())
        model_.held.push_back({.name = name, .kind = Kind::kOther, .bits = 1, .is_forced = true});
      return false;
    }
    RtlTrace& trace = model_.trace;
    const RtlVariable variable = {.name = name,
                                  .offset = (trace.values_bytes + 7) / 8 * 8,
                                  .bits = static_cast<std::uint32_t>(pieces.back().to_bit + pieces.back().bits)};
    trace.values_bytes = variable.offset + BytesForBits(variable.bits);
    for (const RtlPiece& piece : pieces) trace.pieces.emplace_back(piece).to_bit += 8 * variable.offset;
    model_.assembled.push_back(WithRtl(variable));
    return true;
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
    if (rtl_ == nullptr) return variable;
    if (const std::optional<Elaboration::Shape> shape = ShapeOf(variable.name)) SetBounds(variable, *shape);
    const std::string lines = fmt::to_string(fmt::join(rtl_->LinesOf(variable.name), ", "));
    const auto [listed, is_new] = assignments_.emplace(lines, model_.assignments.size());
    variable.assignments = listed->second;
    if (is_new) model_.assignments.push_back(lines);
    variable.drive_rank = rtl_->DriveRankOf(variable.name);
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
  const DwarfFile& dwarf_;
  std::vector<Dwarf_Die> units_;
  RtlModel& model_;
  VerilatedFolder folder_;
  const Elaboration* rtl_ = nullptr;  // The folder's, if it has one.
  std::unordered_set<std::string> names_;
  std::unordered_set<std::string> paths_;  // Of instances.
  std::unordered_map<std::string, std::uint32_t> assignments_;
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

RtlDesign DescribeDesign(const ElfFile& program) {
  RtlDesign design;
  const abi::Range classes = ModelClassesOf(program).value_or(abi::Range());
  if (classes.empty() || program.LoadedAt(classes.begin).size() < classes.size()) return design;
  const DwarfFile dwarf(program);
  for (const abi::ModelClass& model_class :
       ElementsOf<abi::ModelClass>(program.LoadedAt(classes.begin).first(classes.size()))) {
    RtlModel& model =
        design.models.emplace_back(NameOfClassAt(classes.begin + design.models.size() * sizeof model_class, program));
    model.root_pointer_offset = model_class.root_offset;
  }
  for (RtlModel& model : design.models) {
    if (const Result<> done = ModelDescriber(program, dwarf, model).Run(design); !done)
      model.lacking = done.error().message;
  }
  PutInLinesOfBlocks(design);
  return design;
}

std::vector<std::string> GapsIn(const RtlModel& model) {
  std::vector<std::string> gaps;
  if (!model.lacking.empty())
    gaps.push_back(fmt::format("`tine peek`, `blame`, `wave` and `diff` will not know {}'s signals: {}", model.name,
                               model.lacking));
  if (!model.unconfirmed.value_or("").empty()) {
    gaps.push_back(
        fmt::format("`tine peek` will not know the indices of {}'s signals, nor `tine blame` their lines: {}",
                    model.name, *model.unconfirmed));
  }
  if (model.has_unread_trace)
    gaps.push_back(
        fmt::format("{}'s wires will be missing: Tine cannot read how this Verilator traces them", model.name));
  return gaps;
}

}  // namespace tine
