#include "toolchain/compiler/pass/simulated_time.h"

#include <llvm/ADT/StringSet.h>
#include <llvm/BinaryFormat/Dwarf.h>
#include <llvm/IR/DebugInfoMetadata.h>
#include <llvm/IR/InstIterator.h>
#include <llvm/IR/MDBuilder.h>
#include <llvm/Transforms/Utils/BasicBlockUtils.h>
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

// Verilator puts a large module's signals in anonymous structs.
std::vector<Member> MembersOf(const llvm::DINode* type, std::uint64_t offset_bytes = 0) {
  std::vector<Member> members;
  const auto* record = llvm::dyn_cast_or_null<llvm::DICompositeType>(type);
  if (record == nullptr) return members;
  for (const llvm::DINode* element : record->getElements()) {
    const auto* entry = llvm::dyn_cast<llvm::DIDerivedType>(element);
    if (entry == nullptr || entry->getTag() != llvm::dwarf::DW_TAG_member || entry->isStaticMember()) continue;
    const std::uint64_t offset = offset_bytes + (entry->getOffsetInBits() / 8);
    if (entry->getName().empty()) {
      llvm::append_range(members, MembersOf(entry->getBaseType(), offset));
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

void ReportEvaluation(llvm::Instruction& before, llvm::Value* model_class, llvm::Value* model) {
  llvm::Module& module = *before.getModule();
  llvm::IRBuilder<> builder(&before);
  llvm::Value* time = builder.CreateLoad(builder.getInt64Ty(), Variable(module, abi::kTimeSymbol));
  llvm::Value* from = builder.CreateLoad(builder.getInt64Ty(), Variable(module, abi::kWatchedFromSymbol));
  llvm::Instruction* watched =
      llvm::SplitBlockAndInsertIfThen(builder.CreateICmpUGE(time, from), &before, /*Unreachable=*/false,
                                      llvm::MDBuilder(module.getContext()).createUnlikelyBranchWeights());
  CallRuntime(*watched, abi::kOnEvaluationSymbol, {model_class, model});
}

// Its one store that is not to a local variable is of the new time.
void ReportNewTime(llvm::Function& setter) {
  for (llvm::Instruction& instruction : llvm::instructions(setter)) {
    auto* store = llvm::dyn_cast<llvm::StoreInst>(&instruction);
    if (store == nullptr || llvm::isa<llvm::AllocaInst>(store->getPointerOperand())) continue;
    llvm::IRBuilder<>(store).CreateStore(store->getValueOperand(), Variable(*setter.getParent(), abi::kTimeSymbol));
  }
}

// As it returns, the traces have the last time's values, and no process has run at the new one.
void ReportTimestep(llvm::Function& do_timestep) {
  llvm::IRBuilder<> builder(&StartOf(do_timestep));
  llvm::Value* time = builder.CreateLoad(builder.getInt64Ty(), do_timestep.getArg(1));  // An sc_time is only that.
  llvm::Value* none = llvm::ConstantPointerNull::get(builder.getPtrTy());
  for (llvm::Instruction* last : llvm::map_to_vector(do_timestep, [](auto& block) { return block.getTerminator(); })) {
    if (!llvm::isa<llvm::ReturnInst>(last)) continue;
    llvm::IRBuilder<>(last).CreateStore(time, Variable(*do_timestep.getParent(), abi::kTimeSymbol));
    ReportEvaluation(*last, none, none);
  }
}

// A bench's own class may have a function of that name too.
bool IsModelsEvalStep(const llvm::Function& function) {
  llvm::StringRef owner = function.getName();
  return owner.consume_back("9eval_stepEv") && owner.consume_front("_ZN") &&
         function.getParent()->getFunction(("_ZNK" + owner + "9modelNameEv").str()) != nullptr;
}

}  // namespace

void ReportSimulatedTime(llvm::Module& module) {
  constexpr llvm::StringLiteral kFlag = "__tine_has_simulator";
  for (llvm::Function& function : module) {
    const llvm::StringRef name = function.getName();
    if (name == "_ZN4tine8set_timeEm") DefineFlag(module, kFlag);
    if (function.isDeclaration()) continue;
    if (name == "_ZN16VerilatedContext4timeEm" || name == "_ZN16VerilatedContext7timeIncEm") {
      ReportNewTime(function);
    } else if (name == "_ZN7sc_core13sc_simcontext11do_timestepERKNS_7sc_timeE") {
      ReportTimestep(function);
      DefineFlag(module, kFlag);
    } else if (IsModelsEvalStep(function)) {
      ReportEvaluation(StartOf(function), DescribeModel(function), function.getArg(0));
      DefineFlag(module, kFlag);
    }
  }
}

}  // namespace tine
