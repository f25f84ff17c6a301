#include "toolchain/compiler/pass/captures.h"

#include <llvm/ADT/BitVector.h>
#include <llvm/ADT/SmallVectorExtras.h>
#include <llvm/IR/InstIterator.h>
#include <llvm/IR/IntrinsicInst.h>
#include <llvm/IR/Module.h>

#include <optional>

#include "abi/closure_parts.h"
#include "toolchain/compiler/pass/closure_parts.h"
#include "toolchain/compiler/pass/library_reports.h"

namespace tine {
namespace {

using llvm::dyn_cast;
using llvm::isa;
using llvm::Value;
using Offset = std::optional<std::uint64_t>;

constexpr llvm::StringLiteral kReleased = "__tine_released";
constexpr llvm::StringLiteral kEmptied = "__tine_emptied";
constexpr llvm::StringLiteral kUsesPrefix = "__tine_uses.";
constexpr int kMostDepth = 16;
constexpr int kMostSteps = 100'000;
constexpr std::uint64_t kMostClosureBytes = 1 << 24;
constexpr std::uint64_t kMostExportedBytes = 1 << 16;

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

// Not a base class, from which a cast or a virtual call leads to all of its object.
bool IsAMember(const Value* pointer) {
  const auto* step = dyn_cast<llvm::GetElementPtrInst>(pointer);
  return step != nullptr && step->getSourceElementType()->isStructTy();
}

// A move constructor or a destructor of the program's. Each inline one is in every file that uses it.
bool ExportsItsUses(llvm::StringRef name) {
  return name.starts_with("_ZN") && !name.starts_with("_ZNS") &&
         (name.ends_with("D1Ev") || name.ends_with("D2Ev") || name.contains("C1EOS") || name.contains("C2EOS"));
}

// The bytes of an object that some functions are seen to fill, and those that they may read. One whose address is given
// away may be read.
class UsedBytes {
 public:
  struct Object {
    std::uint64_t at;
    std::uint64_t size_bytes;
  };

  // A member that is given to a function of another file, which may have exported its uses.
  struct Elsewhere {
    llvm::GlobalValue* function;
    Object object;
  };

  UsedBytes(std::uint64_t size_bytes, std::vector<Elsewhere>* elsewhere)
      : filled_(size_bytes), read_(size_bytes), elsewhere_(elsewhere) {}

  // The argument points to `at`, in `object`.
  void Visit(Value* callee, unsigned argument, std::uint64_t at, Object object, bool is_whole, int depth) {
    auto* const name = dyn_cast<llvm::GlobalValue>(callee);
    auto* const function = name != nullptr ? llvm::dyn_cast_or_null<llvm::Function>(name->getAliaseeObject()) : nullptr;
    const bool is_known = function != nullptr && !function->isDeclaration() && !name->isInterposable();
    if (is_known && argument < function->arg_size() && depth < kMostDepth)
      return Follow(function->getArg(argument), at, object, depth);
    // It takes its object for the whole, which a base class is not.
    if (elsewhere_ != nullptr && function != nullptr && argument == 0 && ExportsItsUses(name->getName()) &&
        at == object.at && is_whole)
      return elsewhere_->push_back({name, object});
    Set(read_, object);
  }

  void VisitDefinition(llvm::Function& function) { Follow(function.getArg(0), 0, {0, read_.size()}, 0); }

  bool has_left_the_object() const { return has_left_the_object_; }

  // An abi::ByteUses.
  llvm::Constant* Result(llvm::Constant* function) const {
    std::vector<std::uint32_t> uses;
    for (const auto kind : {abi::ByteUse::kFilled, abi::ByteUse::kRead}) {
      const llvm::BitVector& bytes = kind == abi::ByteUse::kFilled ? filled_ : read_;
      for (int begin = bytes.find_first(), end = 0; begin >= 0; begin = bytes.find_next(end - 1)) {
        for (end = begin; end < static_cast<int>(bytes.size()) && bytes[end];) ++end;
        uses.insert(uses.end(), {kind, static_cast<std::uint32_t>(begin), static_cast<std::uint32_t>(end - begin)});
      }
    }
    llvm::LLVMContext& context = function->getContext();
    return llvm::ConstantStruct::getAnon({function,
                                          llvm::ConstantInt::get(llvm::Type::getInt64Ty(context), uses.size() / 3),
                                          llvm::ConstantDataArray::get(context, uses)});
  }

 private:
  static void Set(llvm::BitVector& bytes, Object object) {
    const auto clamp = [&](std::uint64_t at) { return std::min<std::uint64_t>(at, bytes.size()); };
    bytes.set(clamp(object.at), clamp(clamp(object.at) + clamp(object.size_bytes)));
  }

  void Follow(Value* pointer, std::uint64_t at, Object object, int depth) {
    // A virtual base lies past its object's end, and is reached by an offset that is not known here.
    if (at - object.at >= object.size_bytes) {
      has_left_the_object_ = true;
      return Set(read_, {std::min(at, object.at), read_.size()});
    }
    for (llvm::Use& use : pointer->uses()) {
      if (++steps_ > kMostSteps || !IsUnderstood(use, at, object, depth)) Set(read_, object);
    }
  }

  bool IsUnderstood(llvm::Use& use, std::uint64_t at, Object object, int depth) {
    auto* user = llvm::cast<llvm::Instruction>(use.getUser());
    if (isa<llvm::LoadInst>(user)) {
      Set(read_, {at, user->getDataLayout().getTypeStoreSize(user->getType())});
    } else if (auto* member = dyn_cast<llvm::GetElementPtrInst>(user)) {
      llvm::APInt offset(64, 0);
      if (!member->accumulateConstantOffset(user->getDataLayout(), offset)) return false;
      Follow(member, at + offset.getSExtValue(), object, depth);
    } else if (auto* store = dyn_cast<llvm::StoreInst>(user)) {
      if (use.getOperandNo() != store->getPointerOperandIndex()) return FollowLocal(*store, at, object, depth);
      Set(filled_, {at, BytesOf(*store)});
    } else if (auto* fill = dyn_cast<llvm::MemIntrinsic>(user)) {
      const auto* size = dyn_cast<llvm::ConstantInt>(fill->getLength());
      if (size == nullptr) return false;
      Set(&use == &fill->getRawDestUse() ? filled_ : read_, {at, size->getZExtValue()});
    } else if (auto* call = dyn_cast<llvm::CallBase>(user); call != nullptr && call->isArgOperand(&use)) {
      if (ReportsARelease(*call)) return true;
      const std::uint64_t size_bytes = IsAMember(use) ? call->getParamDereferenceableBytes(use.getOperandNo()) : 0;
      Visit(call->getCalledOperand(), use.getOperandNo(), at, size_bytes == 0 ? object : Object{at, size_bytes},
            size_bytes != 0, depth + 1);
    } else {
      return isa<llvm::ICmpInst>(user);
    }
    return true;
  }

  bool FollowLocal(llvm::StoreInst& store, std::uint64_t at, Object object, int depth) {
    if (OnlyValueOf(store.getPointerOperand()) == nullptr) return false;
    for (llvm::User* user : store.getPointerOperand()->users()) {
      if (isa<llvm::LoadInst>(user)) {
        Follow(user, at, object, depth);
      } else if (user != &store && !isa<llvm::LifetimeIntrinsic>(user)) {
        return false;
      }
    }
    return true;
  }

  llvm::BitVector filled_;
  llvm::BitVector read_;
  std::vector<Elsewhere>* elsewhere_;
  bool has_left_the_object_ = false;
  int steps_ = 0;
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
  Report(builder, kReleased, {place, builder.getInt64(size_bytes)});
}

// A string or a vector owns only by a pointer, which is watched anyway.
bool DestroysAnOwner(const llvm::Instruction& instruction) {
  const auto* call = dyn_cast<llvm::CallBase>(&instruction);
  const llvm::StringRef name = call && call->getCalledFunction() ? call->getCalledFunction()->getName() : "";
  return (call != nullptr && call->isIndirectCall()) ||
         ((name.ends_with("D1Ev") || name.ends_with("D2Ev")) && !name.starts_with("_ZNSt7__cxx1112basic_stringI") &&
          !name.starts_with("_ZNSt6vectorI"));
}

// The function clears an optional's flag, which follows its value, and destroys that value.
void ReportEmptying(llvm::Function& function) {
  if (llvm::none_of(llvm::instructions(function), DestroysAnOwner)) return;
  for (llvm::StoreInst* flag : ResetsIn(function)) {
    llvm::IRBuilder<> builder(flag);
    Report(builder, kEmptied,
           {function.getArg(0), builder.getInt64(*OffsetIn(function, 0, flag->getPointerOperand()))});
  }
}

llvm::Constant* AddTable(llvm::Module& module, llvm::Constant* contents) {
  return new llvm::GlobalVariable(module, contents->getType(), /*isConstant=*/true, llvm::GlobalValue::PrivateLinkage,
                                  contents, "__tine_closure_table");
}

// Unlike a Report, the runtime reads what it is given.
void Show(llvm::IRBuilder<>& builder, llvm::StringRef name, llvm::ArrayRef<Value*> arguments) {
  const auto types = llvm::map_to_vector(arguments, [](const Value* value) { return value->getType(); });
  auto* type = llvm::FunctionType::get(builder.getVoidTy(), types, /*isVarArg=*/false);
  builder.CreateCall(builder.GetInsertBlock()->getModule()->getOrInsertFunction(name, type), arguments)
      ->setDoesNotThrow();
}

llvm::GlobalVariable* ImportUses(llvm::GlobalValue& function) {
  const std::string name = (kUsesPrefix + function.getName()).str();
  if (llvm::GlobalVariable* known = function.getParent()->getNamedGlobal(name)) return known;
  return new llvm::GlobalVariable(*function.getParent(), llvm::Type::getInt8Ty(function.getContext()), true,
                                  llvm::GlobalValue::ExternalWeakLinkage, nullptr, name);
}

}  // namespace

void ReportClosure(llvm::Function& function, const NumberUses& numbers) {
  const llvm::StringRef name = function.getName();
  if (function.isDeclaration() || !name.starts_with("_ZN4tine6detail11KeptClosureI") || !name.contains("EC2ER")) return;
  llvm::Function* destructor = function.getParent()->getFunction((name.rsplit("EC2ER").first + "ED2Ev").str());
  const std::uint64_t size_bytes = function.getParamDereferenceableBytes(0);
  // The last that it does is to move the closure.
  auto* move = llvm::dyn_cast_or_null<llvm::CallInst>(function.back().getTerminator()->getPrevNonDebugInstruction());
  if (function.size() != 1 || move == nullptr || move->arg_size() != 2 ||
      OffsetIn(function, 0, move->getArgOperand(0)) != 0)
    return;
  llvm::Module& module = *function.getParent();
  llvm::IRBuilder<> builder(move);
  Value* const size = builder.getInt64(size_bytes);
  if (destructor != nullptr) Show(builder, "__tine_closure_moving", {function.getArg(1), size});
  builder.SetInsertPoint(move->getNextNode());
  Show(builder, "__tine_closure_moved", {function.getArg(1), size});
  if (destructor == nullptr) return;
  const auto* member = dyn_cast<llvm::GetElementPtrInst>(move->getArgOperand(0));
  llvm::Constant* const parts =
      member != nullptr ? PartsOfClosure(member->getSourceElementType(), *move->getCalledOperand(), numbers, module)
                        : nullptr;
  if (parts != nullptr) {
    Show(builder, "__tine_closure_members",
         {AddTable(module, parts), builder.getInt64(parts->getType()->getArrayNumElements())});
  }
  if (size_bytes > kMostClosureBytes) return;
  std::vector<UsedBytes::Elsewhere> elsewhere;
  UsedBytes analysis(size_bytes, &elsewhere);
  for (Value* user : std::initializer_list<Value*>{move->getCalledOperand(), destructor})
    analysis.Visit(user, 0, 0, {0, size_bytes}, /*is_whole=*/true, /*depth=*/0);
  llvm::Constant* const null = llvm::ConstantPointerNull::get(builder.getPtrTy());
  Show(builder, "__tine_closure_uses", {function.getArg(0), size, null, AddTable(module, analysis.Result(null))});
  for (const auto& [user, object] : elsewhere) {
    Show(builder, "__tine_closure_uses",
         {builder.CreateConstGEP1_64(builder.getInt8Ty(), function.getArg(0), object.at),
          builder.getInt64(object.size_bytes), user, ImportUses(*user)});
  }
}

void ExportUses(llvm::Module& module) {
  std::vector<llvm::GlobalValue*> names;
  for (llvm::GlobalValue& name : module.global_values()) {
    if ((name.hasExternalLinkage() || name.hasWeakAnyLinkage()) && ExportsItsUses(name.getName()))
      names.push_back(&name);
  }
  for (llvm::GlobalValue* name : names) {
    auto* function = llvm::dyn_cast_or_null<llvm::Function>(name->getAliaseeObject());
    if (function == nullptr || function->isDeclaration() || function->arg_empty()) continue;
    // An alias of a base class's destructor is of a larger object than this is known to be.
    if (name->getName().drop_back(3) != function->getName().drop_back(3) && name->getName().ends_with("Ev")) continue;
    const std::uint64_t size_bytes = function->getParamDereferenceableBytes(0);
    if (size_bytes == 0 || size_bytes > kMostExportedBytes) continue;
    UsedBytes analysis(size_bytes, nullptr);
    analysis.VisitDefinition(*function);
    if (analysis.has_left_the_object()) continue;
    llvm::Constant* uses = analysis.Result(llvm::GlobalAlias::create(llvm::GlobalValue::PrivateLinkage, "", function));
    auto* table = new llvm::GlobalVariable(module, uses->getType(), /*isConstant=*/true, name->getLinkage(), uses,
                                           kUsesPrefix + name->getName());
    table->setComdat(function->getComdat());
    table->setSection((".data.rel.ro." + table->getName()).str());  // So that it keeps no unused function.
  }
}

bool ReportsARelease(const llvm::CallBase& call) {
  const llvm::Function* callee = call.getCalledFunction();
  return callee != nullptr && (callee->getName() == kReleased || callee->getName() == kEmptied);
}

void ReportReleases(llvm::Function& function) {
  const llvm::StringRef name = function.getName();
  if (name.starts_with("_ZNSt22_Optional_payload_baseI") && name.ends_with("10_M_destroyEv"))
    return ReportEmptying(function);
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
