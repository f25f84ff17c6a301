#include "toolchain/compiler/skip/effects.h"

#include <llvm/Analysis/ValueTracking.h>
#include <llvm/IR/CFG.h>
#include <llvm/IR/IntrinsicInst.h>
#include <llvm/IR/Module.h>

#include "toolchain/compiler/skip/settings.h"

namespace tine::skip {
namespace {

using llvm::BasicBlock;
using llvm::dyn_cast;
using llvm::Instruction;
using llvm::isa;
using CellSet = std::vector<CellId>;  // Sorted.

constexpr double kCallWeight = 12;
constexpr double kTurnsOfLoop = 6;
constexpr double kShareOfBranch = 0.5;

void SortOut(CellSet& cells) {
  llvm::sort(cells);
  cells.erase(std::unique(cells.begin(), cells.end()), cells.end());
}

bool HasLoop(const Blocks& blocks) {
  llvm::SmallPtrSet<const BasicBlock*, 8> seen;
  return llvm::any_of(blocks, [&](const BasicBlock* block) {
    seen.insert(block);
    return llvm::any_of(llvm::successors(block), [&](const BasicBlock* next) { return seen.contains(next); });
  });
}

class Reader {
 public:
  Reader(Helpers& helpers, Cells& cells) : helpers_(helpers), cells_(cells) {}

  Effects Read(const Statement& statement) {
    for (const Guard& guard : statement.guards) Load(*guard.variable, guard.variable, 1);
    has_loop_ = HasLoop(statement.blocks);
    llvm::SmallDenseMap<const BasicBlock*, CellSet> written_after;
    llvm::SmallPtrSet<const BasicBlock*, 8> awaited;
    for (BasicBlock* block : statement.blocks) {
      awaited.erase(block);
      is_on_every_path_ = awaited.empty();
      written_ = WrittenBefore(*block, written_after);
      for (Instruction& instruction : *block) Add(instruction);
      written_after[block] = written_;
      for (const BasicBlock* next : llvm::successors(block)) {
        if (!written_after.contains(next)) awaited.insert(next);
      }
    }
    effects_.sure_writes = written_;
    effects_.always_reaches &= statement.guards.empty();
    effects_.weight *= (has_loop_ ? kTurnsOfLoop : 1) * (statement.guards.empty() ? 1 : kShareOfBranch);
    for (const auto set : {&Effects::reads, &Effects::early_reads, &Effects::writes, &Effects::plain_writes,
                           &Effects::array_writes, &Effects::stray_reads, &Effects::stray_writes}) {
      SortOut(effects_.*set);
    }
    return std::move(effects_);
  }

 private:
  // Nothing counts as written after an edge from a block that is still to come.
  static CellSet WrittenBefore(const BasicBlock& block, const llvm::SmallDenseMap<const BasicBlock*, CellSet>& after) {
    std::optional<CellSet> common;
    for (const BasicBlock* earlier : llvm::predecessors(&block)) {
      const CellSet theirs = after.lookup(earlier);
      if (!common) common = theirs;
      std::erase_if(*common, [&](CellId cell) { return !std::ranges::binary_search(theirs, cell); });
    }
    return common.value_or(CellSet());
  }

  void Add(Instruction& instruction) {
    const llvm::DataLayout& layout = instruction.getDataLayout();
    if (!isa<llvm::GetElementPtrInst, llvm::CastInst, llvm::PHINode>(instruction) &&
        instruction.getNumOperands() != 0 && (!instruction.isTerminator() || instruction.getNumSuccessors() > 1)) {
      effects_.weight +=
          (isa<llvm::CallBase>(instruction) ? kCallWeight : 1) * (is_on_every_path_ ? 1 : kShareOfBranch);
    }
    if (auto* load = dyn_cast<llvm::LoadInst>(&instruction); load != nullptr && load->isSimple()) {
      Load(instruction, load->getPointerOperand(), layout.getTypeStoreSize(load->getType()));
    } else if (auto* store = dyn_cast<llvm::StoreInst>(&instruction); store != nullptr && store->isSimple()) {
      llvm::Type* type = store->getValueOperand()->getType();
      if (!type->isIntegerTy() && !type->isDoubleTy()) return Reaches(instruction, Reach::kAnything);
      Store(instruction, store->getPointerOperand(), layout.getTypeStoreSize(type));
    } else if (auto* fill = dyn_cast<llvm::MemIntrinsic>(&instruction); fill != nullptr && !fill->isVolatile()) {
      const auto* length = dyn_cast<llvm::ConstantInt>(fill->getLength());
      const auto size_bytes = length == nullptr ? std::nullopt : std::optional(length->getZExtValue());
      if (auto* copy = dyn_cast<llvm::MemTransferInst>(fill)) Load(instruction, copy->getRawSource(), size_bytes);
      Store(instruction, fill->getRawDest(), size_bytes);
    } else if (IsPureArithmetic(instruction)) {
      return;
    } else if (auto* call = dyn_cast<llvm::CallBase>(&instruction)) {
      Call(*call);
    } else {
      const bool is_floating =
          isa<llvm::BinaryOperator, llvm::UnaryOperator, llvm::FCmpInst, llvm::CastInst>(instruction);
      Reaches(instruction, is_floating ? Reach::kLooks : Reach::kAnything);
    }
  }

  void Call(llvm::CallBase& call) {
    const Helper* helper = helpers_.Find(call);
    if (helper == nullptr) return Reaches(call, ReadsSetting(call) ? Reach::kLooks : Reach::kAnything);
    for (const auto [argument, access] : llvm::zip(call.args(), helper->arguments)) {
      if (isRefSet(access)) Load(call, argument, std::nullopt);
      if (isModSet(access)) Store(call, argument, std::nullopt);
    }
    if (llvm::is_contained(unlisted_writers_, &call)) std::erase(effects_.writers, &call);
  }

  void Reaches(Instruction& instruction, Reach reach) {
    effects_.reach = std::max(effects_.reach, reach);
    effects_.always_reaches |= is_on_every_path_;
    effects_.reaching.push_back(&instruction);
  }

  bool NoteMemory(Instruction& instruction, const Target& target) {
    const bool is_memory = llvm::any_of(target.cells, [&](CellId cell) { return cells_[cell].is_memory; });
    if (is_memory) effects_.memory_uses.push_back(&instruction);
    return is_memory;
  }

  void Load(Instruction& instruction, llvm::Value* address, std::optional<std::uint64_t> size_bytes) {
    const Target target = cells_.Find(address, size_bytes);
    if (target.kind != Target::kCells) {
      Reaches(instruction, target.kind == Target::kOpaque ? Reach::kLooks : Reach::kAnything);
    }
    NoteMemory(instruction, target);
    llvm::append_range(effects_.read_bounds, target.bounds);
    if (!target.bounds.empty())
      llvm::append_range(effects_.stray_reads, cells_.Neighbours(address, /*is_written=*/false));
    for (const CellId cell : target.cells) {
      effects_.reads.push_back(cell);
      if (!std::ranges::binary_search(written_, cell)) effects_.early_reads.push_back(cell);
    }
  }

  void Store(Instruction& instruction, llvm::Value* address, std::optional<std::uint64_t> size_bytes) {
    const Target target = cells_.Find(address, size_bytes);
    if (target.kind != Target::kCells || target.cells.empty()) {
      unlisted_writers_.push_back(&instruction);
      return Reaches(instruction, Reach::kAnything);
    }
    effects_.writers.push_back(&instruction);
    llvm::append_range(effects_.writes, target.cells);
    llvm::append_range(effects_.write_bounds, target.bounds);
    if (!target.bounds.empty())
      llvm::append_range(effects_.stray_writes, cells_.Neighbours(address, /*is_written=*/true));
    // A loop's scratch array may change on the way and end as it was. Compared by store, it would never sleep.
    if (NoteMemory(instruction, target) || (target.is_array_entry && !has_loop_ && isa<llvm::StoreInst>(instruction))) {
      effects_.array_stores.push_back({&instruction, target.cells, is_on_every_path_});
      llvm::append_range(effects_.array_writes, target.cells);
      return;
    }
    llvm::append_range(effects_.plain_writes, target.cells);
    if (!target.is_exact) return;
    llvm::append_range(written_, target.cells);
    SortOut(written_);
  }

  Helpers& helpers_;
  Cells& cells_;
  Effects effects_;
  CellSet written_;  // On every path to here.
  std::vector<Instruction*> unlisted_writers_;
  bool has_loop_ = false;
  bool is_on_every_path_ = true;
};

}  // namespace

llvm::SmallVector<llvm::AllocaInst*, 1> LocalsUsedBy(const Instruction& instruction) {
  llvm::SmallVector<const llvm::Value*> objects;
  for (const llvm::Value* operand : instruction.operand_values()) {
    if (operand->getType()->isPointerTy()) llvm::getUnderlyingObjects(operand, objects, nullptr, /*MaxLookup=*/0);
  }
  llvm::SmallVector<llvm::AllocaInst*, 1> locals;
  for (const llvm::Value* object : objects) {
    if (auto* local = dyn_cast<llvm::AllocaInst>(const_cast<llvm::Value*>(object))) locals.push_back(local);
  }
  return locals;
}

Effects EffectsOf(const Statement& statement, Helpers& helpers, Cells& cells) {
  return Reader(helpers, cells).Read(statement);
}

}  // namespace tine::skip
