#include "toolchain/compiler/skip/description.h"

#include <llvm/IR/IRBuilder.h>
#include <llvm/IR/Module.h>

#include <map>

namespace tine::skip {
namespace {

using abi::skip::Use;

std::map<CellId, std::uint16_t> WaysOf(const Chunk& chunk) {
  std::map<CellId, std::uint16_t> ways;
  llvm::DenseMap<CellId, llvm::ArrayRef<Guard>> written_under;
  for (const auto& [statement, effects] : chunk) {
    const llvm::ArrayRef<Guard> guards = statement.guards;
    const auto is_written = [&](CellId cell) {
      const auto found = written_under.find(cell);
      return found != written_under.end() && guards.take_front(found->second.size()) == found->second;
    };
    for (const CellId cell : effects.early_reads) {
      if (!is_written(cell)) ways[cell] |= Use::kReads;
    }
    for (const CellId cell : effects.plain_writes) ways[cell] |= Use::kWrites;
    for (const CellId cell : effects.array_writes) ways[cell] |= Use::kStores;
    for (const CellId cell : effects.sure_writes) {
      if (!is_written(cell)) written_under[cell] = guards;
    }
  }
  return ways;
}

void AddUses(const Chunk& chunk, const Cells& cells, const Frame& kept, std::vector<Use>& all) {
  std::vector<Use> uses;
  for (const auto& [id, ways] : WaysOf(chunk)) {
    const Cell& cell = cells[id];
    if (cell.local != nullptr && !kept.offsets.contains(cell.local)) continue;
    uses.push_back({.offset_bytes = cell.offset_bytes + (cell.local == nullptr ? 0 : kept.offsets.at(cell.local)),
                    .scope = cell.scope,
                    .size_bytes = static_cast<std::uint16_t>(cell.size_bytes),
                    .ways = static_cast<std::uint16_t>(ways | (cell.is_memory ? Use::kMemory : 0))});
  }
  std::ranges::sort(uses, {}, [](const Use& use) { return std::tuple(use.scope, use.offset_bytes); });
  const std::size_t first = all.size();
  for (const Use& use : uses) {
    Use* last = all.size() == first ? nullptr : &all.back();
    if (last != nullptr && last->scope == use.scope && last->ways == use.ways &&
        last->offset_bytes + last->size_bytes == use.offset_bytes && last->size_bytes + use.size_bytes <= UINT16_MAX) {
      last->size_bytes += use.size_bytes;
    } else {
      all.push_back(use);
    }
  }
}

llvm::GlobalVariable* DefineConstant(llvm::Module& module, llvm::Constant* value) {
  auto* variable = new llvm::GlobalVariable(module, value->getType(), true, llvm::GlobalValue::PrivateLinkage, value);
  variable->setAlignment(llvm::Align(alignof(std::uint64_t)));
  return variable;
}

template <class T>
llvm::Constant* DefineArray(llvm::Module& module, const std::vector<T>& elements) {
  static_assert(std::has_unique_object_representations_v<T>);
  const llvm::StringRef bytes(reinterpret_cast<const char*>(elements.data()), elements.size() * sizeof(T));
  return DefineConstant(module, llvm::ConstantDataArray::getString(module.getContext(), bytes, /*AddNull=*/false));
}

llvm::GlobalVariable* DefineLastInstance(llvm::Module& module) {
  auto* null = llvm::ConstantPointerNull::get(llvm::PointerType::getUnqual(module.getContext()));
  auto* variable = new llvm::GlobalVariable(module, null->getType(), false, llvm::GlobalValue::PrivateLinkage, null);
  variable->setSection(abi::skip::kLastInstanceSection);
  return variable;
}

llvm::StructType* TypeOfDescription(llvm::LLVMContext& context) {
  llvm::Type* pointer = llvm::PointerType::getUnqual(context);
  llvm::Type* number = llvm::Type::getInt64Ty(context);
  return llvm::StructType::get(pointer, pointer, pointer, pointer, pointer, pointer, number, number, number);
}

}  // namespace

llvm::GlobalVariable* DescriptionOf(llvm::Function& function) {
  llvm::Module& module = *function.getParent();
  const std::string name = (function.getName() + abi::skip::kDescriptionSuffix).str();
  if (llvm::GlobalVariable* known = module.getNamedGlobal(name)) return known;
  return new llvm::GlobalVariable(module, TypeOfDescription(module.getContext()), true,
                                  llvm::GlobalValue::ExternalWeakLinkage, nullptr, name);
}

void Describe(llvm::Function& function, const std::vector<Segment>& segments, llvm::ArrayRef<llvm::Function*> chunks,
              const Cells& cells, const Frame& kept, bool is_flat) {
  llvm::Module& module = *function.getParent();
  llvm::IRBuilder<> builder(&function.getEntryBlock());
  const auto number = [&](std::uint64_t value) { return builder.getInt64(value); };
  std::vector<abi::skip::Scope> scopes;
  for (const Scope& scope : cells.scopes()) scopes.push_back(scope.place);
  std::vector<Use> uses;
  std::vector<llvm::Constant*> parts;
  std::vector<std::uint64_t> segment_ends;
  for (const Segment& segment : segments) {
    for (const Chunk& chunk : segment.chunks) {
      AddUses(chunk, cells, kept, uses);
      parts.push_back(
          llvm::ConstantStruct::getAnon({chunks.front(), number(0), number(uses.size()), number(WeightOf(chunk)),
                                         llvm::Constant::getNullValue(builder.getPtrTy()), number(0), number(0)}));
      chunks = chunks.drop_front();
    }
    for (const Call& call : segment.calls) {
      parts.push_back(llvm::ConstantStruct::getAnon({call.callee, number(1), number(uses.size()), number(0),
                                                     DescriptionOf(*call.callee), number(call.module.base),
                                                     number(call.module.offset_bytes)}));
    }
    (segment.follows_last ? segment_ends.back() : segment_ends.emplace_back()) = parts.size();
  }
  llvm::GlobalVariable* description = DescriptionOf(function);
  description->setInitializer(
      llvm::ConstantStruct::getAnon({builder.CreateGlobalString(function.getSubprogram()->getName()),
                                     DefineLastInstance(module), DefineArray(module, scopes), DefineArray(module, uses),
                                     DefineConstant(module, llvm::ConstantStruct::getAnon(module.getContext(), parts)),
                                     DefineArray(module, segment_ends), number(segment_ends.size()),
                                     number(kept.size_bytes), number(is_flat ? 1 : 0)}));
  description->setLinkage(function.hasLocalLinkage() ? function.getLinkage() : llvm::GlobalValue::WeakAnyLinkage);
  description->setDSOLocal(true);
}

}  // namespace tine::skip
