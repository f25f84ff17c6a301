#pragma once

#include <llvm/ADT/DenseMap.h>
#include <llvm/ADT/DenseSet.h>
#include <llvm/IR/IRBuilder.h>
#include <llvm/IR/Instructions.h>

#include <deque>
#include <functional>
#include <vector>

namespace tine {

// Adds code that computes a seed's abi::SeedOrigin beside it: through arithmetic, variables, members and parameters, as
// far as the module shows them. Nothing else is touched. Must run before any optimisation, so that a verdict does not
// depend on -O. See journal/seed-origins.md.
class SeedOrigins {
 public:
  explicit SeedOrigins(llvm::Module& module) : module_(module) {}

  // Each result is an i32 that can be used wherever the argument can.
  llvm::Value* Of(llvm::Value* value);
  // Of the values that a constructor of std::seed_seq is given in braces.
  llvm::Value* OfList(llvm::CallBase& constructor);

  // For a call that seeds its first argument with its second, which is a number or a sequence.
  void AddSeedingOfEngine(llvm::CallBase& call) { engine_seedings_.push_back(&call); }
  void KeepForGenerator(llvm::CallBase& seeding, llvm::Value* origin);

  // Follows all that has been asked for to its end.
  void Finish();

 private:
  using Stores = std::vector<llvm::StoreInst*>;
  using Location = std::pair<const void*, unsigned>;  // A member of any object of one type, or a variable.

  llvm::Value* Compute(llvm::Value* value);
  llvm::Value* OfParameter(llvm::Argument& parameter);
  llvm::Value* OfPhi(llvm::PHINode& phi);
  llvm::Value* OfLoad(llvm::LoadInst& load);
  llvm::Value* OfCall(llvm::CallBase& call);
  llvm::Value* OfAll(llvm::Instruction& before, llvm::ArrayRef<llvm::Value*> operands, llvm::Value* besides);
  llvm::Value* FollowResults(llvm::Function& function);
  llvm::AllocaInst* ShadowOf(llvm::AllocaInst& variable);
  void FindStores(llvm::Value* pointer, llvm::DenseSet<llvm::Value*>& seen, Stores& found);
  const Stores& StoresTo(Location location);
  bool IsArithmetic(const llvm::Function* function);
  llvm::Value* Fixed(std::uint32_t origin) const;

  llvm::Module& module_;
  llvm::DenseMap<llvm::Value*, llvm::Value*> origins_;
  llvm::DenseMap<llvm::AllocaInst*, llvm::AllocaInst*> shadows_;
  llvm::DenseMap<Location, Stores> stores_;
  llvm::DenseSet<llvm::Value*> followed_;  // Stores and functions.
  llvm::DenseMap<const llvm::Function*, bool> is_arithmetic_;
  std::deque<std::function<void()>> pending_;
  std::vector<llvm::CallBase*> engine_seedings_;
  bool draws_from_engine_ = false;
};

}  // namespace tine
