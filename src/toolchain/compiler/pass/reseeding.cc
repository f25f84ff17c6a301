#include "toolchain/compiler/pass/reseeding.h"

#include <llvm/IR/IRBuilder.h>
#include <llvm/IR/InstIterator.h>
#include <llvm/IR/Module.h>
#include <llvm/Support/Regex.h>

#include "toolchain/compiler/pass/runtime_calls.h"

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

void MixResults(llvm::Function& function) {
  function.setMemoryEffects(llvm::MemoryEffects::unknown());
  for (llvm::BasicBlock& block : function) {
    auto* exit = llvm::dyn_cast<llvm::ReturnInst>(block.getTerminator());
    if (exit == nullptr) continue;
    exit->setOperand(0, CallRuntime(*exit, "__tine_on_draw", exit->getReturnValue(), function.getReturnType()));
  }
  // Its presence shows that Verilator's own library went through this pass.
  llvm::Module& module = *function.getParent();
  if (function.hasExternalLinkage() && module.getNamedValue("__tine_sees_draws") == nullptr) {
    llvm::GlobalAlias::create(llvm::GlobalValue::WeakAnyLinkage, "__tine_sees_draws", &function);
  }
}

// The constructors and `seed` of the engines in <random>.
bool SeedsAnEngine(llvm::StringRef name) {
  static const llvm::Regex kNames(
      "^_ZNSt[0-9]+(mersenne_twister|linear_congruential|subtract_with_carry|discard_block|independent_bits|"
      "shuffle_order)_engineI.*E(C[12]|4seed)(E[tjmy]$|I)");
  return name.contains("_engineI") && kNames.match(name);
}

llvm::CallInst* WithoutEffects(llvm::CallInst* report) {
  report->setOnlyAccessesInaccessibleMemory();
  report->addFnAttr(llvm::Attribute::WillReturn);
  return report;
}

void ReportSeedings(llvm::Function& seeder) {
  for (llvm::CallBase* call : CallsOf(&seeder)) {
    if (call->arg_size() != 2 || SeedsAnEngine(call->getFunction()->getName())) continue;
    llvm::Value* seed = call->getArgOperand(1);
    const bool is_fixed = llvm::isa<llvm::ConstantInt>(seed);
    WithoutEffects(CallRuntime(*call, is_fixed ? "__tine_on_fixed_engine" : "__tine_on_seeded_engine", {}));
    if (is_fixed || !seed->getType()->isIntegerTy()) continue;
    llvm::IRBuilder<> builder(call);
    WithoutEffects(CallRuntime(*call, "__tine_on_engines_seed", builder.CreateZExtOrTrunc(seed, builder.getInt32Ty())));
  }
}

void ReportLiteralSeeds(llvm::Function& seeder) {
  for (llvm::CallBase* call : CallsOf(&seeder)) {
    if (call->arg_size() == 0 || !llvm::isa<llvm::ConstantInt>(call->getArgOperand(0))) continue;
    CallRuntime(*call, "__tine_on_literal_seed", {});
  }
}

}  // namespace

void ReportRandomness(llvm::Function& function) {
  const llvm::StringRef name = function.getName();
  if (SeedsAnEngine(name)) ReportSeedings(function);
  if (function.isDeclaration()) {
    if (name == "srand" || name == "srandom" || name == "srand48" || name == "initstate") ReportLiteralSeeds(function);
    return;
  }
  llvm::Module& module = *function.getParent();
  llvm::Instruction& first = StartOf(function);
  if (name == "_ZN5VlRNGC2Ev" || SeedsForTheBench(name)) {
    CallRuntime(first, "__tine_on_generator", {});
  } else if (name.starts_with("_ZNSt8seed_seq8generateIPjE")) {
    CallRuntime(first, "__tine_on_seed_sequence", function.getArg(0));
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
