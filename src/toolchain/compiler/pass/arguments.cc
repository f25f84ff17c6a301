#include "toolchain/compiler/pass/arguments.h"

#include <llvm/IR/InstIterator.h>

#include "abi/simulator.h"
#include "toolchain/compiler/pass/runtime_calls.h"

namespace tine {
namespace {

using abi::ArgumentUse;

constexpr int kMostCallsDeep = 8;

// Null unless the module has its body.
llvm::Function* Defined(llvm::Module& module, llvm::StringRef name) {
  llvm::Function* function = module.getFunction(name);
  return function == nullptr || function->isDeclaration() ? nullptr : function;
}

// The store with which clang puts a parameter in its variable.
llvm::StoreInst* FirstStoreOf(llvm::Argument& parameter) {
  auto* store = parameter.hasOneUse() ? llvm::dyn_cast<llvm::StoreInst>(parameter.user_back()) : nullptr;
  return store != nullptr && llvm::isa<llvm::AllocaInst>(store->getPointerOperand()) ? store : nullptr;
}

bool HandsOver(const llvm::User& user, int depth = 0);

// Whether this use of argc's or argv's value learns nothing of the arguments.
bool IsHandedOver(const llvm::Use& use, int depth) {
  if (const auto* element = llvm::dyn_cast<llvm::GetElementPtrInst>(use.getUser())) {
    return element->hasAllZeroIndices() && llvm::all_of(element->users(), llvm::IsaPred<llvm::LoadInst>);  // argv[0]
  }
  const auto* call = llvm::dyn_cast<llvm::CallBase>(use.getUser());
  llvm::Function* callee = call == nullptr ? nullptr : call->getCalledFunction();
  if (callee == nullptr || use.getOperandNo() >= callee->arg_size() || depth == kMostCallsDeep) return false;
  const llvm::StringRef name = callee->getName();
  if (name == "_ZN16VerilatedContext11commandArgsEiPPKc" || name == "_ZN16VerilatedContext14commandArgsAddEiPPKc" ||
      name == "sc_elab_and_sim") {
    return true;
  }
  const llvm::StoreInst* first = FirstStoreOf(*callee->getArg(use.getOperandNo()));
  return first != nullptr && !callee->isInterposable() &&
         llvm::all_of(first->getPointerOperand()->users(),
                      [&](const llvm::User* user) { return user == first || HandsOver(*user, depth + 1); });
}

// The same, for a user of the variable.
bool HandsOver(const llvm::User& user, int depth) {
  return llvm::isa<llvm::LoadInst>(user) &&
         llvm::all_of(user.uses(), [&](const llvm::Use& use) { return IsHandedOver(use, depth); });
}

// Returns what to use in place of `value`.
llvm::Value* ReportUse(llvm::Instruction& before, llvm::Value* value, ArgumentUse use) {
  llvm::Value* kind = llvm::IRBuilder<>(&before).getInt32(static_cast<std::uint32_t>(use));
  const char* name = value->getType()->isPointerTy() ? "__tine_on_argv" : "__tine_on_argc";
  llvm::CallInst* call = CallRuntime(before, name, {value, kind}, value->getType());
  call->setOnlyAccessesInaccessibleMemory();
  call->addFnAttr(llvm::Attribute::WillReturn);
  return call;
}

void ReportUsesIn(llvm::Function& main) {
  for (llvm::Argument& parameter : main.args()) {
    if (parameter.getArgNo() > 1 || parameter.use_empty()) continue;
    llvm::StoreInst* first = FirstStoreOf(parameter);
    if (first == nullptr) return;  // This code was optimised before, so the runtime must assume the worst.
    llvm::Value* variable = first->getPointerOperand();
    for (llvm::User* user : llvm::to_vector(variable->users())) {
      if (user == first) continue;
      // Nothing can come before a phi.
      auto* before = llvm::isa<llvm::PHINode>(user) ? first->getNextNode() : llvm::cast<llvm::Instruction>(user);
      llvm::IRBuilder<> builder(before);
      const ArgumentUse use = HandsOver(*user) ? ArgumentUse::kHandOver : ArgumentUse::kRead;
      builder.CreateStore(ReportUse(*before, builder.CreateLoad(parameter.getType(), variable), use), variable);
    }
  }
  DefineFlag(*main.getParent(), ("__tine_sees_" + main.getName()).str());
}

void ReportCopyIn(llvm::Function& getter) {
  for (llvm::BasicBlock& block : getter) {
    auto* exit = llvm::dyn_cast<llvm::ReturnInst>(block.getTerminator());
    if (exit != nullptr) exit->setOperand(0, ReportUse(*exit, exit->getReturnValue(), ArgumentUse::kReadCopy));
  }
}

// A Verilator that does any of this another way leaves the flag undefined.
void ReportVerilatorsUses(llvm::Module& module, llvm::Function& parse) {
  llvm::Function* add = Defined(module, "_ZN19VerilatedContextImp18commandArgsAddGutsEiPPKc");
  llvm::Function* match = Defined(module, "_ZN19VerilatedContextImp12argPlusMatchB5cxx11EPKc");
  llvm::Function* list = Defined(module, "_ZN19VerilatedContextImp9argc_argvEv");
  llvm::Function* destructor = Defined(module, "_ZN16VerilatedContextD2Ev");
  if (add == nullptr || match == nullptr || list == nullptr || destructor == nullptr) return;
  llvm::StoreInst* argc = FirstStoreOf(*add->getArg(1));
  llvm::StoreInst* argv = FirstStoreOf(*add->getArg(2));
  if (argc == nullptr || argv == nullptr) return;
  CallRuntime(*argv->getNextNode(), "__tine_on_command_args", {argc->getPointerOperand(), argv->getPointerOperand()});
  CallRuntime(StartOf(*match), "__tine_on_plusarg", match->getArg(2));  // After its result and `this`.
  CallRuntime(StartOf(*list), "__tine_on_all_plusargs", {});
  CallRuntime(StartOf(*destructor), "__tine_on_context_end", destructor->getArg(0));
  for (llvm::Instruction& instruction : llvm::instructions(*add)) {
    auto* call = llvm::dyn_cast<llvm::CallBase>(&instruction);
    const llvm::StringRef callee = call == nullptr ? "" : call->getCalledOperand()->getName();
    if (!callee.starts_with("_ZNSt6vectorINSt7__cxx1112basic_stringIc") || !callee.contains("12emplace_back")) continue;
    CallRuntime(instruction, "__tine_on_context_arguments", {add->getArg(0), instruction.getOperand(0), &parse});
    DefineFlag(module, "__tine_sees_plusargs");
  }
}

// Outside Verilator's library.
void ReportUsesOfSeed(llvm::Module& module) {
  for (const llvm::GlobalVariable& variable : module.globals()) {
    if (!variable.hasInitializer()) continue;
    const auto* text = llvm::dyn_cast<llvm::ConstantDataSequential>(variable.getInitializer());
    if (text == nullptr || !text->isString()) continue;
    if (text->getAsString().contains("seed+") || text->getAsString().contains("verilator+seed")) {
      DefineFlag(module, "__tine_names_seed");
    }
  }
  for (llvm::CallBase* call : CallsOf(module.getFunction("_ZNK16VerilatedContext8randSeedEv"))) {
    CallRuntime(*call, "__tine_on_seed_read", {});
  }
}

}  // namespace

void ReportArgumentUse(llvm::Module& module) {
  for (const char* name : {"main", "sc_main"}) {
    if (llvm::Function* main = Defined(module, name)) ReportUsesIn(*main);
  }
  for (const char* name : {"sc_argc", "sc_argv"}) {
    if (llvm::Function* getter = Defined(module, name)) ReportCopyIn(*getter);
  }
  llvm::Function* parse =
      Defined(module, "_ZN19VerilatedContextImp12commandArgVlERKNSt7__cxx1112basic_stringIcSt11char_traitsIcESaIcEEE");
  parse != nullptr ? ReportVerilatorsUses(module, *parse) : ReportUsesOfSeed(module);
}

}  // namespace tine
