#include "toolchain/compiler/pass/seed_origins.h"

#include <llvm/Analysis/ConstantFolding.h>
#include <llvm/Analysis/ValueTracking.h>
#include <llvm/IR/Dominators.h>
#include <llvm/IR/InstIterator.h>
#include <llvm/IR/IntrinsicInst.h>
#include <llvm/Support/xxhash.h>
#include <llvm/Transforms/Utils/PromoteMemToReg.h>

#include "abi/seed_origin.h"
#include "toolchain/compiler/pass/runtime_calls.h"

namespace tine {
namespace {

// A narrower one would too often equal a test's seed by chance.
bool CanBeASeed(const llvm::Value* value) {
  return value->getType()->isIntegerTy(32) || value->getType()->isIntegerTy(64);
}

bool IsConstantData(const llvm::Value* pointer) {
  const auto* global = llvm::dyn_cast<llvm::GlobalVariable>(llvm::getUnderlyingObject(pointer));
  return global != nullptr && global->isConstant();
}

llvm::Value* Widen(llvm::Instruction& before, llvm::Value* value) {
  llvm::IRBuilder<> builder(&before);
  return builder.CreateZExt(value, builder.getInt64Ty());
}

llvm::Value* StateOfGenerator(llvm::LLVMContext& context) {
  return llvm::ConstantInt::get(llvm::Type::getInt64Ty(context), abi::kGeneratorsState);
}

llvm::Value* CallWithPlace(llvm::Instruction& before, llvm::StringRef name, llvm::Value* place, llvm::Value* value,
                           llvm::Value* origin, llvm::Type* result) {
  llvm::CallInst* call = WithoutEffects(CallRuntime(before, name, {place, Widen(before, value), origin}, result));
  call->addParamAttr(0, llvm::Attribute::NoCapture);
  return call;
}

void Keep(llvm::Instruction& before, llvm::Value* place, llvm::Value* value, llvm::Value* origin) {
  CallWithPlace(before, "__tine_keep_origin", place, value, origin, nullptr);
}

llvm::Value* Recall(llvm::Instruction& before, llvm::Value* place, llvm::Value* value, llvm::Value* otherwise) {
  return CallWithPlace(before, "__tine_recall_origin", place, value, otherwise, otherwise->getType());
}

// An address that no object has. A function's own may not exist, if it is always inlined.
llvm::Value* PlaceIn(const llvm::Function& function, std::size_t slot) {
  llvm::IRBuilder<> builder(function.getContext());
  const std::uint64_t hash = llvm::xxh3_64bits(function.getName()) + slot;
  return llvm::ConstantExpr::getIntToPtr(builder.getInt64(hash | 1ULL << 63), builder.getPtrTy());
}

llvm::Value* PlaceOf(const llvm::Argument& parameter) { return PlaceIn(*parameter.getParent(), parameter.getArgNo()); }

// One of the program's that stores nothing. So a generator of its own, which may be in its hottest loop, is left alone.
bool IsGetter(const llvm::Function* function) {
  if (function == nullptr || function->isDeclaration() || function->getName().starts_with("_ZNSt") ||
      function->getName().starts_with("_ZNKSt")) {
    return false;
  }
  return llvm::none_of(llvm::instructions(*function), [](const llvm::Instruction& instruction) {
    if (const auto* call = llvm::dyn_cast<llvm::CallBase>(&instruction)) return call->isMustTailCall();
    const auto* store = llvm::dyn_cast<llvm::StoreInst>(&instruction);
    return store != nullptr && !llvm::isa<llvm::AllocaInst>(llvm::getUnderlyingObject(store->getPointerOperand()));
  });
}

llvm::SmallVector<llvm::CallBase*> CallersOf(llvm::Argument& parameter) {
  llvm::Function* function = parameter.getParent();
  llvm::SmallVector<llvm::CallBase*> calls = CallsOf(function);
  llvm::erase_if(calls, [&](llvm::CallBase* call) { return call->getFunctionType() != function->getFunctionType(); });
  return calls;
}

// Null if there is no one place that follows it.
llvm::Instruction* After(llvm::Instruction& instruction) {
  if (!instruction.isTerminator()) return instruction.getNextNode();
  auto* invoke = llvm::dyn_cast<llvm::InvokeInst>(&instruction);
  if (invoke == nullptr || invoke->getNormalDest()->getSinglePredecessor() == nullptr) return nullptr;
  llvm::Instruction& first = invoke->getNormalDest()->front();
  return llvm::isa<llvm::PHINode>(first) ? nullptr : &first;
}

// The library's classes, such as std::pair, are used for too much else.
std::optional<std::pair<const void*, unsigned>> LocationOf(const llvm::Value* pointer) {
  const llvm::StructType* owner = nullptr;
  unsigned member = 0;
  if (const auto* step = llvm::dyn_cast<llvm::GEPOperator>(pointer)) {
    if (step->getNumIndices() != 2 || !step->hasAllConstantIndices()) return std::nullopt;
    owner = llvm::dyn_cast<llvm::StructType>(step->getSourceElementType());
    member = llvm::cast<llvm::ConstantInt>(step->getOperand(2))->getZExtValue();
  } else if (const auto* global = llvm::dyn_cast<llvm::GlobalVariable>(pointer)) {
    owner = llvm::dyn_cast<llvm::StructType>(global->getValueType());
    if (owner == nullptr) return {{global, 0}};
  } else if (llvm::isa<llvm::AllocaInst>(pointer)) {
    return {{pointer, 0}};
  }
  if (owner == nullptr || (owner->hasName() && owner->getName().contains(".std::"))) return std::nullopt;
  return {{owner, member}};
}

llvm::Constant* InitialValueOf(llvm::LoadInst& load) {
  const llvm::DataLayout& layout = load.getModule()->getDataLayout();
  llvm::APInt offset(64, 0);
  auto* global = llvm::dyn_cast<llvm::GlobalVariable>(
      load.getPointerOperand()->stripAndAccumulateConstantOffsets(layout, offset, /*AllowNonInbounds=*/true));
  if (global == nullptr || !global->hasDefinitiveInitializer()) return nullptr;
  return llvm::dyn_cast_or_null<llvm::ConstantInt>(
      llvm::ConstantFoldLoadFromConst(global->getInitializer(), load.getType(), offset, layout));
}

llvm::SmallVector<llvm::StoreInst*> StoresInto(llvm::Function& function, const llvm::Value* object) {
  llvm::SmallVector<llvm::StoreInst*> stores;
  for (llvm::Instruction& instruction : llvm::instructions(function)) {
    auto* store = llvm::dyn_cast<llvm::StoreInst>(&instruction);
    if (store != nullptr && llvm::getUnderlyingObject(store->getPointerOperand()) == object) stores.push_back(store);
  }
  return stores;
}

// The array of a std::initializer_list that is made for this call, which takes it as a pointer and a size.
llvm::Value* ArrayOfList(llvm::CallBase& call) {
  auto* begin = call.arg_size() == 3 ? llvm::dyn_cast<llvm::LoadInst>(call.getArgOperand(1)) : nullptr;
  if (begin == nullptr || !call.getCalledOperand()->getName().contains("initializer_list")) return nullptr;
  auto stores = StoresInto(*call.getFunction(), llvm::getUnderlyingObject(begin->getPointerOperand()));
  llvm::erase_if(stores, [](llvm::StoreInst* store) { return !store->getValueOperand()->getType()->isPointerTy(); });
  return stores.size() == 1 ? llvm::getUnderlyingObject(stores.front()->getValueOperand()) : nullptr;
}

}  // namespace

llvm::Value* SeedOrigins::Fixed(std::uint32_t origin) const {
  return llvm::ConstantInt::get(llvm::Type::getInt32Ty(module_.getContext()), origin);
}

llvm::Value* SeedOrigins::Of(llvm::Value* value) {
  if (llvm::Value* known = origins_.lookup(value)) return known;
  llvm::Value* origin = Compute(value);
  return origins_[value] = origin;
}

llvm::Value* SeedOrigins::Compute(llvm::Value* value) {
  if (!value->getType()->isIntegerTy() && !value->getType()->isFloatingPointTy()) return Fixed(abi::kFromUnknown);
  if (llvm::isa<llvm::ConstantInt, llvm::ConstantFP>(value)) return Fixed(abi::kFromConstants);
  if (auto* parameter = llvm::dyn_cast<llvm::Argument>(value)) return OfParameter(*parameter);
  if (auto* phi = llvm::dyn_cast<llvm::PHINode>(value)) return OfPhi(*phi);
  if (auto* load = llvm::dyn_cast<llvm::LoadInst>(value)) return OfLoad(*load);
  if (auto* call = llvm::dyn_cast<llvm::CallBase>(value)) return OfCall(*call);
  if (!llvm::isa<llvm::BinaryOperator, llvm::UnaryOperator, llvm::CastInst, llvm::CmpInst, llvm::SelectInst>(value)) {
    return Fixed(abi::kFromUnknown);
  }
  auto& operation = *llvm::cast<llvm::Instruction>(value);
  return OfAll(operation, llvm::SmallVector<llvm::Value*>(operation.operands()), Fixed(abi::kFromConstants));
}

llvm::Value* SeedOrigins::OfAll(llvm::Instruction& before, llvm::ArrayRef<llvm::Value*> operands,
                                llvm::Value* besides) {
  for (llvm::Value* operand : operands) {
    llvm::Value* origin = Of(operand);
    besides = llvm::IRBuilder<>(&before).CreateOr(besides, origin);
  }
  return besides;
}

llvm::Value* SeedOrigins::OfParameter(llvm::Argument& parameter) {
  if (!CanBeASeed(&parameter)) return Fixed(abi::kFromUnknown);
  pending_.emplace_back([this, &parameter] {
    for (llvm::CallBase* call : CallersOf(parameter)) {
      llvm::Value* argument = call->getArgOperand(parameter.getArgNo());
      Keep(*call, PlaceOf(parameter), argument, Of(argument));
    }
  });
  return Recall(StartOf(*parameter.getParent()), PlaceOf(parameter), &parameter, Fixed(abi::kFromUnknown));
}

llvm::Value* SeedOrigins::OfPhi(llvm::PHINode& phi) {
  llvm::IRBuilder<> builder(&phi);
  llvm::PHINode* origin = builder.CreatePHI(builder.getInt32Ty(), phi.getNumIncomingValues());
  pending_.emplace_back([this, &phi, origin] {
    for (const llvm::Use& use : phi.incoming_values()) origin->addIncoming(Of(use), phi.getIncomingBlock(use));
  });
  return origin;
}

llvm::AllocaInst* SeedOrigins::ShadowOf(llvm::AllocaInst& variable) {
  if (llvm::AllocaInst* known = shadows_.lookup(&variable)) return known;
  llvm::IRBuilder<> builder(&variable);
  llvm::AllocaInst* shadow = shadows_[&variable] = builder.CreateAlloca(builder.getInt32Ty());
  pending_.emplace_back([this, &variable, shadow] {
    for (llvm::StoreInst* store : StoresInto(*variable.getFunction(), &variable)) {
      llvm::Value* origin = Of(store->getValueOperand());
      llvm::IRBuilder<>(store).CreateStore(origin, shadow);
    }
  });
  return shadow;
}

llvm::Value* SeedOrigins::OfLoad(llvm::LoadInst& load) {
  llvm::Value* pointer = load.getPointerOperand();
  llvm::IRBuilder<> builder(load.getNextNode());
  if (auto* variable = llvm::dyn_cast<llvm::AllocaInst>(pointer); variable && llvm::isAllocaPromotable(variable)) {
    return builder.CreateLoad(builder.getInt32Ty(), ShadowOf(*variable));
  }
  if (IsConstantData(pointer)) {
    llvm::SmallVector<llvm::Value*> indices;
    for (; auto* step = llvm::dyn_cast<llvm::GEPOperator>(pointer); pointer = step->getPointerOperand()) {
      llvm::append_range(indices, step->indices());
    }
    return OfAll(load, indices, Fixed(abi::kFromConstants));
  }
  const auto* step = llvm::dyn_cast<llvm::GEPOperator>(pointer);
  if (!CanBeASeed(&load) || (step != nullptr && !step->hasAllConstantIndices())) return Fixed(abi::kFromUnknown);
  pending_.emplace_back([this, pointer] {
    llvm::DenseSet<llvm::Value*> seen;
    Stores stores;
    FindStores(pointer, seen, stores);
    for (llvm::StoreInst* store : stores) {
      llvm::Value* stored = store->getValueOperand();
      if (CanBeASeed(stored) && followed_.insert(store).second) {
        Keep(*store, store->getPointerOperand(), stored, Of(stored));
      }
    }
  });
  llvm::Value* otherwise = Fixed(abi::kFromUnknown);
  // An object that is made at run time starts as zeros, which say nothing.
  if (llvm::Constant* initial = InitialValueOf(load); initial != nullptr && !initial->isZeroValue()) {
    otherwise = builder.CreateSelect(builder.CreateICmpEQ(&load, initial), Fixed(abi::kFromConstants), otherwise);
  }
  return Recall(*builder.GetInsertPoint(), pointer, &load, otherwise);
}

// It may find too many or too few: the runtime goes by the address and the value.
void SeedOrigins::FindStores(llvm::Value* pointer, llvm::DenseSet<llvm::Value*>& seen, Stores& found) {
  if (!seen.insert(pointer).second) return;
  if (const auto location = LocationOf(pointer)) {
    llvm::append_range(found, StoresTo(*location));
  } else if (auto* parameter = llvm::dyn_cast<llvm::Argument>(pointer)) {
    for (llvm::CallBase* call : CallersOf(*parameter))
      FindStores(call->getArgOperand(parameter->getArgNo()), seen, found);
  } else if (auto* load = llvm::dyn_cast<llvm::LoadInst>(pointer)) {
    if (const auto holder = LocationOf(load->getPointerOperand())) {
      for (llvm::StoreInst* store : Stores(StoresTo(*holder))) FindStores(store->getValueOperand(), seen, found);
    }
  }
}

const SeedOrigins::Stores& SeedOrigins::StoresTo(Location location) {
  if (!stores_.empty()) return stores_[location];
  for (llvm::Function& function : module_) {
    for (llvm::Instruction& instruction : llvm::instructions(function)) {
      auto* store = llvm::dyn_cast<llvm::StoreInst>(&instruction);
      if (store == nullptr) continue;
      if (const auto written = LocationOf(store->getPointerOperand())) stores_[*written].push_back(store);
    }
  }
  return stores_[location];
}

// Whether its result depends on its arguments alone, as a hash's does.
bool SeedOrigins::IsArithmetic(const llvm::Function* function) {
  if (function == nullptr) return false;
  if (function->isDeclaration()) return function->doesNotAccessMemory();
  if (const auto [known, is_new] = is_arithmetic_.try_emplace(function, false); !is_new) return known->second;
  const bool result = llvm::all_of(llvm::instructions(*function), [this](const llvm::Instruction& instruction) {
    if (const llvm::Value* pointer = llvm::getLoadStorePointerOperand(&instruction)) {
      return llvm::isa<llvm::AllocaInst>(llvm::getUnderlyingObject(pointer)) || IsConstantData(pointer);
    }
    const auto* call = llvm::dyn_cast<llvm::CallBase>(&instruction);
    if (call == nullptr) return !instruction.mayReadOrWriteMemory();
    return call->isLifetimeStartOrEnd() || IsArithmetic(call->getCalledFunction());
  });
  return is_arithmetic_[function] = result;
}

// Returns the place that has their origin.
llvm::Value* SeedOrigins::FollowResults(llvm::Function& function) {
  llvm::Value* place = PlaceIn(function, function.arg_size());
  if (!followed_.insert(&function).second) return place;
  pending_.emplace_back([this, &function, place] {
    for (llvm::BasicBlock& block : function) {
      auto* exit = llvm::dyn_cast<llvm::ReturnInst>(block.getTerminator());
      if (exit != nullptr) Keep(*exit, place, exit->getReturnValue(), Of(exit->getReturnValue()));
    }
  });
  return place;
}

llvm::Value* SeedOrigins::OfCall(llvm::CallBase& call) {
  llvm::Instruction* after = call.isMustTailCall() ? nullptr : After(call);
  if (after == nullptr) return Fixed(abi::kFromUnknown);
  llvm::SmallVector<llvm::Value*> numbers(call.args());
  llvm::erase_if(numbers, [](llvm::Value* argument) { return argument->getType()->isPointerTy(); });
  const llvm::StringRef name = call.getCalledOperand()->getName();
  // An engine's operator(), or a distribution's, which takes the engine last.
  if (name.starts_with("_ZNSt") && name.contains("_engineI") && name.contains("Ecl") && numbers.empty() &&
      !call.arg_empty()) {
    draws_from_engine_ = true;
    llvm::Value* engine = call.getArgOperand(call.arg_size() - 1);
    return Recall(*after, engine, StateOfGenerator(call.getContext()), Fixed(abi::kFromUnknown));
  }
  if (IsArithmetic(call.getCalledFunction())) return OfAll(*after, numbers, Fixed(abi::kFromConstants));
  llvm::Value* origin = Fixed(abi::kFromUnknown);
  if (CanBeASeed(&call) && IsGetter(call.getCalledFunction())) {
    return Recall(*after, FollowResults(*call.getCalledFunction()), &call, origin);
  }
  if (CanBeASeed(&call)) {
    origin = WithoutEffects(CallRuntime(*after, "__tine_origin_of", Widen(*after, &call), origin->getType()));
  }
  // Beside a pointer, a number is more likely a default, a base or a length than an ingredient.
  return numbers.size() == call.arg_size() ? OfAll(*after, numbers, origin) : origin;
}

llvm::Value* SeedOrigins::OfList(llvm::CallBase& constructor) {
  llvm::Value* array = ArrayOfList(constructor);
  if (array != nullptr && IsConstantData(array)) return Fixed(abi::kFromConstants);
  if (!llvm::isa_and_nonnull<llvm::AllocaInst>(array)) return Fixed(abi::kFromUnknown);
  const llvm::DominatorTree tree(*constructor.getFunction());
  llvm::SmallVector<llvm::Value*> values;
  for (llvm::StoreInst* store : StoresInto(*constructor.getFunction(), array)) {
    if (!tree.dominates(store, &constructor)) return Fixed(abi::kFromUnknown);
    values.push_back(store->getValueOperand());
  }
  const bool is_copy_of_constants = llvm::any_of(array->users(), [](llvm::User* user) {
    const auto* copy = llvm::dyn_cast<llvm::MemCpyInst>(user);
    return copy != nullptr && IsConstantData(copy->getSource());
  });
  return OfAll(constructor, values,
               Fixed(values.empty() && !is_copy_of_constants ? abi::kFromUnknown : abi::kFromConstants));
}

void SeedOrigins::KeepForGenerator(llvm::CallBase& seeding, llvm::Value* origin) {
  Keep(seeding, seeding.getArgOperand(0), StateOfGenerator(seeding.getContext()), origin);
}

void SeedOrigins::Finish() {
  for (; !pending_.empty(); pending_.pop_front()) pending_.front()();
  // Only then, since an engine whose address is taken cannot live in a register.
  if (!draws_from_engine_) return;
  for (llvm::CallBase* call : engine_seedings_) {
    llvm::Value* seed = call->getArgOperand(1);
    KeepForGenerator(*call, seed->getType()->isIntegerTy()
                                ? Of(seed)
                                : Recall(*call, seed, StateOfGenerator(call->getContext()), Fixed(abi::kFromUnknown)));
  }
}

}  // namespace tine
