#include "toolchain/compiler/skip/modules.h"

#include <llvm/BinaryFormat/Dwarf.h>
#include <llvm/Support/xxhash.h>

namespace tine::skip {
namespace {

using llvm::DICompositeType;
using llvm::DIDerivedType;
using llvm::DIType;
using llvm::dyn_cast_or_null;
namespace dwarf = llvm::dwarf;

constexpr llvm::StringLiteral kTablePointer = "vlSymsp";

const DIType* Bare(const DIType* type) {
  while (const auto* derived = dyn_cast_or_null<DIDerivedType>(type)) {
    if (!llvm::is_contained({dwarf::DW_TAG_typedef, dwarf::DW_TAG_const_type}, derived->getTag())) break;
    type = derived->getBaseType();
  }
  return type;
}

const DIType* PointeeOf(const DIType* type) {
  const auto* pointer = dyn_cast_or_null<DIDerivedType>(Bare(type));
  return pointer != nullptr && pointer->getTag() == dwarf::DW_TAG_pointer_type ? Bare(pointer->getBaseType()) : nullptr;
}

}  // namespace

std::uint64_t Modules::WordBytes(const DIType* type) {
  type = Bare(type);
  if (llvm::isa_and_nonnull<llvm::DIBasicType>(type)) return type->getSizeInBits() / 8;
  const auto* composite = dyn_cast_or_null<DICompositeType>(type);
  if (composite == nullptr || composite->isForwardDecl()) return 0;
  if (composite->getTag() == dwarf::DW_TAG_array_type) return WordBytes(composite->getBaseType());
  if (const auto known = word_bytes_.find(type); known != word_bytes_.end()) return known->second;
  std::optional<std::uint64_t> least;
  for (const llvm::DINode* element : composite->getElements()) {
    const auto* part = dyn_cast_or_null<DIDerivedType>(element);
    if (part == nullptr || part->isStaticMember()) continue;
    const bool is_plain = part->getTag() == dwarf::DW_TAG_member && !part->isBitField();
    least = std::min(least.value_or(UINT64_MAX), is_plain ? WordBytes(part->getBaseType()) : 0);
  }
  return word_bytes_[type] = least.value_or(0);
}

std::uint64_t Modules::WidestVectorBytes(const DIType* type) {
  const auto* composite = dyn_cast_or_null<DICompositeType>(Bare(type));
  if (composite == nullptr) return 0;
  if (composite->getName().starts_with("VlWide<")) return composite->getSizeInBits() / 8;
  std::uint64_t most = WidestVectorBytes(composite->getBaseType());
  for (const llvm::DINode* element : composite->getElements()) {
    const auto* part = dyn_cast_or_null<DIDerivedType>(element);
    if (part != nullptr && part->getTag() == dwarf::DW_TAG_member && !part->isStaticMember())
      most = std::max(most, WidestVectorBytes(part->getBaseType()));
  }
  return most;
}

void Modules::AddMembers(const DICompositeType& type, std::uint64_t offset_bytes, std::vector<Member>& members) {
  for (const llvm::DINode* element : type.getElements()) {
    const auto* entry = dyn_cast_or_null<DIDerivedType>(element);
    if (entry == nullptr || entry->isStaticMember()) continue;
    if (entry->getTag() != dwarf::DW_TAG_member && entry->getTag() != dwarf::DW_TAG_inheritance) continue;
    const std::uint64_t offset = offset_bytes + (entry->getOffsetInBits() / 8);
    const DIType* bare = Bare(entry->getBaseType());
    const auto* group = dyn_cast_or_null<DICompositeType>(bare);
    if (group != nullptr && entry->getName().empty()) {
      AddMembers(*group, offset, members);
    } else {
      members.push_back({entry->getName(), offset, entry->getSizeInBits() / 8, WordBytes(bare), bare});
    }
  }
}

const std::vector<Member>& Modules::MembersOf(const DICompositeType& type) {
  const auto [entry, is_new] = members_.try_emplace(&type);
  if (is_new) {
    AddMembers(type, 0, entry->second);
    std::ranges::sort(entry->second, {}, &Member::offset_bytes);
  }
  return entry->second;
}

const Member* Modules::MemberAt(const DICompositeType& type, std::uint64_t offset_bytes) {
  const std::vector<Member>& members = MembersOf(type);
  const auto next = std::ranges::upper_bound(members, offset_bytes, {}, &Member::offset_bytes);
  return next != members.begin() && offset_bytes - next[-1].offset_bytes < next[-1].size_bytes ? &next[-1] : nullptr;
}

const DICompositeType* Modules::AsModule(const DIType* type) {
  const auto* composite = dyn_cast_or_null<DICompositeType>(type);
  if (composite == nullptr) return nullptr;
  const auto [entry, is_new] = is_module_.try_emplace(type);
  if (is_new) {
    entry->second = llvm::any_of(MembersOf(*composite), [](const Member& one) { return one.name == kTablePointer; });
  }
  return entry->second ? composite : nullptr;
}

// A virtual interface has the same type, but only an instance is in the table under its parent's name and its own.
bool Modules::NamesInstance(const DICompositeType& module, const Member& member) {
  const Member* pointer = TablePointerOf(module);
  if (pointer == nullptr) return false;
  const std::vector<Member>& instances = MembersOf(*TargetOf(*pointer));
  const auto parent = std::ranges::find(instances, &module, &Member::type);
  if (parent == instances.end()) return false;
  llvm::StringRef name = member.name;
  name.consume_front("__PVT__");
  return std::ranges::find(instances, (parent->name + "__" + name).str(), &Member::name) != instances.end();
}

const DICompositeType* Modules::FixedTargetOf(const DICompositeType& module, const Member& member) {
  const auto* target = dyn_cast_or_null<DICompositeType>(PointeeOf(member.type));
  if (member.name == kTablePointer || target == nullptr) return target;
  const auto [entry, is_new] = is_fixed_.try_emplace(&member);
  if (is_new) entry->second = AsModule(target) != nullptr && NamesInstance(module, member);
  return entry->second ? target : nullptr;
}

const DICompositeType* Modules::ModuleOf(const llvm::Function& function) {
  const llvm::DISubprogram* definition = function.getSubprogram();
  if (definition == nullptr || definition->getType() == nullptr || function.arg_empty() ||
      function.hasStructRetAttr()) {
    return nullptr;
  }
  const llvm::DITypeRefArray types = definition->getType()->getTypeArray();
  return types.size() < 2 ? nullptr : AsModule(PointeeOf(types[1]));
}

const Member* Modules::TablePointerOf(const DICompositeType& type) {
  const std::vector<Member>& members = MembersOf(type);
  const auto pointer = std::ranges::find(members, kTablePointer, &Member::name);
  return pointer == members.end() || TargetOf(*pointer) == nullptr ? nullptr : &*pointer;
}

const Member* Modules::TablePointerOf(const llvm::Function& method) {
  const llvm::DISubprogram* definition = method.getSubprogram();
  const auto* owner = definition == nullptr ? nullptr : dyn_cast_or_null<DICompositeType>(definition->getScope());
  return owner == nullptr ? nullptr : TablePointerOf(*owner);
}

const DICompositeType* Modules::TargetOf(const Member& pointer) {
  return dyn_cast_or_null<DICompositeType>(PointeeOf(pointer.type));
}

std::size_t Modules::CountSignals(const DICompositeType& table) {
  const auto [count, is_new] = signal_counts_.try_emplace(&table);
  if (!is_new) return count->second;
  for (const Member& instance : MembersOf(table)) {
    if (const DICompositeType* module = AsModule(instance.type))
      count->second += llvm::count_if(MembersOf(*module), [](const Member& one) { return one.word_bytes != 0; });
  }
  return count->second;
}

std::uint64_t HashOfClass(llvm::StringRef name) { return llvm::xxh3_64bits(name) | 1; }

}  // namespace tine::skip
