#include "toolchain/compiler/pass/number_uses.h"

#include <llvm/ADT/StringExtras.h>
#include <llvm/Analysis/ValueTracking.h>
#include <llvm/IR/Constants.h>
#include <llvm/IR/InstIterator.h>
#include <llvm/IR/IntrinsicInst.h>
#include <llvm/IR/PatternMatch.h>

#include <algorithm>
#include <map>
#include <vector>

#include "abi/number_uses.h"

namespace tine {
namespace {

using llvm::dyn_cast;
using llvm::isa;
using llvm::Value;
using By = NumberUses::By;
using Uses = NumberUses::Uses;
using enum abi::NumberUses::Kind;

constexpr unsigned kMostInAMove = 2000;  // Functions.
constexpr unsigned kMostThatReadMembers = 64;
constexpr unsigned kMostValues = 500;
constexpr int kMostIndirections = 4;

const llvm::Function* FunctionAt(const Value* callee) {
  const auto* name = dyn_cast<llvm::GlobalValue>(callee);
  return name != nullptr ? llvm::dyn_cast_or_null<llvm::Function>(name->getAliaseeObject()) : nullptr;
}

bool IsTheLibrarys(llvm::StringRef name) {
  return name.starts_with("_ZS") || name.starts_with("_ZNS") || name.starts_with("_ZNKS");
}

bool PrintsOrAllocates(llvm::StringRef name) {
  return name.contains("printf") || name.starts_with("_ZNSo") || name.starts_with("_ZStls") ||
         name.starts_with("_Zn") || name.contains("9to_string") || name.starts_with("_ZSt6formatI") ||
         llvm::is_contained({"puts", "fputs", "fwrite", "syslog", "malloc", "calloc"}, name);
}

// Without the number that tells apart the types of one name in a file.
llvm::StringRef ClassOf(const llvm::Type* type) {
  const auto* object = dyn_cast<llvm::StructType>(type);
  return object != nullptr && object->hasName() ? object->getName().split('.').second.split('.').first : "";
}

bool MayBeAMemberOf(const llvm::Function& function, const llvm::Type* type) {
  const llvm::StringRef full = ClassOf(type), name = full.substr(full.rfind(':') + 1);
  return !name.empty() && function.getName().contains((llvm::Twine(name.size()) + name).str());
}

std::string SymbolOf(By by, const llvm::Type* type, unsigned position) {
  constexpr const char* kPrefixes[] = {"__tine_copy.", "__tine_assignment.", "__tine_destructor."};
  std::string name = (kPrefixes[static_cast<int>(by)] + ClassOf(type) + "." + llvm::Twine(position)).str();
  std::ranges::replace_if(name, [](char c) { return !llvm::isAlnum(c) && c != '.'; }, '_');
  return name;
}

std::string SymbolOf(const llvm::Function& function, unsigned argument) {
  return ("__tine_argument." + function.getName() + "." + llvm::Twine(argument)).str();
}

llvm::GlobalVariable* Import(llvm::Module& module, const std::string& symbol) {
  llvm::GlobalVariable* known = module.getNamedGlobal(symbol);
  return known != nullptr ? known
                          : new llvm::GlobalVariable(module, llvm::Type::getInt8Ty(module.getContext()), true,
                                                     llvm::GlobalValue::ExternalWeakLinkage, nullptr, symbol);
}

const Value* WithoutCasts(const Value* value) {
  while (const auto* cast = dyn_cast<llvm::CastInst>(value)) value = cast->getOperand(0);
  return value;
}

// As the two sides of `counts[number] = counts[number] + 1` are.
bool AreAlike(const Value* one, const Value* other, int depth_left = 6) {
  if (one == other) return true;
  const auto *first = dyn_cast<llvm::Instruction>(one), *second = dyn_cast<llvm::Instruction>(other);
  if (first == nullptr || second == nullptr || depth_left == 0 || isa<llvm::AllocaInst>(first) ||
      !first->isSameOperationAs(second))
    return false;
  for (unsigned i = 0; i < first->getNumOperands(); ++i) {
    if (!AreAlike(first->getOperand(i), second->getOperand(i), depth_left - 1)) return false;
  }
  return true;
}

// As `-1` and `-weight` are, and `up ? 1 : -1` may be.
bool IsNegative(const Value* value) {
  value = WithoutCasts(value);
  if (const auto* choice = dyn_cast<llvm::SelectInst>(value))
    return IsNegative(choice->getTrueValue()) || IsNegative(choice->getFalseValue());
  const auto* constant = dyn_cast<llvm::ConstantInt>(value);
  return constant != nullptr
             ? constant->getBitWidth() > 1 && constant->isNegative()
             : llvm::PatternMatch::match(value, llvm::PatternMatch::m_Neg(llvm::PatternMatch::m_Value()));
}

// As in `place += amount`. It has no place if the instruction is anything else.
struct Addition {
  explicit Addition(const Value& instruction) {
    if (const auto* atomic = dyn_cast<llvm::AtomicRMWInst>(&instruction)) {
      subtracts = atomic->getOperation() == llvm::AtomicRMWInst::Sub;
      if (!subtracts && atomic->getOperation() != llvm::AtomicRMWInst::Add) return;
      place = atomic->getPointerOperand(), amount = atomic->getValOperand();
    } else if (const auto* store = dyn_cast<llvm::StoreInst>(&instruction)) {
      const auto* sum = dyn_cast<llvm::BinaryOperator>(WithoutCasts(store->getValueOperand()));
      const auto* old = sum != nullptr ? dyn_cast<llvm::LoadInst>(WithoutCasts(sum->getOperand(0))) : nullptr;
      if (old == nullptr || !AreAlike(old->getPointerOperand(), store->getPointerOperand())) return;
      subtracts = sum->getOpcode() == llvm::Instruction::Sub;
      if (!subtracts && sum->getOpcode() != llvm::Instruction::Add) return;
      place = store->getPointerOperand(), amount = sum->getOperand(1);
    }
  }

  bool Lowers() const {
    const auto* constant = dyn_cast<llvm::ConstantInt>(amount);
    return subtracts != (constant != nullptr && constant->isNegative());
  }
  std::uint32_t OfATotal() const { return Lowers() ? kLowersATotal : kRaisesATotal; }
  std::uint32_t OfACount() const {
    if (!isa<llvm::Constant>(amount) && IsNegative(amount)) return kRaisesItsCount | kLowersItsCount;
    return Lowers() ? kLowersItsCount : kRaisesItsCount | (isa<llvm::Constant>(amount) ? 0 : kAddsToItsCount);
  }

  const Value* place = nullptr;
  const Value* amount = nullptr;
  bool subtracts = false;
};

std::uint32_t TotalsOf(const llvm::Function& function) {
  std::uint32_t kinds = 0;
  for (const llvm::Instruction& instruction : llvm::instructions(function)) {
    const Addition addition(instruction);
    if (addition.place != nullptr && !isa<llvm::AllocaInst>(llvm::getUnderlyingObject(addition.place)))
      kinds |= addition.OfATotal();
  }
  return kinds;
}

// Follows a number through arithmetic, locals and calls.
class Flow {
 public:
  // A function returns only to those `callers`, and to the calls that gave it the number. `indirections` is 0 for the
  // number, and 1 for its address.
  Flow(const Value& start, int indirections, const ReachedFunctions& callers, NumberUses::Totals& totals, Uses& uses)
      : callers_(callers), totals_(totals), uses_(uses) {
    Add(start, indirections);
    for (std::size_t i = 0; i < values_.size() && values_.size() < kMostValues; ++i) {
      const auto [value, depth] = values_[i];
      for (const llvm::Use& use : value->uses()) Follow(use, depth);
    }
    if (values_.size() >= kMostValues) uses_.kinds |= kMayName;
  }

 private:
  struct Callee {
    llvm::SmallVector<const llvm::CallBase*> calls;
    llvm::SmallSetVector<int, 2> results;  // The indirections of what it returns.
  };

  void Add(const Value& value, int indirections) {
    if (indirections > kMostIndirections) {
      uses_.kinds |= kMayName;
    } else {
      values_.insert({&value, indirections});
    }
  }

  void Follow(const llvm::Use& use, int indirections) {
    const llvm::User* user = use.getUser();
    if (isa<llvm::LoadInst>(user)) {
      Add(*user, std::max(indirections - 1, 0));
    } else if (const auto* store = dyn_cast<llvm::StoreInst>(user)) {
      if (use.getOperandNo() == store->getPointerOperandIndex()) return WriteThrough(*store, indirections);
      StoreTo(*store->getPointerOperand(), Addition(*store), indirections);
    } else if (isa<llvm::AtomicRMWInst, llvm::AtomicCmpXchgInst>(user)) {
      if (use.getOperandNo() == 0) return WriteThrough(*user, indirections);
      StoreTo(*user->getOperand(0), Addition(*user), indirections);
    } else if (const auto* fill = dyn_cast<llvm::MemIntrinsic>(user)) {
      if (&use == &fill->getRawDestUse()) return WriteThrough(*fill, indirections);
      if (indirections > 0) StoreTo(*fill->getRawDest(), Addition(*fill), indirections - 1);
    } else if (const auto* call = dyn_cast<llvm::CallBase>(user); call && !isa<llvm::IntrinsicInst>(call)) {
      Pass(*call, use.getOperandNo(), indirections);
    } else if (const auto* end = dyn_cast<llvm::ReturnInst>(user)) {
      Return(*end->getFunction(), indirections);
    } else if (isa<llvm::CmpInst, llvm::SwitchInst>(user) || user->getType()->isIntegerTy(1)) {
      if (indirections == 0) Test(*llvm::cast<llvm::Instruction>(user)->getFunction());
    } else {
      Add(*user, indirections);
    }
  }

  void Return(const llvm::Function& function, int indirections) {
    Callee& callee = callees_[&function];
    if (!callee.results.insert(indirections)) return;
    for (const llvm::CallBase* call : callee.calls) Add(*call, indirections);
    if (!callers_.contains(&function)) return;
    for (const llvm::User* user : function.users()) {
      const auto* call = dyn_cast<llvm::CallBase>(user);
      if (call != nullptr && callers_.contains(call->getFunction())) Add(*call, indirections);
    }
  }

  void Enter(const llvm::CallBase& call, const llvm::Argument& argument, int indirections) {
    Add(argument, indirections);
    Callee& callee = callees_[argument.getParent()];
    callee.calls.push_back(&call);
    for (const int result : callee.results) Add(call, result);
  }

  void WriteThrough(const Value& write, int indirections) {
    if (indirections > 0) return;
    const Addition addition(write);
    uses_.kinds |= kMayName | (addition.place != nullptr ? addition.OfACount() : 0);
  }

  // A member or a variable only keeps the number. An element, as of a list of free slots, may give it to another.
  void StoreTo(const Value& place, const Addition& addition, int indirections) {
    const auto* member = dyn_cast<llvm::GetElementPtrInst>(&place);
    if (const Value* object = llvm::getUnderlyingObject(&place); isa<llvm::AllocaInst>(object)) {
      Add(*object, indirections + 1);
    } else if (addition.place != nullptr) {
      uses_.kinds |= addition.OfATotal();
    } else if (!isa<llvm::Constant>(place) && (member == nullptr || !member->getSourceElementType()->isStructTy())) {
      uses_.kinds |= kMayName;
    }
  }

  void Test(const llvm::Function& function) {
    const auto [known, is_new] = totals_.try_emplace(&function);
    if (is_new) known->second = TotalsOf(function);
    uses_.kinds |= known->second;
  }

  void Pass(const llvm::CallBase& call, unsigned argument, int indirections) {
    const llvm::Function* callee = FunctionAt(call.getCalledOperand());
    const llvm::StringRef name = callee != nullptr ? callee->getName() : "";
    if (PrintsOrAllocates(name)) return;
    if (llvm::any_of(call.args(), IsNegative)) uses_.kinds |= kGoesWithANegative;
    const bool has_argument = callee != nullptr && argument < callee->arg_size() && argument < call.arg_size();
    const bool is_here = has_argument && !callee->isDeclaration() && !callee->isInterposable();
    const bool is_elsewhere = has_argument && callee->isDeclaration() && !IsTheLibrarys(name) &&
                              callee->getArg(argument)->getType()->isIntegerTy();
    if (is_here) Enter(call, *callee->getArg(argument), indirections);
    if (is_here && (!IsTheLibrarys(name) || name.starts_with("_ZSt3minI") || name.starts_with("_ZSt3maxI"))) return;
    if (is_elsewhere) {
      uses_.callees.insert(SymbolOf(*callee, argument));
    } else {
      uses_.kinds |= kMayName;
    }
    Add(call, 0);  // It may have looked something up by the number, as a map does.
  }

  const ReachedFunctions& callers_;
  NumberUses::Totals& totals_;
  Uses& uses_;
  llvm::SetVector<std::pair<const Value*, int>> values_;
  llvm::DenseMap<const llvm::Function*, Callee> callees_;
};

ReachedFunctions Reach(const llvm::Function* start, bool through_the_library, unsigned most) {
  ReachedFunctions functions;
  if (start != nullptr) functions.insert(start);
  for (std::size_t i = 0; i < functions.size() && functions.size() < most; ++i) {
    for (const llvm::Instruction& instruction : llvm::instructions(*functions[i])) {
      const auto* call = dyn_cast<llvm::CallBase>(&instruction);
      const llvm::Function* callee = call != nullptr ? FunctionAt(call->getCalledOperand()) : nullptr;
      if (callee != nullptr && (through_the_library || !IsTheLibrarys(callee->getName()) ||
                                callee->getName().starts_with("_ZSt10destroy_atI")))
        functions.insert(callee);
    }
  }
  return functions;
}

}  // namespace

ReachedFunctions ReachedFrom(const Value& function) {
  return Reach(FunctionAt(&function), /*through_the_library=*/true, kMostInAMove);
}

bool MayCopy(const ReachedFunctions& functions, const llvm::Type* type) {
  return functions.size() >= kMostInAMove || llvm::any_of(functions, [&](const llvm::Function* function) {
           const llvm::StringRef name = function->getName();
           if (IsTheLibrarys(name)) return false;
           if (function->isDeclaration()) return name.contains("C1E") || name.contains("C2E");
           return name.contains("C2ERKS") && MayBeAMemberOf(*function, type);
         });
}

NumberUses::NumberUses(llvm::Module& module) : module_(module) {
  std::map<std::string, Uses> exports;
  for (const llvm::Function& function : module) {
    const llvm::StringRef name = function.getName();
    if (function.isDeclaration() || IsTheLibrarys(name)) continue;
    if (function.arg_size() == 2 && name.contains("C2ERKS")) ReadMembers(function, By::kCopy);
    if (function.arg_size() == 2 && (name.contains("aSEOS") || name.contains("aSES")))
      ReadMembers(function, By::kAssignment);
    if (name.starts_with("_Z") && name.ends_with("D2Ev")) ReadMembers(function, By::kDestructor);
    const auto is_a_number = [](const llvm::Argument& argument) { return argument.getType()->isIntegerTy(); };
    if (!function.hasExternalLinkage()) continue;
    for (const llvm::Argument& argument : llvm::make_filter_range(function.args(), is_a_number))
      Flow(argument, 0, {}, totals_, exports[SymbolOf(function, argument.getArgNo())]);
  }
  for (const auto& [member, uses] : members_) {
    if (uses.kinds == 0 && uses.callees.empty()) continue;
    const auto [by, type, position] = member;
    Uses& of_its_name = exports[SymbolOf(by, type, position)];
    of_its_name.kinds |= uses.kinds;
    of_its_name.callees.insert(uses.callees.begin(), uses.callees.end());
  }
  for (const auto& [symbol, uses] : exports) Export(symbol, uses);
}

void NumberUses::ReadMembers(const llvm::Function& function, By by) {
  const ReachedFunctions functions = Reach(&function, /*through_the_library=*/false, kMostThatReadMembers);
  for (const llvm::Function* reached : functions) {
    for (const llvm::Instruction& instruction : llvm::instructions(*reached)) {
      const auto* member = dyn_cast<llvm::GetElementPtrInst>(&instruction);
      if (member == nullptr || member->getNumIndices() != 2 || !member->getResultElementType()->isIntOrPtrTy())
        continue;
      const auto* position = dyn_cast<llvm::ConstantInt>(member->getOperand(2));
      const llvm::Type* type = member->getSourceElementType();
      if (position != nullptr && MayBeAMemberOf(function, type))
        Flow(*member, 1, functions, totals_, members_[{by, type, position->getZExtValue()}]);
    }
  }
}

llvm::Constant* NumberUses::Of(By by, const llvm::Type* type, unsigned position) const {
  llvm::Constant*& table = tables_[{by, type, position}];
  if (table != nullptr) return table;
  const auto known = members_.find({by, type, position});
  return table = known != members_.end() ? Define("__tine_closure_table", known->second)
                                         : Import(module_, SymbolOf(by, type, position));
}

llvm::GlobalVariable* NumberUses::Define(const std::string& symbol, const Uses& uses) const {
  llvm::Type* const number = llvm::Type::getInt32Ty(module_.getContext());
  std::vector<llvm::Constant*> fields = {llvm::ConstantInt::get(number, uses.kinds),
                                         llvm::ConstantInt::get(number, uses.callees.size())};
  for (const std::string& callee : uses.callees) fields.push_back(Import(module_, callee));
  llvm::Constant* const contents = llvm::ConstantStruct::getAnon(fields);
  auto* table = new llvm::GlobalVariable(module_, contents->getType(), /*isConstant=*/true,
                                         llvm::GlobalValue::PrivateLinkage, contents, symbol);
  table->setAlignment(llvm::Align(alignof(void*)));
  return table;
}

// In a group of its own, so that the link drops it unless a closure needs it.
void NumberUses::Export(const std::string& symbol, const Uses& uses) const {
  llvm::GlobalVariable* const table = Define(symbol, uses);
  table->setLinkage(llvm::GlobalValue::WeakAnyLinkage);
  table->setComdat(module_.getOrInsertComdat(symbol));
}

}  // namespace tine
