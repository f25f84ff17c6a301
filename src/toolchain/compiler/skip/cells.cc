#include "toolchain/compiler/skip/cells.h"

#include <llvm/ADT/MapVector.h>
#include <llvm/IR/Module.h>
#include <llvm/IR/Operator.h>

#include "toolchain/compiler/skip/helpers.h"

namespace tine::skip {
namespace {

using llvm::dyn_cast;

constexpr std::uint64_t kMostComparedBytes = 2048;
// Past this, comparing the one entry that is written beats comparing the array.
constexpr std::uint64_t kMostWholeArrayBytes = 64;
constexpr int kMostChoices = 256;
constexpr std::uint64_t kVectorWordBytes = 4;
// Verilator checks where a select begins, and all of a wide one that it reads. One that it writes may be any width.
constexpr std::uint64_t kMostReadOverhangBytes = 8;

// 0 unless it is plain data.
std::uint64_t WordBytes(llvm::Type* type) {
  if (type->isIntegerTy() || type->isDoubleTy()) return (type->getPrimitiveSizeInBits() + 7) / 8;
  std::optional<std::uint64_t> least;
  for (llvm::Type* part : type->subtypes()) least = std::min(least.value_or(UINT64_MAX), WordBytes(part));
  return least.value_or(0);
}

}  // namespace

struct Cells::Address {
  llvm::Value* base = nullptr;
  std::int64_t offset_bytes = 0;  // Up to the first variable index.
  llvm::GetElementPtrInst* last_index = nullptr;
  std::int64_t later_bytes = 0;  // After that.
  bool picks_word = false;       // Some index may be among the words of a wide vector.

  bool is_indexed() const { return last_index != nullptr; }
};

// A member of a module, or a local variable.
struct Cells::Object {
  std::uint32_t scope;
  llvm::AllocaInst* local;
  Member member;
  std::uint64_t offset_bytes;  // Of the address, in the object.
  bool is_fixed_pointer = false;
};

Cells::Cells(llvm::Function& function, const llvm::DICompositeType& module, Modules& modules)
    : function_(function),
      module_(module),
      modules_(modules),
      scopes_{{{abi::skip::Scope::kLocals, 0, 0}, module.getName(), &modules.MembersOf(module)}} {}

bool Cells::Trace(llvm::Value* value, Address address, llvm::SmallVectorImpl<Address>& found, int depth) {
  while (auto* element = dyn_cast<llvm::GEPOperator>(value)) {
    llvm::MapVector<llvm::Value*, llvm::APInt> strides;
    llvm::APInt constant(64, 0);
    if (!element->isInBounds() || !element->collectOffset(function_.getDataLayout(), 64, strides, constant))
      return false;
    if (!strides.empty()) {
      const std::int64_t later_bytes = std::exchange(address.offset_bytes, 0);
      if (!address.is_indexed())
        address = {.last_index = cast<llvm::GetElementPtrInst>(element), .later_bytes = later_bytes};
      address.picks_word |= llvm::is_contained(llvm::make_second_range(strides), kVectorWordBytes);
    }
    address.offset_bytes += constant.getSExtValue();
    value = element->getPointerOperand();
  }
  if (depth > kMostChoices || found.size() > kMostChoices) return false;
  // An index can be checked against only one object.
  if (address.is_indexed() && llvm::isa<llvm::PHINode, llvm::SelectInst>(value)) return false;
  const auto trace = [&](llvm::Value* choice) { return Trace(choice, address, found, depth + 1); };
  if (auto* choice = dyn_cast<llvm::PHINode>(value)) return llvm::all_of(choice->incoming_values(), trace);
  if (auto* choice = dyn_cast<llvm::SelectInst>(value))
    return llvm::all_of(llvm::drop_begin(choice->operands()), trace);
  address.base = value;
  found.push_back(address);
  return address.offset_bytes >= 0;
}

std::uint32_t Cells::ScopeOf(std::int64_t base, std::uint64_t offset, const llvm::DICompositeType& type,
                             llvm::StringRef name) {
  const auto [entry, is_new] = scope_numbers_.try_emplace({base, offset}, scopes_.size());
  if (is_new) scopes_.push_back({{base, offset, HashOfClass(type.getName())}, name, &modules_.MembersOf(type)});
  return entry->second;
}

std::optional<Cells::Object> Cells::ObjectAt(const Address& address) {
  std::uint64_t offset = address.offset_bytes;
  if (auto* local = dyn_cast<llvm::AllocaInst>(address.base)) {
    const std::uint64_t size_bytes = *local->getAllocationSize(function_.getDataLayout());
    const std::uint64_t word_bytes = WordBytes(local->getAllocatedType());
    if (given_up_.contains(local) || word_bytes == 0 || offset >= size_bytes) return std::nullopt;
    return Object{kLocalsScope, local, {local_names_.lookup(local), 0, size_bytes, word_bytes, nullptr}, offset};
  }
  std::int64_t base = abi::skip::Scope::kSelf;
  const llvm::DICompositeType* type = &module_;
  llvm::StringRef name = module_.getName();
  if (auto* load = dyn_cast<llvm::LoadInst>(address.base)) {
    llvm::APInt at(64, 0);
    const llvm::Value* holder =
        load->getPointerOperand()->stripAndAccumulateInBoundsConstantOffsets(function_.getDataLayout(), at);
    const Member* pointer = holder == function_.getArg(0) ? modules_.MemberAt(module_, at.getZExtValue()) : nullptr;
    type = pointer == nullptr ? nullptr : modules_.FixedTargetOf(module_, *pointer);
    if (type == nullptr) return std::nullopt;
    base = at.getSExtValue();
    name = pointer->name;
  } else if (address.base != function_.getArg(0)) {
    return std::nullopt;
  }
  const Member* member = modules_.MemberAt(*type, offset);
  if (member == nullptr) return std::nullopt;
  std::uint64_t module_offset = 0;
  if (modules_.AsModule(type) == nullptr) {  // It is the table of all modules.
    type = modules_.AsModule(member->type);
    if (type == nullptr) return Object{.scope = 0, .local = nullptr, .member = {}, .offset_bytes = 0};
    name = member->name;
    module_offset = member->offset_bytes;
    member = modules_.MemberAt(*type, offset -= module_offset);
    if (member == nullptr) return std::nullopt;
  }
  const bool is_fixed_pointer = base == abi::skip::Scope::kSelf && modules_.FixedTargetOf(*type, *member) != nullptr;
  return Object{ScopeOf(base, module_offset, *type, name), nullptr, *member, offset - member->offset_bytes,
                is_fixed_pointer};
}

CellId Cells::CellOf(const Object& object, std::uint64_t offset_bytes, std::uint64_t size_bytes) {
  offset_bytes += object.member.offset_bytes;
  const auto [entry, is_new] = cell_numbers_.try_emplace({object.scope, object.local, offset_bytes}, cells_.size());
  if (is_new) {
    cells_.push_back({object.scope, object.local, offset_bytes, size_bytes, object.member.name,
                      object.member.size_bytes > kMostComparedBytes});
  }
  return entry->second;
}

void Cells::AddCells(const Object& object, std::uint64_t begin, std::uint64_t end,
                     llvm::SmallVectorImpl<CellId>& cells) {
  const Member& member = object.member;
  if (member.size_bytes > kMostComparedBytes) return cells.push_back(CellOf(object, 0, 1));
  for (std::uint64_t at = begin - (begin % member.word_bytes); at < end; at += member.word_bytes) {
    cells.push_back(CellOf(object, at, member.word_bytes));
  }
}

Target Cells::Find(llvm::Value* address, std::optional<std::uint64_t> size_bytes) {
  llvm::SmallVector<Address, 1> choices;
  if (!Trace(address, {}, choices)) return {.kind = Target::kUnknown};
  Target target;
  for (const Address& choice : choices) {
    if (IsConstantData(*choice.base)) continue;
    const std::optional<Object> object = ObjectAt(choice);
    if (!object) return {.kind = Target::kUnknown};
    const Member& member = object->member;
    if (member.word_bytes == 0) {
      if (!object->is_fixed_pointer) target.kind = Target::kOpaque;
      continue;
    }
    if (object->offset_bytes + size_bytes.value_or(0) > member.size_bytes) return {.kind = Target::kUnknown};
    if (choice.is_indexed()) {
      const auto least = static_cast<std::int64_t>(choice.offset_bytes - object->offset_bytes - choice.later_bytes);
      const auto room = static_cast<std::int64_t>(member.size_bytes - size_bytes.value_or(1));
      target.bounds.push_back({choice.last_index, least, least + room, object->local});
    }
    const bool is_whole = choice.is_indexed() || !size_bytes;
    const std::uint64_t begin = is_whole ? 0 : object->offset_bytes;
    const std::uint64_t end = is_whole ? member.size_bytes : begin + *size_bytes;
    AddCells(*object, begin, end, target.cells);
    if (choices.size() != 1 || member.size_bytes > kMostComparedBytes) continue;
    target.is_exact = !is_whole && begin % member.word_bytes == 0 && end % member.word_bytes == 0;
    target.is_array_entry = choice.is_indexed() && member.size_bytes > kMostWholeArrayBytes && member.type != nullptr &&
                            member.type->getName().starts_with("VlUnpacked") &&
                            !whole_arrays_.contains(target.cells.front());
  }
  return target;
}

llvm::SmallVector<CellId> Cells::Neighbours(llvm::Value* address, bool is_written) {
  llvm::SmallVector<Address, 1> choices;
  llvm::SmallVector<CellId> found;
  if (!Trace(address, {}, choices)) return found;
  for (const Address& choice : choices) {
    std::optional<Object> object = choice.picks_word ? ObjectAt(choice) : std::nullopt;
    if (!object || object->local != nullptr || object->member.word_bytes == 0) continue;
    const std::uint64_t begin = object->member.offset_bytes + object->member.size_bytes;
    const std::uint64_t widest = Modules::WidestVectorBytes(object->member.type);
    const std::uint64_t end = begin + (is_written ? widest : std::min(widest, kMostReadOverhangBytes));
    const std::vector<Member>& members = *scopes_[object->scope].members;
    auto next = std::ranges::lower_bound(members, begin, {}, &Member::offset_bytes);
    for (; next != members.end() && next->offset_bytes < end; ++next) {
      object->member = *next;
      if (next->word_bytes != 0) AddCells(*object, 0, std::min(next->size_bytes, end - next->offset_bytes), found);
    }
  }
  return found;
}

std::optional<abi::skip::Scope> Cells::FixedPlace(llvm::Value* address) {
  llvm::SmallVector<Address, 1> choices;
  if (!Trace(address, {}, choices) || choices.size() != 1 || choices.front().is_indexed()) return std::nullopt;
  const auto offset_bytes = static_cast<std::uint64_t>(choices.front().offset_bytes);
  if (choices.front().base == function_.getArg(0)) return abi::skip::Scope{abi::skip::Scope::kSelf, offset_bytes, 0};
  auto* load = dyn_cast<llvm::LoadInst>(choices.front().base);
  const std::optional<Object> pointer =
      load != nullptr && Trace(load->getPointerOperand(), {}, choices) && choices.size() == 2 ? ObjectAt(choices.back())
                                                                                              : std::nullopt;
  if (!pointer || !pointer->is_fixed_pointer) return std::nullopt;
  return abi::skip::Scope{static_cast<std::int64_t>(pointer->member.offset_bytes), offset_bytes, 0};
}

llvm::StringRef Cells::MemberName(llvm::Value* address) {
  llvm::SmallVector<Address, 1> choices;
  const std::optional<Object> object = Trace(address, {}, choices) ? ObjectAt(choices.front()) : std::nullopt;
  return object && object->local == nullptr ? object->member.name : "";
}

std::vector<CellId> Cells::Representatives() const {
  // Only the table's own modules are known to lie apart.
  llvm::DenseMap<std::uint64_t, std::int64_t> base_of_class;
  llvm::DenseSet<std::uint64_t> ambiguous;
  for (const auto& [place, name, members] : scopes_) {
    if (base_of_class.try_emplace(place.module_class, place.base).first->second != place.base) {
      ambiguous.insert(place.module_class);
    }
  }
  llvm::DenseMap<std::pair<std::uint64_t, std::uint64_t>, CellId> first;
  std::vector<CellId> representatives;
  for (const Cell& cell : cells_) {
    const std::uint64_t module_class = scopes_[cell.scope].place.module_class;
    const auto own = static_cast<CellId>(representatives.size());
    representatives.push_back(ambiguous.contains(module_class)
                                  ? first.try_emplace({module_class, cell.offset_bytes}, own).first->second
                                  : own);
  }
  return representatives;
}

}  // namespace tine::skip
