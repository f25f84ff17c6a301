#include "toolchain/compiler/pass/reseeding.h"

#include <llvm/ADT/SmallVectorExtras.h>
#include <llvm/IR/IRBuilder.h>
#include <llvm/IR/InstIterator.h>
#include <llvm/IR/Module.h>
#include <llvm/Support/Regex.h>

namespace tine {
namespace {

constexpr llvm::StringLiteral kRandSeed = "_ZN16VerilatedContext8randSeedEi";

// Every random number is the result of one of these. When `reseeds` changes, the solver drops the answers that it kept.
bool Draws(llvm::StringRef name) {
  static const llvm::Regex kNames("^(_Z9vl_rand64v|_ZN5VlRNG.*rand64Ev|_ZNK12VlRNGReseeds7reseedsEv)$");
  return kNames.match(name);
}

// $random(seed) and $urandom(seed), which call randSeed themselves.
bool SeedsForTheBench(llvm::StringRef name) { return name.contains("RANDOM_SEEDED_II") && name.contains("VL_"); }

llvm::Value* CallRuntime(llvm::Instruction& before, llvm::StringRef name, llvm::ArrayRef<llvm::Value*> arguments) {
  llvm::IRBuilder<> builder(&before);
  const auto types = llvm::map_to_vector(arguments, [](llvm::Value* argument) { return argument->getType(); });
  auto* type = llvm::FunctionType::get(builder.getInt64Ty(), types, /*isVarArg=*/false);
  llvm::CallInst* call = builder.CreateCall(before.getModule()->getOrInsertFunction(name, type), arguments);
  call->setDoesNotThrow();
  return call;
}

void MixResults(llvm::Function& function) {
  function.setMemoryEffects(llvm::MemoryEffects::unknown());
  for (llvm::BasicBlock& block : function) {
    auto* exit = llvm::dyn_cast<llvm::ReturnInst>(block.getTerminator());
    if (exit != nullptr) exit->setOperand(0, CallRuntime(*exit, "__tine_on_draw", exit->getReturnValue()));
  }
  // Its presence shows that Verilator's own library went through this pass.
  llvm::Module& module = *function.getParent();
  if (function.hasExternalLinkage() && module.getNamedValue("__tine_sees_draws") == nullptr) {
    llvm::GlobalAlias::create(llvm::GlobalValue::WeakAnyLinkage, "__tine_sees_draws", &function);
  }
}

}  // namespace

void ReportRandomness(llvm::Function& function) {
  const llvm::StringRef name = function.getName();
  if (function.isDeclaration()) return;
  llvm::Module& module = *function.getParent();
  llvm::Instruction& first = *function.getEntryBlock().getFirstNonPHIOrDbgOrAlloca();
  if (name == "_ZN5VlRNGC2Ev" || SeedsForTheBench(name)) {
    CallRuntime(first, "__tine_on_generator", {});
  } else if (name == "_ZL17_vl_dbase_uniformRjii") {
    CallRuntime(first, "__tine_on_distribution", function.getArg(0));
  } else if (name.starts_with("_ZN7VlRandCI") && name.ends_with("9randomizeER5VlRNG")) {
    llvm::Value* restart = module.getFunction(name.rsplit("9randomize").first.str() + "6reseedER5VlRNG");
    if (restart == nullptr) return module.getContext().emitError("Tine does not know this Verilator's randc");
    CallRuntime(first, "__tine_on_randc", {function.getArg(0), function.getArg(1), restart});
  } else if (name.contains("rand64") || name.contains("reseeds")) {
    if (Draws(name)) MixResults(function);
  } else if (const llvm::Function* rand_seed = module.getFunction(kRandSeed)) {
    for (llvm::Instruction& instruction : llvm::instructions(function)) {
      auto* call = llvm::dyn_cast<llvm::CallBase>(&instruction);
      if (call != nullptr && call->getCalledOperand() == rand_seed) {
        CallRuntime(*call, "__tine_on_rand_seed", call->getArgOperand(1));
      }
    }
  }
}

}  // namespace tine
