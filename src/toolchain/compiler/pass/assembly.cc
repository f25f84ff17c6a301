#include "toolchain/compiler/pass/assembly.h"

#include <llvm/IR/Constants.h>
#include <llvm/IR/InlineAsm.h>
#include <llvm/IR/InstIterator.h>
#include <llvm/IR/MDBuilder.h>
#include <llvm/IR/Module.h>
#include <llvm/Support/Regex.h>

#include <optional>
#include <string>

#include "abi/only_code.h"
#include "toolchain/compiler/assembly_text.h"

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

// As in visible_stores.h, that is no store. Each other instruction that `lock` can precede is one.
bool OnlyAddsAtomically(llvm::StringRef text) {
  return Matches(text, "(^|[^a-z_])lock([^a-z_]|$)") && !Matches(text, "(^|[^a-z])xchg") &&
         !Matches(text, "(^|[^a-z_])lock[^a-z_]+(and|x?or|not|neg|bt[crs]|cmpxchg)");
}

void ForEachAssembly(llvm::Module& module, llvm::function_ref<void(llvm::CallBase&, const InlineAsm&)> visit) {
  for (llvm::Function& function : module) {
    for (llvm::Instruction& instruction : llvm::instructions(function)) {
      auto* call = dyn_cast<llvm::CallBase>(&instruction);
      if (const auto* assembly = call == nullptr ? nullptr : dyn_cast<InlineAsm>(call->getCalledOperand())) {
        visit(*call, *assembly);
      }
    }
  }
}

// Whether it has a directive that is not known to be harmless.
bool MayPlaceData(llvm::StringRef text) {
  static const llvm::Regex kDirective("(^|[^[:alnum:]_$])[.]([[:alnum:]_]+|[ \t]*=)");
  static const llvm::Regex kHarmless("^(L.*|cfi_.*|(p2|b)?align|(att|intel)_syntax|rept|irpc?|endr|if.*|else|endif)$");
  llvm::SmallVector<llvm::StringRef> found;
  for (; kDirective.match(text, &found); text = text.substr(found[0].end() - text.begin())) {
    if (!kHarmless.match(found[2]) || found[2].equals_insensitive("long")) return true;
  }
  return false;
}

// Spares code whose address anything in the file takes, since it may be read, or entered at a distance from its label.
class TickAdder {
 public:
  explicit TickAdder(llvm::Module& module) : module_(module) {}

  std::string Add(llvm::StringRef text, bool is_inline) {
    std::string counted = WithTicks(text, is_inline);
    if (counted == text) return counted;
    const auto is_taken = [&](const std::string& label) { return IsTaken(label); };
    return llvm::any_of(LabelsOfCode(text), is_taken) ? text.str() : counted;
  }

  bool IsTaken(const std::string& label) { return IsTakenByCode(label) || IsTakenByAssembly(label); }

 private:
  // To declare it weak exports it.
  bool IsTakenByCode(const std::string& label) const {
    const llvm::GlobalValue* value = module_.getNamedValue(label);
    const auto* function = llvm::dyn_cast_or_null<llvm::Function>(value);
    return function != nullptr ? function->hasAddressTaken() || function->hasExternalWeakLinkage() : value != nullptr;
  }

  bool IsTakenByAssembly(const std::string& label) {
    if (!taken_) {
      taken_ = NamesTaken(module_.getModuleInlineAsm());
      llvm::SmallPtrSet<const InlineAsm*, 8> seen;
      ForEachAssembly(module_, [&](llvm::CallBase& /*call*/, const InlineAsm& assembly) {
        if (seen.insert(&assembly).second) taken_->merge(NamesTaken(assembly.getAsmString()));
      });
    }
    return taken_->contains(label);
  }

  llvm::Module& module_;
  std::optional<std::set<std::string>> taken_;  // Made when first needed.
};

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
    if (OnlyAddsAtomically(text)) continue;
    const bool is_named = Matches(text, "(^|[^$])[$][{]?" + std::to_string(number) + "([^0-9]|$)");
    if (!is_named && IsAlsoRead(*call, constraints, address)) continue;
    llvm::Type* type = call->getParamElementType(argument);
    if (type->isSized()) outputs.push_back({address, instruction.getDataLayout().getTypeStoreSize(type)});
  }
  return outputs;
}

bool HasAssemblyText(const llvm::CallBase& call) {
  const auto* assembly = dyn_cast<InlineAsm>(call.getCalledOperand());
  return assembly != nullptr && !llvm::StringRef(assembly->getAsmString()).trim().empty();
}

void VouchForCode(llvm::Module& module) {
  constexpr char kDefinesMacros[] = "[.](macro|include)";
  bool has_macros = Matches(module.getModuleInlineAsm(), kDefinesMacros);
  ForEachAssembly(module, [&](llvm::CallBase& /*call*/, const InlineAsm& assembly) {
    has_macros |= Matches(assembly.getAsmString(), kDefinesMacros);
  });
  llvm::SmallPtrSet<const llvm::Function*, 8> may_hold_data, has_own_shifts;
  ForEachAssembly(module, [&](llvm::CallBase& call, const InlineAsm& assembly) {
    if (has_macros || MayPlaceData(assembly.getAsmString())) may_hold_data.insert(call.getFunction());
    if (Matches(assembly.getAsmString(), "[sS][hH][lLrR][dD]")) has_own_shifts.insert(call.getFunction());
  });
  for (llvm::Function& function : module) {
    if (function.isDeclaration() || may_hold_data.contains(&function)) continue;
    llvm::Constant* tag = llvm::ConstantInt::get(
        llvm::Type::getInt64Ty(module.getContext()),
        has_own_shifts.contains(&function) ? abi::kListsSignalsAndHasOwnShifts : abi::kListsExposedSignals);
    function.setMetadata(llvm::LLVMContext::MD_pcsections,
                         llvm::MDBuilder(module.getContext()).createPCSections({{abi::kOnlyCodeSection, {tag}}}));
  }
}

void AddTicksToAssembly(llvm::Module& module) {
  TickAdder adder(module);
  ForEachAssembly(module, [&](llvm::CallBase& call, const InlineAsm& old) {
    if (!llvm::StringRef(old.getAsmString()).contains(':') || old.getDialect() != InlineAsm::AD_ATT) return;
    // A naked function is its assembly and no more, so its bytes are the program's to read.
    const llvm::Function& function = *call.getFunction();
    const bool is_naked = function.hasFnAttribute(llvm::Attribute::Naked);
    if (is_naked && (!function.hasLocalLinkage() || adder.IsTaken(function.getName().str()))) return;
    call.setCalledOperand(InlineAsm::get(old.getFunctionType(), adder.Add(old.getAsmString(), /*is_inline=*/true),
                                         old.getConstraintString(), old.hasSideEffects(), old.isAlignStack(),
                                         old.getDialect(), old.canThrow()));
  });
  // Nothing but its registers tells the syntax of what is outside any function.
  if (!Matches(module.getModuleInlineAsm(), "%[re]([a-d]x|[sd]i|[sbi]p|[0-9])")) return;
  module.setModuleInlineAsm(adder.Add(module.getModuleInlineAsm(), /*is_inline=*/false));
}

}  // namespace tine
