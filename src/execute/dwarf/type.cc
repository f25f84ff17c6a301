#include "execute/dwarf/type.h"

#include <algorithm>

#include "execute/dwarf/entries.h"
#include "execute/program/symbols.h"

namespace tine {
namespace {

constexpr int kMaxBases = 256;

std::string_view NameOf(Dwarf_Die entry) {
  const char* name = dwarf_diename(&entry);
  return name == nullptr ? "" : name;
}

Type::Kind KindOfEncoding(std::uint64_t encoding, std::string_view name) {
  switch (encoding) {
    case DW_ATE_boolean:
      return Type::Kind::kBool;
    case DW_ATE_signed_char:  // Only plain char is text: int8_t is a number.
    case DW_ATE_signed:
      return name == "char" ? Type::Kind::kChar : Type::Kind::kSigned;
    case DW_ATE_unsigned_char:
    case DW_ATE_unsigned:
    case DW_ATE_UTF:
      return Type::Kind::kUnsigned;
    case DW_ATE_float:
      return Type::Kind::kFloat;
    default:
      return Type::Kind::kOther;
  }
}

// DWARF 2 gives even a constant as an expression.
std::optional<std::uint64_t> ByteOffsetOf(Dwarf_Die member) {
  if (const auto bytes = NumberOf(member, DW_AT_data_member_location)) return bytes;
  Dwarf_Attribute location;
  Dwarf_Op* first = nullptr;
  std::size_t count = 0;
  if (dwarf_getlocation(dwarf_attr(&member, DW_AT_data_member_location, &location), &first, &count) != 0 ||
      count != 1 || first->atom != DW_OP_plus_uconst) {
    return std::nullopt;
  }
  return first->number;
}

// Counted from the least significant bit of the record's first byte.
std::optional<std::uint64_t> BitOffsetOf(Dwarf_Die member) {
  if (const auto bits = NumberOf(member, DW_AT_data_bit_offset)) return bits;
  const std::optional<std::uint64_t> bytes = ByteOffsetOf(member);
  // A union's members need not say. A static member has no offset, and that of a virtual base is not a constant.
  if (!bytes && (dwarf_hasattr(&member, DW_AT_data_member_location) || dwarf_hasattr(&member, DW_AT_declaration))) {
    return std::nullopt;
  }
  const std::optional<std::uint64_t> from_top = NumberOf(member, DW_AT_bit_offset);
  if (!from_top) return bytes.value_or(0) * 8;
  return (bytes.value_or(0) + dwarf_bytesize(&member)) * 8 - *from_top - dwarf_bitsize(&member);
}

bool HasIndexTemplateIn(Dwarf_Die scope, std::string_view record, int depth_left) {
  return depth_left > 0 && std::ranges::any_of(ChildrenOf(scope), [&](Dwarf_Die child) {
           const int tag = dwarf_tag(&child);
           if (tag == DW_TAG_subprogram) return NameOf(child).starts_with("operator[]<") && NameOf(scope) == record;
           // The compiler leaves this for instances that it may optimise away.
           if (tag == DW_TAG_unspecified_type) return NameOf(child) == "__tine_own_index_of_" + std::string(record);
           const bool is_scope = tag == DW_TAG_namespace || tag == DW_TAG_class_type || tag == DW_TAG_structure_type;
           return is_scope && HasIndexTemplateIn(child, record, depth_left - 1);
         });
}

// A template is described only by its instances, in the files that use them.
bool HasIndexTemplate(Dwarf_Die record) {
  constexpr int kMostDepth = 16;
  if (HasIndexTemplateIn(record, NameOf(record), 1)) return true;
  Dwarf* const dwarf = dwarf_cu_getdwarf(record.cu);
  Dwarf_Die file;
  for (Dwarf_CU* unit = nullptr; dwarf_get_units(dwarf, unit, &unit, nullptr, nullptr, &file, nullptr) == 0;) {
    if (HasIndexTemplateIn(file, NameOf(record), kMostDepth)) return true;
  }
  return false;
}

}  // namespace

std::optional<Type> Type::Of(Dwarf_Die entry) {
  std::optional<Dwarf_Die> type = ReferenceOf(entry, DW_AT_type);
  if (!type || dwarf_peel_type(&*type, &*type) != 0) return std::nullopt;
  return Type(*type, 0);
}

Type::Kind Type::kind() const {
  switch (dwarf_tag(&entry_)) {
    case DW_TAG_base_type:
      return KindOfEncoding(NumberOf(entry_, DW_AT_encoding).value_or(0), name());
    case DW_TAG_enumeration_type:
      return Kind::kEnum;
    case DW_TAG_pointer_type:
    case DW_TAG_reference_type:
    case DW_TAG_rvalue_reference_type:
      return Kind::kPointer;
    case DW_TAG_array_type:
      return Kind::kArray;
    case DW_TAG_structure_type:
    case DW_TAG_class_type:
    case DW_TAG_union_type:
      return Kind::kRecord;
    default:
      return Kind::kOther;
  }
}

std::string_view Type::name() const { return NameOf(entry_); }

std::vector<std::uint64_t> Type::Extents() const {
  std::vector<std::uint64_t> extents;
  for (const Dwarf_Die& range : ChildrenOf(entry_)) {
    extents.push_back(NumberOf(range, DW_AT_count).value_or(NumberOf(range, DW_AT_upper_bound).value_or(-1) + 1));
  }
  return extents;
}

std::uint64_t Type::size_bytes() const {
  Dwarf_Word size = 0;
  if (dwarf_aggregate_size(&entry_, &size) != 0) return 0;
  if (dimension_ == 0) return size;
  const std::vector<std::uint64_t> extents = Extents();
  for (std::size_t i = 0; i < dimension_; ++i) size = extents[i] == 0 ? 0 : size / extents[i];
  return size;
}

std::optional<Type> Type::Inner() const {
  if (kind() == Kind::kArray && dimension_ + 1 < Extents().size()) return Type(entry_, dimension_ + 1);
  return Of(entry_);
}

bool Type::is_reference() const { return kind() == Kind::kPointer && dwarf_tag(&entry_) != DW_TAG_pointer_type; }
bool Type::is_complete() const { return dwarf_hasattr(&entry_, DW_AT_declaration) == 0; }

std::vector<Type::Member> Type::Members() const {
  std::vector<Member> members;
  int records_left = kMaxBases;
  AddMembers(name(), 0, records_left, members);
  return members;
}

void Type::AddMembers(std::string_view owner, std::uint64_t offset_bytes, int& records_left,
                      std::vector<Member>& members) const {
  if (--records_left < 0) return;
  for (Dwarf_Die child : ChildrenOf(entry_)) {
    const bool is_base = dwarf_tag(&child) == DW_TAG_inheritance;
    const std::optional<Type> type = is_base || dwarf_tag(&child) == DW_TAG_member ? Of(child) : std::nullopt;
    if (!type) continue;
    const std::optional<std::uint64_t> bit = BitOffsetOf(child);
    if (is_base && (!bit || !type->is_complete())) {
      members.push_back({.name = type->name(), .type = *type, .owner = owner, .opaque = true});
    } else if (bit && NameOf(child).empty()) {
      type->AddMembers(is_base ? type->name() : owner, offset_bytes + *bit / 8, records_left, members);
    } else if (bit) {
      members.push_back({NameOf(child), *type, offset_bytes + *bit / 8, static_cast<unsigned>(*bit % 8),
                         static_cast<unsigned>(NumberOf(child, DW_AT_bit_size).value_or(0)), owner});
    }
  }
}

bool Type::Declares(std::string_view name, int& records_left) const {
  return --records_left >= 0 && std::ranges::any_of(ChildrenOf(entry_), [&](Dwarf_Die child) {
    const int tag = dwarf_tag(&child);
    if (tag != DW_TAG_member && tag != DW_TAG_variable && tag != DW_TAG_subprogram) return false;
    if (tag != DW_TAG_member || !NameOf(child).empty()) return NameOf(child) == name;
    const std::optional<Type> anonymous = Of(child);
    return anonymous && anonymous->Declares(name, records_left);
  });
}

void Type::AddOwners(std::string_view name, const Member& self, int& records_left, std::vector<Member>& owners) const {
  if (!is_complete() || Declares(name, records_left) || records_left < 0 ||
      (name == "operator[]" && HasIndexTemplate(entry_))) {
    owners.push_back(self);
    owners.back().opaque |= !is_complete() || records_left < 0;
    return;
  }
  for (Dwarf_Die child : ChildrenOf(entry_)) {
    const std::optional<Type> base = dwarf_tag(&child) == DW_TAG_inheritance ? Of(child) : std::nullopt;
    if (!base) continue;
    const std::optional<std::uint64_t> bit = BitOffsetOf(child);
    const Member inner = {
        .type = *base, .offset_bytes = self.offset_bytes + bit.value_or(0) / 8, .opaque = self.opaque || !bit};
    base->AddOwners(name, inner, records_left, owners);
  }
}

Result<Type::Member> Type::OwnerOf(std::string_view name) const {
  std::vector<Member> owners;
  int records_left = kMaxBases;
  if (kind() == Kind::kRecord) AddOwners(name, {.type = *this}, records_left, owners);
  if (owners.empty()) return Fail(ErrorKind::kBadInput, "there is no member '{}'", name);
  const std::string first = Printable(owners[0].type.name());
  if (owners.size() > 1) {
    return Fail(ErrorKind::kBadInput, "'{}' could be {}'s or {}'s; name the class, as in {}::{}", name, first,
                Printable(owners[1].type.name()), first, name);
  }
  if (owners[0].opaque) {
    return Fail(ErrorKind::kBadInput, "where {} keeps '{}' is not known; use `tine debug`", first, name);
  }
  return owners[0];
}

std::optional<std::string> Type::EnumeratorFor(std::uint64_t value, unsigned bits) const {
  const std::uint64_t mask = bits >= 64 ? ~0ULL : (1ULL << bits) - 1;
  for (const Dwarf_Die& enumerator : ChildrenOf(entry_)) {
    const std::optional<std::uint64_t> its = NumberOf(enumerator, DW_AT_const_value);
    if (its && ((*its ^ value) & mask) == 0) return Printable(NameOf(enumerator));
  }
  return std::nullopt;
}

}  // namespace tine
