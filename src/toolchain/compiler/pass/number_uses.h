// What copy constructors, move assignments and destructors do with their objects' numbers, in whichever file: see
// abi/number_uses.h.
#pragma once

#include <llvm/ADT/MapVector.h>
#include <llvm/ADT/SetVector.h>
#include <llvm/IR/Module.h>

#include <cstdint>
#include <set>
#include <string>
#include <tuple>

namespace tine {

using ReachedFunctions = llvm::SmallSetVector<const llvm::Function*, 16>;

// That function, those that it calls, and so on, as far as this file shows.
ReachedFunctions ReachedFrom(const llvm::Value& function);

// Whether one of them may copy an object of that type.
bool MayCopy(const ReachedFunctions& functions, const llvm::Type* type);

class NumberUses {
 public:
  enum class By { kCopy, kAssignment, kDestructor };

  using Totals = llvm::DenseMap<const llvm::Function*, std::uint32_t>;  // Which way each function changes any.

  struct Uses {
    std::uint32_t kinds = 0;
    std::set<std::string> callees;  // The symbols of their tables.
  };

  // It reads code as clang wrote it, so make it before anything is added. It exports what other files need.
  explicit NumberUses(llvm::Module& module);

  // An abi::NumberUses, for the member at that position. It is null, now or at the link, if none are known.
  llvm::Constant* Of(By by, const llvm::Type* type, unsigned position) const;

 private:
  using Member = std::tuple<By, const llvm::Type*, unsigned>;

  void ReadMembers(const llvm::Function& function, By by);
  llvm::GlobalVariable* Define(const std::string& symbol, const Uses& uses) const;
  void Export(const std::string& symbol, const Uses& uses) const;

  llvm::Module& module_;
  Totals totals_;
  llvm::MapVector<Member, Uses> members_;
  mutable llvm::DenseMap<Member, llvm::Constant*> tables_;  // Each element of an array asks for the same.
};

}  // namespace tine
