#include "toolchain/compiler/pass/simulated_time.h"

#include <llvm/ADT/StringSet.h>
#include <llvm/BinaryFormat/Dwarf.h>
#include <llvm/IR/DebugInfoMetadata.h>
#include <llvm/IR/InstIterator.h>
#include <llvm/Transforms/Utils/BasicBlockUtils.h>
#include <llvm/Transforms/Utils/EscapeEnumerator.h>
#include <llvm/Transforms/Utils/ModuleUtils.h>

#include "abi/simulator.h"
#include "toolchain/compiler/pass/runtime_calls.h"

namespace tine {
namespace {

constexpr llvm::StringLiteral kDot = "__DOT__";

struct Member {
  llvm::StringRef name;
  std::uint64_t offset_bytes;
  const llvm::DIDerivedType* entry;
};

// Verilator groups signals in structs and unions whose types have no names.
std::vector<Member> MembersOf(const llvm::DINode* type, std::uint64_t offset_bytes = 0) {
  std::vector<Member> members;
  const auto* record = llvm::dyn_cast_or_null<llvm::DICompositeType>(type);
  if (record == nullptr) return members;
  for (const llvm::DINode* element : record->getElements()) {
    const auto* entry = llvm::dyn_cast<llvm::DIDerivedType>(element);
    if (entry == nullptr || entry->getTag() != llvm::dwarf::DW_TAG_member || entry->isStaticMember()) continue;
    const std::uint64_t offset = offset_bytes + (entry->getOffsetInBits() / 8);
    const auto* group = llvm::dyn_cast_or_null<llvm::DICompositeType>(entry->getBaseType());
    if (group != nullptr && group->getName().empty() && group->getBaseType() == nullptr) {
      llvm::append_range(members, MembersOf(group, offset));
    } else {
      members.push_back({entry->getName(), offset, entry});
    }
  }
  return members;
}

llvm::GlobalVariable* DefineConstant(llvm::Module& module, llvm::Constant* value) {
  return new llvm::GlobalVariable(module, value->getType(), /*isConstant=*/true, llvm::GlobalValue::PrivateLinkage,
                                  value);
}

// "3Vtb", of Vtb::eval_step(). Empty for a function of any other name.
llvm::StringRef MangledOwnerOf(const llvm::Function& eval_step) {
  llvm::StringRef owner = eval_step.getName();
  return owner.consume_back("9eval_stepEv") && owner.consume_front("_ZN") ? owner : "";
}

// Makes the abi::ModelClass of that function's class.
llvm::Constant* DescribeModel(llvm::Function& eval_step) {
  llvm::Module& module = *eval_step.getParent();
  llvm::IRBuilder<> builder(&StartOf(eval_step));
  const llvm::DISubprogram* definition = eval_step.getSubprogram();
  std::uint64_t root_offset = 0;
  std::vector<Member> in_root;
  for (const Member& member : MembersOf(definition == nullptr ? nullptr : definition->getScope())) {
    if (member.name != "rootp") continue;
    root_offset = member.offset_bytes;
    const llvm::DIType* type = member.entry;
    while (const auto* derived = llvm::dyn_cast_or_null<llvm::DIDerivedType>(type)) type = derived->getBaseType();
    in_root = MembersOf(type);
  }
  // Ports come first: the module's own copy of one follows it only during an evaluation.
  std::ranges::sort(in_root, {},
                    [](const Member& member) { return std::pair(member.name.contains(kDot), member.offset_bytes); });
  llvm::StringSet<> tops;
  llvm::SmallVector<llvm::Constant*> signals;
  auto* signal_type = llvm::StructType::get(builder.getPtrTy(), builder.getInt64Ty());
  for (const Member& member : in_root) {
    llvm::StringRef name = member.name;
    if (name.contains("__V")) continue;  // One of Verilator's own.
    name.consume_front("__PVT__");
    if (name.contains(kDot)) {
      tops.insert(name.split(kDot).first);
      name = name.split(kDot).second;
    }
    if (name.contains(kDot) || member.entry->getSizeInBits() != 8) continue;
    signals.push_back(llvm::ConstantStruct::get(signal_type, builder.CreateGlobalString(name),
                                                builder.getInt64(member.offset_bytes)));
  }
  auto* table = llvm::ConstantArray::get(llvm::ArrayType::get(signal_type, signals.size()), signals);
  llvm::GlobalVariable* model = DefineConstant(
      module, llvm::ConstantStruct::getAnon({builder.CreateGlobalString(tops.size() == 1 ? tops.begin()->first() : ""),
                                             builder.getInt64(root_offset), DefineConstant(module, table),
                                             builder.getInt64(signals.size())}));
  model->setName(abi::kModelSymbolPrefix + MangledOwnerOf(eval_step).ltrim("0123456789"));
  model->setLinkage(llvm::GlobalValue::InternalLinkage);
  model->setSection(abi::kModelsSection);
  model->setAlignment(llvm::Align(alignof(abi::ModelClass)));
  llvm::appendToCompilerUsed(module, {model});
  return model;
}

llvm::Value* Variable(llvm::Module& module, llvm::StringRef name) {
  llvm::Type* type = llvm::Type::getInt64Ty(module.getContext());
  auto* variable = llvm::cast<llvm::GlobalValue>(module.getOrInsertGlobal(name, type));
  variable->setDSOLocal(true);
  return variable;
}

llvm::SmallVector<llvm::Instruction*> ReturnsOf(llvm::Function& function) {
  llvm::SmallVector<llvm::Instruction*> returns;
  for (llvm::BasicBlock& block : function) {
    if (llvm::isa<llvm::ReturnInst>(block.getTerminator())) returns.push_back(block.getTerminator());
  }
  return returns;
}

// Its first base is then VerilatedModel, where a SystemC model's is sc_module.
bool StartsAsVerilatedModel(llvm::Function& eval_step) {
  const llvm::StructType* model = llvm::StructType::getTypeByName(
      eval_step.getContext(), ("class." + MangledOwnerOf(eval_step).ltrim("0123456789")).str());
  if (model == nullptr || model->elements().empty()) return false;
  const auto* base = llvm::dyn_cast<llvm::StructType>(model->getElementType(0));
  return base != nullptr && base->hasName() && base->getName().starts_with("class.VerilatedModel");
}

void ReportEvaluations(llvm::Function& eval_step) {
  llvm::Constant* model_class = DescribeModel(eval_step);
  CallRuntime(StartOf(eval_step),
              StartsAsVerilatedModel(eval_step) ? abi::kEvaluationBeginsInContextSymbol : abi::kEvaluationBeginsSymbol,
              {model_class, eval_step.getArg(0)});
  // An exception ends it too.
  if (!eval_step.doesNotThrow() && !eval_step.hasPersonalityFn()) {
    auto* type = llvm::FunctionType::get(llvm::Type::getInt32Ty(eval_step.getContext()), /*isVarArg=*/true);
    eval_step.setPersonalityFn(llvm::cast<llvm::Constant>(
        eval_step.getParent()->getOrInsertFunction("__gxx_personality_v0", type).getCallee()));
  }
  llvm::EscapeEnumerator ways_out(eval_step);
  while (const llvm::IRBuilder<>* last = ways_out.Next()) {
    CallRuntime(*last->GetInsertPoint(), abi::kEvaluationEndsSymbol, {model_class, eval_step.getArg(0)});
  }
  llvm::Function* destructor = eval_step.getParent()->getFunction(("_ZN" + MangledOwnerOf(eval_step) + "D2Ev").str());
  if (destructor == nullptr || destructor->isDeclaration()) return;
  CallRuntime(StartOf(*destructor), abi::kModelEndsSymbol, {model_class, destructor->getArg(0)});
}

void DefineOffsetOfTime(llvm::Module& module, const llvm::Value& address) {
  if (module.getNamedValue(abi::kOffsetOfTimeSymbol) != nullptr) return;
  llvm::APInt offset(64, 0);
  address.stripAndAccumulateInBoundsConstantOffsets(module.getDataLayout(), offset);
  llvm::GlobalVariable* constant = DefineConstant(module, llvm::ConstantInt::get(module.getContext(), offset));
  constant->setName(abi::kOffsetOfTimeSymbol);
  constant->setLinkage(llvm::GlobalValue::WeakAnyLinkage);
}

// Its one store that is not to a local variable is of the new time.
void ReportNewTime(llvm::Function& setter) {
  for (llvm::Instruction& instruction : llvm::instructions(setter)) {
    auto* store = llvm::dyn_cast<llvm::StoreInst>(&instruction);
    if (store == nullptr || llvm::isa<llvm::AllocaInst>(store->getPointerOperand())) continue;
    CallRuntime(*store, abi::kContextTimeChangesSymbol, {setter.getArg(0), store->getValueOperand()});
    DefineOffsetOfTime(*setter.getParent(), *store->getPointerOperand());
  }
}

// As it returns, the traces have the last time's values, and no process has run at the new one.
void ReportTimestep(llvm::Function& do_timestep) {
  llvm::IRBuilder<> builder(&StartOf(do_timestep));
  llvm::Value* time = builder.CreateLoad(builder.getInt64Ty(), do_timestep.getArg(1));  // An sc_time is only that.
  llvm::Value* none = llvm::ConstantPointerNull::get(builder.getPtrTy());
  for (llvm::Instruction* last : ReturnsOf(do_timestep)) {
    CallRuntime(*last, abi::kEvaluationEndsSymbol, {none, none});
    llvm::IRBuilder<>(last).CreateStore(time, Variable(*do_timestep.getParent(), abi::kTimeSymbol));
    CallRuntime(*last, abi::kEvaluationBeginsSymbol, {none, none});
  }
}

llvm::GlobalVariable* IsLooking(llvm::Module& module) {
  DefineFlag(module, abi::kIsLookingSymbol);
  llvm::GlobalVariable* flag = module.getGlobalVariable(abi::kIsLookingSymbol);
  flag->setConstant(false);
  flag->setDSOLocal(true);
  return flag;
}

// VlAssocArray::at calls emplace(key, the default value) if the key is missing, even for a trace function.
void AddNoKeyWhileLooking(llvm::Function& at) {
  for (llvm::Instruction& instruction : llvm::instructions(at)) {
    auto* call = llvm::dyn_cast<llvm::CallBase>(&instruction);
    if (call == nullptr || !call->getCalledOperand()->getName().contains("7emplaceI")) continue;
    llvm::Value* default_value = call->getArgOperand(call->arg_size() - 1);
    if (default_value->getType() != at.getReturnType()) return;
    llvm::IRBuilder<> builder(call);
    llvm::Value* is_looking =
        builder.CreateIsNotNull(builder.CreateLoad(builder.getInt8Ty(), IsLooking(*at.getParent())));
    llvm::ReplaceInstWithInst(llvm::SplitBlockAndInsertIfThen(is_looking, call, /*Unreachable=*/true),
                              llvm::ReturnInst::Create(at.getContext(), default_value));
    return;
  }
}

}  // namespace

bool IsModelsEvalStep(const llvm::Function& function) {
  const llvm::StringRef owner = MangledOwnerOf(function);
  return !owner.empty() && function.getParent()->getFunction(("_ZNK" + owner + "9modelNameEv").str()) != nullptr;
}

void ReportSimulatedTime(llvm::Module& module) {
  constexpr llvm::StringLiteral kFlag = "__tine_has_simulator";
  for (llvm::Function& function : module) {
    const llvm::StringRef name = function.getName();
    if (name == "_ZN4tine8set_timeEm") DefineFlag(module, kFlag);
    if (function.isDeclaration()) continue;
    if (name == "_ZN16VerilatedContext4timeEm" || name == "_ZN16VerilatedContext7timeIncEm") {
      ReportNewTime(function);
    } else if (name.starts_with("_ZN16VerilatedContext8addModelE")) {
      CallRuntime(StartOf(function), "__tine_context_gains_model", {function.getArg(0)});
    } else if (name == "_ZN7sc_core13sc_simcontext11do_timestepERKNS_7sc_timeE") {
      ReportTimestep(function);
      DefineFlag(module, kFlag);
    } else if (IsModelsEvalStep(function)) {
      ReportEvaluations(function);
      DefineFlag(module, kFlag);
    } else if (name.contains("024root__trace_full_top_")) {
      // For `tine wave`, even if the bench itself never traces.
      llvm::appendToUsed(module, {&function, IsLooking(module)});
    } else if (name.starts_with("_ZN12VlAssocArrayI") && name.contains("E2atER")) {
      AddNoKeyWhileLooking(function);
    }
  }
}

}  // namespace tine
