#include "compiler/pass/assembly.h"

#include <llvm/IR/Constants.h>
#include <llvm/IR/InlineAsm.h>
#include <llvm/IR/InstIterator.h>
#include <llvm/IR/Intrinsics.h>
#include <llvm/IR/Module.h>

#include <string>

#include "abi/only_code.h"
#include "compiler/assembly_text.h"

namespace tine {
namespace {

using llvm::dyn_cast;
using llvm::InlineAsm;

bool IsAlsoRead(const llvm::CallBase& call, const InlineAsm::ConstraintInfoVector& constraints,
                const llvm::Value* address) {
  unsigned argument = 0;
  for (const InlineAsm::ConstraintInfo& constraint : constraints) {
    if (!constraint.hasArg()) continue;
    if (call.getArgOperand(argument++) == address && constraint.Type == InlineAsm::isInput && constraint.isIndirect)
      return true;
  }
  return false;
}

}  // namespace

llvm::SmallVector<MemoryOutput, 1> MemoryOutputsOf(const llvm::Instruction& instruction) {
  const auto* call = dyn_cast<llvm::CallBase>(&instruction);
  const auto* assembly = call == nullptr ? nullptr : dyn_cast<InlineAsm>(call->getCalledOperand());
  if (assembly == nullptr) return {};
  const llvm::StringRef text = assembly->getAsmString();
  if (text.trim().empty()) return {};
  const InlineAsm::ConstraintInfoVector constraints = assembly->ParseConstraints();
  llvm::SmallVector<MemoryOutput, 1> outputs;
  unsigned arguments = 0;
  for (const auto [number, constraint] : llvm::enumerate(constraints)) {
    if (!constraint.hasArg()) continue;
    const unsigned argument = arguments++;
    llvm::Value* address = call->getArgOperand(argument);
    if (constraint.Type != InlineAsm::isOutput || address->getType()->getPointerAddressSpace() != 0) continue;
    if (Matches(text, "(^|[^a-z_])lock([^a-z_]|$)") && !Matches(text, "(^|[^a-z])xchg")) continue;
    const bool is_named = Matches(text, "(^|[^$])[$][{]?" + std::to_string(number) + "([^0-9]|$)");
    if (!is_named && IsAlsoRead(*call, constraints, address)) continue;
    llvm::Type* type = call->getParamElementType(argument);
    if (type->isSized()) outputs.push_back({address, instruction.getDataLayout().getTypeStoreSize(type)});
  }
  return outputs;
}

void VouchForCode(llvm::Function& function) {
  if (function.isDeclaration() || function.hasPrologueData() || function.hasFnAttribute(llvm::Attribute::Naked)) return;
  const llvm::Module& module = *function.getParent();
  bool has_label = module.getCodeModel() == llvm::CodeModel::Large && module.getPICLevel() != llvm::PICLevel::NotPIC;
  for (const llvm::Instruction& instruction : llvm::instructions(function)) {
    has_label |= instruction.getParent()->hasAddressTaken();
    const auto* call = dyn_cast<llvm::CallBase>(&instruction);
    if (call == nullptr) continue;
    has_label |= call->getIntrinsicID() == llvm::Intrinsic::eh_sjlj_setjmp;
    const auto* assembly = dyn_cast<InlineAsm>(call->getCalledOperand());
    if (assembly != nullptr && assembly->getAsmString().find('.') != std::string::npos)
      return;  // A directive, perhaps.
  }
  if (has_label) function.setPrologueData(llvm::ConstantDataArray::get(function.getContext(), abi::kOnlyCodeFollows));
}

void AddTicksToAssembly(llvm::Function& function) {
  for (llvm::Instruction& instruction : llvm::instructions(function)) {
    auto* call = dyn_cast<llvm::CallBase>(&instruction);
    const auto* old = call == nullptr ? nullptr : dyn_cast<InlineAsm>(call->getCalledOperand());
    if (old == nullptr || !llvm::StringRef(old->getAsmString()).contains(':')) continue;
    if (old->getDialect() != InlineAsm::AD_ATT) continue;
    const std::string text = WithTicks(old->getAsmString(), /*is_inline=*/true);
    call->setCalledOperand(InlineAsm::get(old->getFunctionType(), text, old->getConstraintString(),
                                          old->hasSideEffects(), old->isAlignStack(), old->getDialect(),
                                          old->canThrow()));
  }
}

void AddTicksToAssembly(llvm::Module& module) {
  for (llvm::Function& function : module) AddTicksToAssembly(function);
  // Nothing but its registers tells the syntax of what is outside any function.
  if (!Matches(module.getModuleInlineAsm(), "%[re]([a-d]x|[sd]i|[sbi]p|[0-9])")) return;
  // Code whose address is taken may be read, or entered at a distance from its label.
  for (const std::string& label : LabelsOfCode(module.getModuleInlineAsm())) {
    const llvm::GlobalValue* value = module.getNamedValue(label);
    const auto* function = llvm::dyn_cast_or_null<llvm::Function>(value);
    if (function != nullptr ? function->hasAddressTaken() : value != nullptr) return;
  }
  module.setModuleInlineAsm(WithTicks(module.getModuleInlineAsm(), /*is_inline=*/false));
}

}  // namespace tine
