#include "compiler/pass/captures.h"

#include <llvm/ADT/BitVector.h>
#include <llvm/IR/InstIterator.h>
#include <llvm/IR/IntrinsicInst.h>
#include <llvm/IR/Module.h>

#include <optional>

#include "compiler/pass/library_reports.h"

namespace tine {
namespace {

using llvm::dyn_cast;
using llvm::isa;
using llvm::Value;
using Offset = std::optional<std::uint64_t>;

constexpr int kMostDepth = 16;
constexpr std::uint64_t kMostClosureBytes = 1 << 24;

// What a local is given, if that happens in just one place. Otherwise null.
Value* OnlyValueOf(Value* local) {
  if (!isa<llvm::AllocaInst>(local)) return nullptr;
  Value* value = nullptr;
  for (llvm::User* user : local->users()) {
    auto* store = dyn_cast<llvm::StoreInst>(user);
    if (store != nullptr && (store->getPointerOperand() != local || std::exchange(value, store->getValueOperand())))
      return nullptr;
  }
  return value;
}

// Clang keeps each argument and variable in a local.
Value* WithoutLocals(Value* value) {
  for (int depth = 0; depth < kMostDepth && isa<llvm::LoadInst>(value); ++depth) {
    Value* given = OnlyValueOf(llvm::cast<llvm::LoadInst>(value)->getPointerOperand());
    if (given == nullptr) break;
    value = given;
  }
  return value;
}

// Of `pointer`, within the object that an argument points to.
Offset OffsetIn(llvm::Function& function, unsigned argument, Value* pointer) {
  if (argument >= function.arg_size() || !pointer->getType()->isPointerTy()) return std::nullopt;
  llvm::APInt offset(64, 0);
  Value* base = pointer->stripAndAccumulateConstantOffsets(function.getDataLayout(), offset, /*AllowNonInbounds=*/true);
  if (WithoutLocals(base) != function.getArg(argument) || offset.isNegative()) return std::nullopt;
  return offset.getZExtValue();
}

std::uint64_t BytesOf(const llvm::StoreInst& store) {
  return store.getDataLayout().getTypeStoreSize(store.getValueOperand()->getType());
}

// Follows a closure's move and its destructor down through the classes that only pass those on to their members.
class PlainBytes {
 public:
  explicit PlainBytes(std::uint64_t size_bytes) : copied_(size_bytes), hidden_(size_bytes) {}

  void Visit(llvm::Function* function, std::uint64_t at, std::uint64_t size_bytes, int depth = 0) {
    const bool is_known = function != nullptr && !function->isDeclaration() && !function->isInterposable();
    if (is_known && depth < kMostDepth &&
        llvm::all_of(
            llvm::instructions(*function),
            [&](llvm::Instruction& step) { return IsMemberwise(*function, step, at, depth); }))
      return;
    Set(hidden_, at, size_bytes);
  }

  llvm::BitVector Result() { return copied_.reset(hidden_); }

 private:
  static void Set(llvm::BitVector& bytes, std::uint64_t at, std::uint64_t count) {
    bytes.set(std::min<std::uint64_t>(at, bytes.size()), std::min<std::uint64_t>(at + count, bytes.size()));
  }

  bool NoteCopy(llvm::Function& function, Value* to, Value* from, std::uint64_t at, std::uint64_t size_bytes) {
    const Offset offset = OffsetIn(function, 0, to);
    if (!offset || offset != OffsetIn(function, 1, from)) return false;
    Set(copied_, at + *offset, size_bytes);
    return true;
  }

  bool IsMemberwise(llvm::Function& function, llvm::Instruction& step, std::uint64_t at, int depth) {
    if (auto* load = dyn_cast<llvm::LoadInst>(&step)) {
      return isa<llvm::AllocaInst>(load->getPointerOperand()) || OffsetIn(function, 1, load->getPointerOperand());
    }
    if (auto* store = dyn_cast<llvm::StoreInst>(&step)) {
      if (isa<llvm::AllocaInst>(store->getPointerOperand())) return true;
      auto* load = dyn_cast<llvm::LoadInst>(store->getValueOperand());
      return load != nullptr &&
             NoteCopy(function, store->getPointerOperand(), load->getPointerOperand(), at, BytesOf(*store));
    }
    if (auto* copy = dyn_cast<llvm::MemCpyInst>(&step)) {
      const auto* size = dyn_cast<llvm::ConstantInt>(copy->getLength());
      return size != nullptr && NoteCopy(function, copy->getRawDest(), copy->getRawSource(), at, size->getZExtValue());
    }
    auto* call = dyn_cast<llvm::CallBase>(&step);
    if (call == nullptr) return !step.mayReadOrWriteMemory();
    if (call->doesNotReturn() || isa<llvm::DbgInfoIntrinsic>(call)) return true;
    const Offset member = call->arg_empty() ? Offset() : OffsetIn(function, 0, call->getArgOperand(0));
    if (!member || call->getParamDereferenceableBytes(0) == 0 || call->arg_size() > 2) return false;
    if (call->arg_size() == 2 && member != OffsetIn(function, 1, call->getArgOperand(1))) return false;
    Visit(call->getCalledFunction(), at + *member, call->getParamDereferenceableBytes(0), depth + 1);
    return true;
  }

  llvm::BitVector copied_;
  llvm::BitVector hidden_;  // From this analysis.
};

// As in `std::exchange(descriptor, -1)`.
bool ExchangesForAConstant(const llvm::CallBase& call) {
  const llvm::Function* callee = call.getCalledFunction();
  if (callee == nullptr || !callee->getName().starts_with("_ZSt8exchangeI") || call.arg_size() != 2) return false;
  const auto* variable = dyn_cast<llvm::GlobalVariable>(call.getArgOperand(1));
  return variable != nullptr ? variable->isConstant()
                             : llvm::isa_and_present<llvm::Constant>(OnlyValueOf(call.getArgOperand(1)));
}

bool ReturnsAMember(llvm::Function& function) {
  return llvm::any_of(function, [&](llvm::BasicBlock& block) {
    const auto* end = dyn_cast<llvm::ReturnInst>(block.getTerminator());
    auto* load =
        end && end->getReturnValue() ? dyn_cast<llvm::LoadInst>(WithoutLocals(end->getReturnValue())) : nullptr;
    return load != nullptr && OffsetIn(function, 0, load->getPointerOperand());
  });
}

// None if it also stores something else in its object.
llvm::SmallVector<llvm::StoreInst*> ResetsIn(llvm::Function& function) {
  llvm::SmallVector<llvm::StoreInst*> resets;
  for (llvm::Instruction& instruction : llvm::instructions(function)) {
    auto* store = dyn_cast<llvm::StoreInst>(&instruction);
    if (store == nullptr || !OffsetIn(function, 0, store->getPointerOperand())) continue;
    if (!isa<llvm::Constant>(store->getValueOperand())) return {};
    resets.push_back(store);
  }
  return resets;
}

void ReportTaken(llvm::Instruction& before, Value* place, std::uint64_t size_bytes) {
  llvm::IRBuilder<> builder(&before);
  Report(builder, "__tine_moved_from", {place, builder.getInt64(size_bytes)});
}

}  // namespace

void ReportClosure(llvm::Function& function) {
  const llvm::StringRef name = function.getName();
  if (function.isDeclaration() || !name.starts_with("_ZN4tine6detail11KeptClosureI") || !name.contains("EC2ER")) return;
  llvm::Function* destructor = function.getParent()->getFunction((name.rsplit("EC2ER").first + "ED2Ev").str());
  const std::uint64_t size_bytes = function.getParamDereferenceableBytes(0);
  // The last that it does is to move the closure.
  auto* move = llvm::dyn_cast_or_null<llvm::CallInst>(function.back().getTerminator()->getPrevNonDebugInstruction());
  if (function.size() != 1 || move == nullptr || move->arg_size() != 2 ||
      OffsetIn(function, 0, move->getArgOperand(0)) != 0)
    return;
  llvm::IRBuilder<> builder(move->getNextNode());
  const auto moved = function.getParent()->getOrInsertFunction("__tine_closure_moved", builder.getVoidTy(),
                                                               builder.getPtrTy(), builder.getInt64Ty());
  builder.CreateCall(moved, {function.getArg(1), builder.getInt64(size_bytes)})->setDoesNotThrow();
  if (destructor == nullptr || size_bytes > kMostClosureBytes) return;
  PlainBytes analysis(size_bytes);
  analysis.Visit(move->getCalledFunction(), 0, size_bytes);
  analysis.Visit(destructor, 0, size_bytes);
  const llvm::BitVector plain = analysis.Result();
  for (int begin = plain.find_first(), end = 0; begin >= 0; begin = plain.find_next(end - 1)) {
    for (end = begin; end < static_cast<int>(plain.size()) && plain[end];) ++end;
    Report(builder, "__tine_plain_capture",
           {builder.CreateConstGEP1_64(builder.getInt8Ty(), function.getArg(0), begin), builder.getInt64(end - begin)});
  }
}

void ReportReleases(llvm::Function& function) {
  const llvm::StringRef name = function.getName();
  if (name.starts_with("_ZNS") || name.starts_with("_ZNKS") || name.starts_with("_ZS")) return;  // The library's.
  for (llvm::Instruction& instruction : llvm::instructions(function)) {
    auto* call = dyn_cast<llvm::CallBase>(&instruction);
    if (call != nullptr && ExchangesForAConstant(*call) && OffsetIn(function, 0, call->getArgOperand(0))) {
      ReportTaken(*call, call->getArgOperand(0), call->getParamDereferenceableBytes(0));
    }
  }
  if (!ReturnsAMember(function)) return;
  for (llvm::StoreInst* reset : ResetsIn(function)) ReportTaken(*reset, reset->getPointerOperand(), BytesOf(*reset));
}

}  // namespace tine
