#include "toolchain/compiler/pass/library_reports.h"

#include <llvm/ADT/SmallVectorExtras.h>
#include <llvm/IR/IRBuilder.h>
#include <llvm/IR/InstIterator.h>
#include <llvm/IR/Module.h>

namespace tine {
namespace {

// Parts of the names of a ctype's functions that fill its caches. The program may override the last two.
constexpr llvm::StringLiteral kFillers[] = {"_ZNKSt5ctypeIcE6narrow", "8do_widenE", "9do_narrowE"};
constexpr llvm::StringLiteral kString = "_ZNSt7__cxx1112basic_stringI";
constexpr llvm::StringLiteral kVector = "_ZNSt6vectorI";
constexpr llvm::StringLiteral kBoostVector = "_ZN5boost9container6vectorI";
constexpr llvm::StringLiteral kRelocate = "_ZSt14__relocate_a_1I";
constexpr llvm::StringLiteral kMoveRange = "_ZSt22__uninitialized_copy_aISt13move_iteratorI";
constexpr llvm::StringLiteral kShrink = "16_M_shrink_to_fitEv";
constexpr llvm::StringLiteral kMovingBuffer = "__tine_moving_buffer";

bool HasAnyOf(llvm::StringRef name, llvm::ArrayRef<llvm::StringLiteral> parts) {
  return llvm::any_of(parts, [&](llvm::StringRef part) { return name.contains(part); });
}

bool IsPointer(const llvm::Function& function, unsigned argument) {
  return argument < function.arg_size() && function.getArg(argument)->getType()->isPointerTy();
}

llvm::StringRef CalleeOf(const llvm::Instruction& instruction) {
  const auto* call = llvm::dyn_cast<llvm::CallBase>(&instruction);
  return call == nullptr || call->getCalledFunction() == nullptr ? "" : call->getCalledFunction()->getName();
}

// Whether a vector has Boost's kind of pointer, which holds its distance from what it points to. Its `_M_deallocate` is
// given a copy of one.
bool HasOffsetPointers(const llvm::Function& member) {
  // A member that frees nothing itself has only the class's name to go by.
  const llvm::StringRef type = member.getName().drop_front(kVector.size());
  const llvm::Function* destructor =
      member.getParent()->getFunction(("_ZNSt12_Vector_baseI" + type.substr(0, type.rfind(kShrink)) + "D2Ev").str());
  return llvm::any_of(llvm::instructions(destructor != nullptr ? *destructor : member), [](const auto& instruction) {
    if (!CalleeOf(instruction).contains("13_M_deallocateE")) return false;
    const auto& call = llvm::cast<llvm::CallBase>(instruction);
    const auto* copy = call.arg_size() == 3 ? llvm::dyn_cast<llvm::AllocaInst>(call.getArgOperand(1)) : nullptr;
    const auto* type = copy == nullptr ? nullptr : llvm::dyn_cast<llvm::StructType>(copy->getAllocatedType());
    return type != nullptr && type->hasName() && type->getName().starts_with("class.boost::interprocess::offset_ptr");
  });
}

// Each of these containers has its allocator's state, if any, and then the pointer to its buffer. A string's length
// follows that, or a vector's end.
void ReportBufferOf(llvm::Function& member, llvm::Instruction& before) {
  llvm::StringRef name = member.getName();
  const bool is_string = name.consume_front(kString);
  const bool is_bits = name.starts_with("_ZNSt6vectorIb");
  const std::uint64_t usual_bytes = is_string ? 32 : is_bits ? 40 : 24;
  const std::uint64_t size_bytes =
      std::max({usual_bytes, member.getParamDereferenceableBytes(0), member.getParamDereferenceableOrNullBytes(0)});
  llvm::IRBuilder<> builder(&before);
  const auto load = [&](llvm::Type* type, std::uint64_t offset) -> llvm::Value* {
    llvm::Value* field =
        builder.CreateConstGEP1_64(builder.getInt8Ty(), member.getArg(0), size_bytes - usual_bytes + offset);
    if (is_string || !HasOffsetPointers(member)) return builder.CreateLoad(type, field);
    llvm::Value* distance = builder.CreateLoad(builder.getInt64Ty(), field);
    llvm::Value* address = builder.CreateAdd(builder.CreatePtrToInt(field, builder.getInt64Ty()), distance);
    llvm::Value* is_null = builder.CreateICmpEQ(distance, builder.getInt64(1));
    return builder.CreateIntToPtr(builder.CreateSelect(is_null, builder.getInt64(0), address), type);
  };
  llvm::Value* buffer = load(builder.getPtrTy(), 0);
  if (!is_string) {
    llvm::Value* end = load(builder.getPtrTy(), is_bits ? 32 : 8);
    return Report(builder, kMovingBuffer, {buffer, builder.CreatePtrDiff(builder.getInt8Ty(), end, buffer)});
  }
  const int character_bytes = name.starts_with("w") || name.starts_with("Di") ? 4 : name.starts_with("Ds") ? 2 : 1;
  const auto bytes = [&](llvm::Value* count) { return builder.CreateMul(count, builder.getInt64(character_bytes)); };
  llvm::Value* length = load(builder.getInt64Ty(), 8);
  if (!name.contains("9_M_mutateEmm")) return Report(builder, kMovingBuffer, {buffer, bytes(length)});
  // Its first two arguments say which characters are replaced, and those go nowhere.
  llvm::Value* tail = builder.CreateAdd(member.getArg(1), member.getArg(2));
  Report(builder, kMovingBuffer, {buffer, bytes(member.getArg(1))});
  Report(builder, kMovingBuffer,
         {builder.CreateGEP(builder.getInt8Ty(), buffer, bytes(tail)), bytes(builder.CreateSub(length, tail))});
}

void ReportGrowth(llvm::Function& function) {
  constexpr llvm::StringLiteral kGrowers[] = {
      "17_M_realloc_insert", "17_M_default_append", "14_M_fill_insert", "15_M_range_insert", "13_M_insert_aux",
      "15_M_insert_range",   "13_M_reallocate",     "7reserveE",        "9_M_mutateE",       kShrink};
  if (!HasAnyOf(function.getName(), kGrowers)) return;
  for (llvm::Instruction& instruction : llvm::instructions(function)) {
    if (HasAnyOf(CalleeOf(instruction), {"13_M_deallocateE", "10_M_disposeEv", "10_M_destroyEm", "8_S_do_itE"}))
      ReportBufferOf(function, instruction);
  }
}

// A vector with any other kind of pointer moves its elements one by one, if nothing can throw, and there their
// addresses are plain.
void ReportRelocation(llvm::Function& function) {
  for (llvm::Instruction& instruction : llvm::instructions(function)) {
    if (!CalleeOf(instruction).starts_with("_ZSt19__relocate_object_aI")) continue;
    auto& call = llvm::cast<llvm::CallBase>(instruction);
    // It gives the allocator's `construct` a reference to the element, which has its size.
    for (const llvm::Instruction& inner : llvm::instructions(*call.getCalledFunction())) {
      if (!CalleeOf(inner).contains("9constructI") || call.arg_size() != 3) continue;
      const auto& construct = llvm::cast<llvm::CallBase>(inner);
      llvm::IRBuilder<> builder(&call);
      Report(
          builder, kMovingBuffer,
          {call.getArgOperand(1), builder.getInt64(construct.getParamDereferenceableBytes(construct.arg_size() - 1))});
    }
  }
}

// If such a pointer may throw, or the vector shrinks or gains several elements, they go through a move_iterator
// instead.
void ReportMovedRange(llvm::Function& function) {
  llvm::StringRef pointer = function.getName().drop_front(kMoveRange.size());
  pointer.consume_front("N9__gnu_cxx17__normal_iteratorI");
  if (pointer.starts_with("P") || pointer.starts_with("St") || pointer.starts_with("NSt")) return;
  for (llvm::Instruction& instruction : llvm::instructions(function)) {
    if (!CalleeOf(instruction).contains("9constructI")) continue;
    auto& construct = llvm::cast<llvm::CallBase>(instruction);
    const unsigned source = construct.arg_size() - 1;
    llvm::IRBuilder<> builder(&construct);
    Report(builder, kMovingBuffer,
           {construct.getArgOperand(source), builder.getInt64(construct.getParamDereferenceableBytes(source))});
  }
}

// Boost's vector, which is also under its small_vector and its flat containers. The call has the allocator, and then
// the start of the old elements, the place of the new ones, and the end.
void ReportGrowthOfBoosts(llvm::Function& function) {
  for (llvm::Instruction& instruction : llvm::instructions(function)) {
    if (!CalleeOf(instruction).starts_with("_ZN5boost9container35uninitialized_move_and_insert_allocI")) continue;
    auto& call = llvm::cast<llvm::CallBase>(instruction);
    if (!IsPointer(*call.getCalledFunction(), 1) || !IsPointer(*call.getCalledFunction(), 3)) continue;
    llvm::IRBuilder<> builder(&call);
    llvm::Value* begin = call.getArgOperand(1);
    Report(builder, kMovingBuffer, {begin, builder.CreatePtrDiff(builder.getInt8Ty(), call.getArgOperand(3), begin)});
  }
}

}  // namespace

void Report(llvm::IRBuilder<>& builder, llvm::StringRef name, llvm::ArrayRef<llvm::Value*> arguments) {
  const auto types = llvm::map_to_vector(arguments, [](const llvm::Value* value) { return value->getType(); });
  auto* type = llvm::FunctionType::get(builder.getVoidTy(), types, /*isVarArg=*/false);
  llvm::CallInst* call =
      builder.CreateCall(builder.GetInsertBlock()->getModule()->getOrInsertFunction(name, type), arguments);
  call->setDoesNotThrow();
  call->setOnlyAccessesInaccessibleMemory();
  call->addFnAttr(llvm::Attribute::WillReturn);
  call->addParamAttr(0, llvm::Attribute::NoCapture);
}

void ReportMoves(llvm::Function& function) {
  const llvm::StringRef name = function.getName();
  if (function.isDeclaration()) return;
  if (name.starts_with(kMoveRange)) return ReportMovedRange(function);
  if (!IsPointer(function, 0)) return;
  if (name.starts_with(kVector) || name.starts_with(kString)) return ReportGrowth(function);
  if (name.starts_with(kBoostVector)) return ReportGrowthOfBoosts(function);
  if (name.starts_with(kRelocate) && !name.drop_front(kRelocate.size()).starts_with("P")) ReportRelocation(function);
}

void ReportLibraryUse(llvm::Function& function) {
  if (function.isDeclaration() || !HasAnyOf(function.getName(), kFillers) || !IsPointer(function, 0)) return;
  llvm::IRBuilder<> builder(&*function.getEntryBlock().getFirstNonPHIOrDbgOrAlloca());
  Report(builder, "__tine_library_used", function.getArg(0));
}

}  // namespace tine
