#include "toolchain/compiler/skip/helpers.h"

#include <llvm/Analysis/ValueTracking.h>
#include <llvm/IR/IRBuilder.h>
#include <llvm/IR/InstIterator.h>
#include <llvm/IR/IntrinsicInst.h>
#include <llvm/Support/Regex.h>
#include <llvm/Transforms/Scalar/SROA.h>
#include <llvm/Transforms/Utils/Cloning.h>

namespace tine::skip {
namespace {

using llvm::dyn_cast;
using llvm::Instruction;
using llvm::isa;
using llvm::ModRefInfo;

// Parts of mangled names.
constexpr llvm::StringLiteral kListed[] = {"VL_",   "_vl_",         "VlWide", "VlUnpacked",
                                           "WData", "VlTriggerVec", "St3ref", "St17reference_wrapper"};

constexpr std::size_t kMostAccessorInstructions = 12;

llvm::SmallVector<llvm::CallBase*> CallsIn(llvm::Function& function) {
  llvm::SmallVector<llvm::CallBase*> calls;
  for (Instruction& instruction : llvm::instructions(function)) {
    auto* call = dyn_cast<llvm::CallBase>(&instruction);
    if (call != nullptr && !isa<llvm::IntrinsicInst>(call)) calls.push_back(call);
  }
  return calls;
}

bool HoldsPointer(const llvm::Type* type) {
  return type->isPointerTy() || llvm::any_of(type->subtypes(), HoldsPointer);
}

bool Inline(llvm::CallBase& call) {
  llvm::InlineFunctionInfo unused;
  return llvm::InlineFunction(call, unused, false, nullptr, /*InsertLifetime=*/false).isSuccess();
}

bool NoteAccess(const llvm::Value* address, ModRefInfo access, Helper& helper) {
  llvm::SmallVector<const llvm::Value*> objects;
  llvm::getUnderlyingObjects(address, objects, nullptr, /*MaxLookup=*/0);
  return llvm::all_of(objects, [&](const llvm::Value* object) {
    const auto* argument = dyn_cast<llvm::Argument>(object);
    if (argument != nullptr) helper.arguments[argument->getArgNo()] |= access;
    return argument != nullptr || isa<llvm::AllocaInst>(object) || (!isModSet(access) && IsConstantData(*object));
  });
}

bool NoteIfPure(const Instruction& instruction, Helper& helper) {
  if (const auto* load = dyn_cast<llvm::LoadInst>(&instruction)) {
    return load->isSimple() && NoteAccess(load->getPointerOperand(), ModRefInfo::Ref, helper);
  }
  if (const auto* store = dyn_cast<llvm::StoreInst>(&instruction)) {
    return store->isSimple() && !HoldsPointer(store->getValueOperand()->getType()) &&
           NoteAccess(store->getPointerOperand(), ModRefInfo::Mod, helper);
  }
  if (const auto* fill = dyn_cast<llvm::MemIntrinsic>(&instruction)) {
    const auto* copy = dyn_cast<llvm::MemTransferInst>(fill);
    return !fill->isVolatile() && NoteAccess(fill->getRawDest(), ModRefInfo::Mod, helper) &&
           (copy == nullptr || NoteAccess(copy->getRawSource(), ModRefInfo::Ref, helper));
  }
  return isa<llvm::AllocaInst, llvm::ReturnInst>(instruction) || instruction.isLifetimeStartOrEnd() ||
         IsPureArithmetic(instruction);
}

std::optional<unsigned> ReturnedArgument(const llvm::Function& function) {
  llvm::SmallPtrSet<const llvm::Value*, 2> values;
  for (const llvm::BasicBlock& block : function) {
    const auto* exit = dyn_cast<llvm::ReturnInst>(block.getTerminator());
    if (exit == nullptr || exit->getReturnValue() == nullptr) continue;
    const auto* choice = dyn_cast<llvm::PHINode>(exit->getReturnValue());
    values.insert(choice == nullptr ? exit->getReturnValue() : choice->hasConstantValue());
  }
  const auto* argument = values.size() == 1 ? llvm::dyn_cast_or_null<llvm::Argument>(*values.begin()) : nullptr;
  return argument == nullptr ? std::nullopt : std::optional(argument->getArgNo());
}

bool IsAccessor(const llvm::Function& function) {
  return function.size() == 1 && function.front().size() <= kMostAccessorInstructions &&
         llvm::any_of(function.args(), [](const llvm::Argument& one) { return one.getType()->isPointerTy(); });
}

// Verilator clears a function's wide variables by a call into its library, whose code cannot be read from here.
bool IsClearing(const llvm::CallBase& call) {
  return call.getCalledOperand()->getName().starts_with("_Z15VL_ZERO_RESET_Wi") && call.arg_size() == 2;
}

// Returns whether it was such a call, and is now a fill.
bool ReplaceClearing(llvm::CallBase& call) {
  constexpr std::uint64_t kWordBits = 32;
  if (!IsClearing(call)) return false;
  const auto* bits = dyn_cast<llvm::ConstantInt>(call.getArgOperand(0));
  llvm::Value* words = call.getArgOperand(1);
  if (bits == nullptr || !words->getType()->isPointerTy() || call.getType() != words->getType()) return false;
  llvm::IRBuilder<> builder(&call);
  builder.CreateMemSet(words, builder.getInt8(0), llvm::alignTo(bits->getZExtValue(), kWordBits) / 8,
                       llvm::Align(kWordBits / 8));
  call.replaceAllUsesWith(words);
  call.eraseFromParent();
  return true;
}

}  // namespace

void Helpers::RemoveVariables(llvm::Function& function) {
  analyses_.invalidate(function, llvm::PreservedAnalyses::none());
  llvm::SROAPass(llvm::SROAOptions::PreserveCFG).run(function, analyses_);
  analyses_.invalidate(function, llvm::PreservedAnalyses::none());
}

const Helpers::Reading& Helpers::Read(llvm::Function& function) {
  // A recursive call finds it not yet flat.
  const auto [entry, is_new] = readings_.try_emplace(&function);
  Reading& reading = entry->second;
  if (!is_new || function.isDeclaration() || function.isInterposable() || function.isVarArg() ||
      function.hasFnAttribute(llvm::Attribute::NoInline)) {
    return reading;
  }
  const auto calls = CallsIn(function);
  const auto is_flat = [&](llvm::CallBase* call) {
    return call->getCalledFunction() != nullptr && Read(*call->getCalledFunction()).is_flat;
  };
  if (!llvm::all_of(calls, is_flat) || !llvm::all_of(calls, [](llvm::CallBase* call) { return Inline(*call); })) {
    return reading;
  }
  RemoveVariables(function);
  reading.is_flat = true;
  reading.returned_argument = ReturnedArgument(function);
  Helper helper{.arguments = llvm::SmallVector<ModRefInfo>(function.arg_size(), ModRefInfo::NoModRef)};
  if ((reading.returned_argument || !HoldsPointer(function.getReturnType())) &&
      llvm::all_of(llvm::instructions(function), [&](const Instruction& one) { return NoteIfPure(one, helper); })) {
    reading.pure = std::move(helper);
  }
  return reading;
}

const Helpers::Reading* Helpers::ReadIfListed(const llvm::CallBase& call) {
  llvm::Function* callee = call.getCalledFunction();
  if (callee == nullptr || !callee->isDiscardableIfUnused()) return nullptr;
  const auto [entry, is_new] = is_listed_.try_emplace(callee);
  if (is_new) entry->second = llvm::any_of(kListed, [&](auto part) { return callee->getName().contains(part); });
  return entry->second ? &Read(*callee) : nullptr;
}

const Helper* Helpers::Find(const llvm::CallBase& call) {
  const Reading* reading = ReadIfListed(call);
  return reading != nullptr && reading->pure ? &*reading->pure : nullptr;
}

bool Helpers::CannotThrow(const llvm::CallBase& call) {
  const Reading* reading = ReadIfListed(call);
  return IsClearing(call) || (reading != nullptr && reading->is_flat);
}

void Helpers::ExposeAddresses(llvm::Function& function) {
  for (llvm::CallBase* call : CallsIn(function)) {
    if (ReplaceClearing(*call)) continue;
    const Reading* reading = ReadIfListed(*call);
    if (reading == nullptr || !reading->is_flat) continue;
    if (IsAccessor(*call->getCalledFunction()) || IsWideSelect(call->getCalledFunction()->getName())) {
      Inline(*call);
    } else if (reading->returned_argument) {
      call->replaceAllUsesWith(call->getArgOperand(*reading->returned_argument));
    }
  }
  // A variable whose address is taken stays.
  llvm::SmallVector<Instruction*> pins;
  for (Instruction& instruction : function.getEntryBlock()) {
    auto* variable = dyn_cast<llvm::AllocaInst>(&instruction);
    if (variable == nullptr || HoldsPointer(variable->getAllocatedType())) continue;
    pins.push_back(new llvm::PtrToIntInst(variable, llvm::Type::getInt64Ty(function.getContext())));
  }
  for (Instruction* pin : pins) pin->insertBefore(function.getEntryBlock().getTerminator());
  RemoveVariables(function);
  for (Instruction* pin : pins) pin->eraseFromParent();
}

bool IsWideSelect(llvm::StringRef name) {
  static const llvm::Regex kName("^_ZL?[0-9]+VL_(SEL|BITSEL|SELASSIGN|ASSIGNSEL|ASSIGNBIT)_[IQ]*W");
  return kName.match(name);
}

bool IsConstantData(const llvm::Value& object) {
  const auto* variable = dyn_cast<llvm::GlobalVariable>(&object);
  return variable != nullptr && (variable->isConstant() || variable->getName().contains("__ConstPool__"));
}

bool IsPureArithmetic(const Instruction& instruction) {
  const auto is_floating = [](const llvm::Value* value) { return value->getType()->isFPOrFPVectorTy(); };
  if (isa<llvm::PHINode, llvm::SelectInst, llvm::BranchInst, llvm::SwitchInst, llvm::UnreachableInst,
          llvm::GetElementPtrInst, llvm::ICmpInst, llvm::BitCastInst>(instruction)) {
    return true;
  }
  if (is_floating(&instruction) || llvm::any_of(instruction.operand_values(), is_floating)) return false;
  if (const auto* intrinsic = dyn_cast<llvm::IntrinsicInst>(&instruction)) {
    return intrinsic->doesNotAccessMemory() && intrinsic->willReturn() && !HoldsPointer(intrinsic->getType());
  }
  return isa<llvm::BinaryOperator, llvm::TruncInst, llvm::ZExtInst, llvm::SExtInst, llvm::FreezeInst>(instruction);
}

}  // namespace tine::skip
