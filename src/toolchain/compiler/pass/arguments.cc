#include "toolchain/compiler/pass/arguments.h"

#include <llvm/ADT/SetVector.h>
#include <llvm/ADT/StringExtras.h>
#include <llvm/Analysis/ValueTracking.h>
#include <llvm/IR/InstIterator.h>
#include <llvm/Support/Regex.h>

#include "abi/simulator.h"
#include "toolchain/compiler/pass/runtime_calls.h"

namespace tine {
namespace {

using abi::ArgumentUse;

constexpr int kMostCallsDeep = 8;

// The store with which clang puts a parameter in its variable.
llvm::StoreInst* FirstStoreOf(llvm::Argument& parameter) {
  auto* store = parameter.hasOneUse() ? llvm::dyn_cast<llvm::StoreInst>(parameter.user_back()) : nullptr;
  return store != nullptr && llvm::isa<llvm::AllocaInst>(store->getPointerOperand()) ? store : nullptr;
}

// The function that has a parameter for this use, or null.
llvm::Function* CalleeOf(const llvm::Use& use) {
  const auto* call = llvm::dyn_cast<llvm::CallBase>(use.getUser());
  llvm::Function* callee = call == nullptr ? nullptr : call->getCalledFunction();
  return callee != nullptr && use.getOperandNo() < callee->arg_size() ? callee : nullptr;
}

// A call that hinders no optimisation.
llvm::Value* ReportQuietly(llvm::Instruction& before, llvm::StringRef name, llvm::ArrayRef<llvm::Value*> arguments,
                           llvm::Type* result) {
  llvm::CallInst* call = CallRuntime(before, name, arguments, result);
  call->setOnlyAccessesInaccessibleMemory();
  call->addFnAttr(llvm::Attribute::WillReturn);
  return call;
}

bool HandsOver(const llvm::User& user, int depth = 0);

// Whether this use of argc's or argv's value learns nothing of the arguments.
bool IsHandedOver(const llvm::Use& use, int depth) {
  if (const auto* element = llvm::dyn_cast<llvm::GetElementPtrInst>(use.getUser())) {
    return element->hasAllZeroIndices() && llvm::all_of(element->users(), llvm::IsaPred<llvm::LoadInst>);  // argv[0]
  }
  llvm::Function* callee = CalleeOf(use);
  if (callee == nullptr || depth == kMostCallsDeep) return false;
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

bool StopsShortOfDigits(llvm::StringRef compared) {
  return compared.size() <= abi::kSeedPlusarg.size() || !compared.starts_with(abi::kSeedPlusarg);
}

bool HasDigit(llvm::StringRef text) { return llvm::any_of(text, llvm::isDigit); }

// Whether this byte is only tested for being some character that is no digit.
bool TellsNoDigit(const llvm::Value& byte) {
  return llvm::all_of(byte.users(), [](const llvm::User* user) {
    if (llvm::isa<llvm::CastInst>(user)) return TellsNoDigit(*user);
    const auto* test = llvm::dyn_cast<llvm::ICmpInst>(user);
    const auto* other = test == nullptr ? nullptr : llvm::dyn_cast<llvm::ConstantInt>(test->getOperand(1));
    return other != nullptr && test->isEquality() && !llvm::isDigit(static_cast<char>(other->getZExtValue()));
  });
}

// Whether this use makes a std::string that is only compared with constants, none of which can tell seeds apart.
bool MakesComparedString(const llvm::Use& text, llvm::function_ref<bool(llvm::StringRef)> is_harmless) {
  static const std::string kString = "^_ZNSt7__cxx1112basic_stringIcSt11char_traitsIcESaIcEE";
  static const llvm::Regex kConstructor(kString + "C[12](IS3_E)?EPKcRKS3_$");
  static const llvm::Regex kDestructor(kString + "D[12]Ev$");
  static const llvm::Regex kComparison("^_ZSt(eq|ne)IcSt11char_traitsIcESaIcEEb");
  const auto calls = [](const llvm::Use& use, const llvm::Regex& name) {
    return CalleeOf(use) != nullptr && name.match(CalleeOf(use)->getName());
  };
  if (text.getOperandNo() != 1 || !calls(text, kConstructor)) return false;
  const llvm::Value* string = text.getUser()->getOperand(0);
  return llvm::isa<llvm::AllocaInst>(string) && llvm::all_of(string->uses(), [&](const llvm::Use& use) {
           const auto* user = llvm::cast<llvm::Instruction>(use.getUser());
           if (user == text.getUser() || user->isLifetimeStartOrEnd() || calls(use, kDestructor)) return true;
           llvm::StringRef other;
           return calls(use, kComparison) &&
                  llvm::getConstantStringInfo(user->getOperand(1 - use.getOperandNo()), other) && is_harmless(other);
         });
}

// Follows argv, and the arguments that are loaded from it, through variables and the functions of this file.
class Scan {
 public:
  // Whether this user of argv's variable can reach a seed's digits only through loads that ReportLoads reports.
  bool Follow(llvm::User& user) {
    seen_.clear();
    if (const auto* store = llvm::dyn_cast<llvm::StoreInst>(&user)) {
      return !llvm::isa<llvm::AllocaInst>(store->getValueOperand());
    }
    return llvm::isa<llvm::LoadInst>(user) && FollowUses(user, &Scan::FollowArray);
  }

  void ReportLoads() const {
    for (llvm::LoadInst* load : read_whole_) {
      ReportQuietly(*load->getNextNode(), "__tine_on_argument", load, nullptr);
    }
    for (llvm::LoadInst* load : read_in_part_) {
      ReportQuietly(*load->getNextNode(), "__tine_on_digits_of_argument", load, nullptr);
    }
    for (llvm::CallInst* call : option_readers_) {
      llvm::Instruction& after = *call->getNextNode();
      llvm::IRBuilder<> builder(&after);
      llvm::Value* value = call->getModule()->getOrInsertGlobal("optarg", builder.getPtrTy());
      ReportQuietly(after, "__tine_on_argument", builder.CreateLoad(builder.getPtrTy(), value), nullptr);
    }
  }

 private:
  using Rule = bool (Scan::*)(llvm::Use&);

  bool FollowUses(llvm::Value& value, Rule rule) {
    return llvm::all_of(value.uses(), [&](llvm::Use& use) {
      return llvm::isa<llvm::ICmpInst>(use.getUser()) || (this->*rule)(use) || FollowCopy(use, rule);
    });
  }

  // Into a variable or a parameter.
  bool FollowCopy(llvm::Use& use, Rule rule) {
    auto* store = use.getOperandNo() == 0 ? llvm::dyn_cast<llvm::StoreInst>(use.getUser()) : nullptr;
    if (llvm::Function* callee = CalleeOf(use); callee != nullptr && !callee->isInterposable()) {
      store = FirstStoreOf(*callee->getArg(use.getOperandNo()));
    }
    auto* variable = store == nullptr ? nullptr : llvm::dyn_cast<llvm::AllocaInst>(store->getPointerOperand());
    if (variable == nullptr) return false;
    return !seen_.insert(variable).second || llvm::all_of(variable->uses(), [&](llvm::Use& other) {
      if (llvm::isa<llvm::StoreInst>(other.getUser())) return other.getOperandNo() == 1;
      if (llvm::isa<llvm::LoadInst>(other.getUser())) return FollowUses(*other.getUser(), rule);
      return llvm::cast<llvm::Instruction>(other.getUser())->isLifetimeStartOrEnd();
    });
  }

  bool FollowArray(llvm::Use& use) {
    if (llvm::isa<llvm::GetElementPtrInst>(use.getUser())) return FollowUses(*use.getUser(), &Scan::FollowArray);
    if (auto* load = llvm::dyn_cast<llvm::LoadInst>(use.getUser())) {
      if (!load->getType()->isPointerTy()) return false;
      if (Scan text; !text.FollowUses(*load, &Scan::FollowText)) {
        read_whole_.insert(load);
      } else if (text.may_tell_digits_) {
        read_in_part_.insert(load);
      }
      return true;
    }
    if (IsHandedOver(use, 0)) return true;
    // These give an argument to the program only in optarg.
    auto* call = llvm::dyn_cast<llvm::CallInst>(use.getUser());
    if (call == nullptr || !ConstantGivenWith(use, {"getopt", "getopt_long", "getopt_long_only"}, 2)) return false;
    option_readers_.insert(call);
    return true;
  }

  bool FollowText(llvm::Use& use) {
    const auto loads_byte = [this](const llvm::User* user) {
      if (!llvm::isa<llvm::LoadInst>(user) || !user->getType()->isIntegerTy(8)) return false;
      may_tell_digits_ |= !TellsNoDigit(*user);
      return true;
    };
    const auto is_harmless = [this](llvm::StringRef compared) {
      may_tell_digits_ |= HasDigit(compared);
      return StopsShortOfDigits(compared);
    };
    if (const auto* element = llvm::dyn_cast<llvm::GetElementPtrInst>(use.getUser())) {
      const auto* index = llvm::dyn_cast<llvm::ConstantInt>(element->getOperand(1));
      return element->getSourceElementType()->isIntegerTy(8) && index != nullptr &&
             index->getZExtValue() < abi::kSeedPlusarg.size() && llvm::all_of(element->users(), loads_byte);
    }
    const std::optional<llvm::StringRef> other = ConstantGivenWith(use, {"strcmp", "strncmp"}, 1 - use.getOperandNo());
    return other ? is_harmless(*other) : loads_byte(use.getUser()) || MakesComparedString(use, is_harmless);
  }

  // The string at that place among the arguments, if this use is in a call of one of those.
  static std::optional<llvm::StringRef> ConstantGivenWith(const llvm::Use& use,
                                                          std::initializer_list<llvm::StringRef> names,
                                                          unsigned place) {
    const llvm::Function* callee = CalleeOf(use);
    llvm::StringRef text;
    if (callee == nullptr || !llvm::is_contained(names, callee->getName()) || place >= callee->arg_size() ||
        !llvm::getConstantStringInfo(use.getUser()->getOperand(place), text)) {
      return std::nullopt;
    }
    return text;
  }

  llvm::SmallPtrSet<const llvm::Value*, 8> seen_;
  llvm::SetVector<llvm::LoadInst*> read_whole_;
  llvm::SetVector<llvm::LoadInst*> read_in_part_;  // Enough to tell a seed that is not Verilator's.
  bool may_tell_digits_ = false;
  llvm::SetVector<llvm::CallInst*> option_readers_;
};

// Returns what to use in place of `value`.
llvm::Value* ReportUse(llvm::Instruction& before, llvm::Value* value, ArgumentUse use) {
  llvm::Value* kind = llvm::IRBuilder<>(&before).getInt32(static_cast<std::uint32_t>(use));
  const char* name = value->getType()->isPointerTy() ? "__tine_on_argv" : "__tine_on_argc";
  return ReportQuietly(before, name, {value, kind}, value->getType());
}

// False if the code was optimised before.
bool ReportUsesIn(llvm::Function& main) {
  for (llvm::Argument& parameter : main.args()) {
    if (parameter.getArgNo() > 1 || parameter.use_empty()) continue;
    llvm::StoreInst* first = FirstStoreOf(parameter);
    if (first == nullptr) return false;
    llvm::Value* variable = first->getPointerOperand();
    Scan scan;
    llvm::SmallVector<std::pair<llvm::User*, ArgumentUse>> uses;
    for (llvm::User* user : variable->users()) {
      if (user == first) continue;
      const ArgumentUse read =
          parameter.getArgNo() == 0 || scan.Follow(*user) ? ArgumentUse::kScan : ArgumentUse::kRead;
      uses.emplace_back(user, HandsOver(*user) ? ArgumentUse::kHandOver : read);
    }
    scan.ReportLoads();
    for (const auto [user, use] : uses) {
      // Nothing can come before a phi.
      auto* before = llvm::isa<llvm::PHINode>(user) ? first->getNextNode() : llvm::cast<llvm::Instruction>(user);
      llvm::IRBuilder<> builder(before);
      builder.CreateStore(ReportUse(*before, builder.CreateLoad(parameter.getType(), variable), use), variable);
    }
  }
  return true;
}

// The C library calls these with argc and argv too.
bool IsConstructor(const llvm::Value& value) {
  if (const auto* variable = llvm::dyn_cast<llvm::GlobalVariable>(&value)) {
    return variable->getName() == "llvm.global_ctors" || variable->getSection().contains("init_array");
  }
  return llvm::any_of(value.users(), [](const llvm::User* user) {
    return llvm::isa<llvm::ConstantAggregate, llvm::GlobalVariable>(user) && IsConstructor(*user);
  });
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

void ReportUsesOfSeed(llvm::Module& module, bool is_verilators_library) {
  for (llvm::CallBase* call : CallsOf(module.getFunction("_ZNK16VerilatedContext8randSeedEv"))) {
    // It is asked again, since nothing can come straight after an invoke.
    llvm::Value* seed = llvm::IRBuilder<>(call).CreateCall(call->getCalledFunction(), call->getArgOperand(0));
    CallRuntime(*call, is_verilators_library ? "__tine_on_seed_taken" : "__tine_on_seed_read", seed);
    if (call->getFunction()->getName().contains("randSeedDefault64")) DefineFlag(module, "__tine_sees_seed_taken");
  }
}

// Other than by getenv, whose calls the runtime sees.
bool ReadsEnvironment(llvm::Module& module) {
  for (const char* name : {"environ", "_environ", "__environ"}) {
    const llvm::GlobalVariable* list = module.getNamedGlobal(name);
    if (list != nullptr && list->isDeclaration() && !list->use_empty()) return true;
  }
  llvm::Function* main = Defined(module, "main");
  if (main == nullptr || main->arg_size() < 3 || main->getArg(2)->use_empty()) return false;
  const llvm::StoreInst* first = FirstStoreOf(*main->getArg(2));
  return first == nullptr || !first->getPointerOperand()->hasOneUse();
}

}  // namespace

void ReportArgumentUse(llvm::Module& module) {
  if (ReadsEnvironment(module)) DefineFlag(module, "__tine_reads_environ");
  for (const char* name : {"main", "sc_main"}) {
    // Without the flag, the runtime assumes the worst.
    llvm::Function* main = Defined(module, name);
    if (main != nullptr && ReportUsesIn(*main)) DefineFlag(module, std::string("__tine_sees_") + name);
  }
  for (llvm::Function& function : module) {
    if (!function.arg_empty() && IsConstructor(function)) ReportUsesIn(function);
  }
  for (const char* name : {"sc_argc", "sc_argv"}) {
    if (llvm::Function* getter = Defined(module, name)) ReportCopyIn(*getter);
  }
  llvm::Function* parse =
      Defined(module, "_ZN19VerilatedContextImp12commandArgVlERKNSt7__cxx1112basic_stringIcSt11char_traitsIcESaIcEEE");
  if (parse != nullptr) ReportVerilatorsUses(module, *parse);
  ReportUsesOfSeed(module, /*is_verilators_library=*/parse != nullptr);
}

}  // namespace tine
