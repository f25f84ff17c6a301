#include "toolchain/compiler/pass/near_bases.h"

#include <llvm/IR/Dominators.h>
#include <llvm/IR/IRBuilder.h>
#include <llvm/IR/InlineAsm.h>
#include <llvm/IR/Module.h>

#include <algorithm>
#include <vector>

namespace tine {
namespace {

int Knob(const char* n, int d) { return getenv(n) ? atoi(getenv(n)) : d; }
constexpr std::int64_t kReach = 128;
// Each takes a register, and an instruction of seven bytes.
const std::size_t kMostBases = Knob("NB", 3);
const std::size_t kLeastUses = Knob("NU", 4);
// In accesses. A base is given up if it would wait for longer.
const std::size_t kLongestGap = Knob("NG", 12);
constexpr std::size_t kLookAhead = 96;

struct Access {
  llvm::Instruction* instruction;
  llvm::Value* object;
  std::int64_t offset_bytes;
  bool is_near = false;
};

std::vector<Access> FarAccessesOf(llvm::Function& function) {
  std::vector<Access> accesses;
  for (llvm::BasicBlock& block : function) {
    for (llvm::Instruction& instruction : block) {
      llvm::Value* address = llvm::getLoadStorePointerOperand(&instruction);
      if (address == nullptr) continue;
      llvm::APInt offset(64, 0);
      llvm::Value* object = address->stripAndAccumulateInBoundsConstantOffsets(function.getDataLayout(), offset);
      if (llvm::isa<llvm::Argument, llvm::LoadInst>(object) && offset.sge(kReach))
        accesses.push_back({&instruction, object, offset.getSExtValue()});
    }
  }
  return accesses;
}

class Rebaser {
 public:
  explicit Rebaser(llvm::Function& function) : dominators_(function), accesses_(FarAccessesOf(function)) {}

  void Run() {
    for (std::size_t first = 0; first < accesses_.size(); ++first) {
      std::erase_if(last_uses_, [&](std::size_t last) { return last < first; });
      if (accesses_[first].is_near || last_uses_.size() >= kMostBases) continue;
      const std::int64_t middle = BestMiddleFor(first);
      const std::vector<std::size_t> users = UsersOf(first, middle, accesses_.size());
      if (users.size() >= kLeastUses) Rebase(users, middle);
    }
  }

 private:
  std::vector<std::size_t> UsersOf(std::size_t first, std::int64_t middle, std::size_t end) const {
    const Access& own = accesses_[first];
    std::vector<std::size_t> users = {first};
    for (std::size_t i = first + 1; i < end && i <= users.back() + kLongestGap; ++i) {
      const Access& other = accesses_[i];
      if (!other.is_near && other.object == own.object && other.offset_bytes >= middle - kReach &&
          other.offset_bytes < middle + kReach &&
          dominators_.dominates(own.instruction->getParent(), other.instruction->getParent())) {
        users.push_back(i);
      }
    }
    return users;
  }

  std::int64_t BestMiddleFor(std::size_t first) const {
    const std::size_t end = std::min(first + kLookAhead, accesses_.size());
    const std::int64_t own = accesses_[first].offset_bytes;
    const auto count = [&](std::int64_t middle) { return UsersOf(first, middle, end).size(); };
    return std::ranges::max({own, own - 64, own + 64, own - 120, own + 120}, {}, count);
  }

  void Rebase(const std::vector<std::size_t>& users, std::int64_t middle) {
    const Access& first = accesses_[users.front()];
    llvm::IRBuilder<> builder(first.instruction);
    // Or the code generator would add the offsets up again.
    auto* type = llvm::FunctionType::get(builder.getPtrTy(), {builder.getPtrTy()}, /*isVarArg=*/false);
    llvm::CallInst* base = builder.CreateCall(llvm::InlineAsm::get(type, "", "=r,0", /*hasSideEffects=*/false),
                                              builder.CreatePtrAdd(first.object, builder.getInt64(middle)));
    base->setDoesNotAccessMemory();
    base->setDoesNotThrow();
    for (const std::size_t user : users) {
      Access& access = accesses_[user];
      builder.SetInsertPoint(access.instruction);
      access.instruction->setOperand(llvm::isa<llvm::StoreInst>(access.instruction) ? 1 : 0,
                                     builder.CreatePtrAdd(base, builder.getInt64(access.offset_bytes - middle)));
      access.is_near = true;
    }
    last_uses_.push_back(users.back());
  }

  llvm::DominatorTree dominators_;
  std::vector<Access> accesses_;
  std::vector<std::size_t> last_uses_;  // Of the bases that are in use.
};

}  // namespace

void UseNearBases(llvm::Function& function) { Rebaser(function).Run(); }

}  // namespace tine
