// The inline functions of Verilator's library that a model's logic calls. A list of names says which are worth
// reading; what one does is then proved from its code.
#pragma once

#include <llvm/IR/Instructions.h>
#include <llvm/IR/PassManager.h>

#include <map>
#include <optional>

namespace tine::skip {

// It is pure: it uses no memory but constants and what its arguments point into.
struct Helper {
  llvm::SmallVector<llvm::ModRefInfo> arguments;
};

class Helpers {
 public:
  explicit Helpers(llvm::FunctionAnalysisManager& analyses) : analyses_(analyses) {}

  // Makes each address in a model's function a plain sum, by inlining accessors and wide selects, and removing the
  // variables that only hold pointers. The function's other variables stay in memory, so that its statements share no
  // values.
  void ExposeAddresses(llvm::Function& function);

  // Whether it is known to call nothing else.
  bool CannotThrow(const llvm::CallBase& call);

  // Null unless it calls a pure helper.
  const Helper* Find(const llvm::CallBase& call);

 private:
  struct Reading {
    bool is_flat = false;  // It has no calls left, other than of intrinsics.
    std::optional<Helper> pure;
    std::optional<unsigned> returned_argument;
  };

  const Reading& Read(llvm::Function& function);
  const Reading* ReadIfListed(const llvm::CallBase& call);
  void RemoveVariables(llvm::Function& function);

  llvm::FunctionAnalysisManager& analyses_;
  std::map<const llvm::Function*, Reading> readings_;
  llvm::DenseMap<const llvm::Function*, bool> is_listed_;
};

// Whether the function of that mangled name reads or writes a part-select of a wide vector, which may hang over its
// end.
bool IsWideSelect(llvm::StringRef name);

// Whether nothing ever writes to it.
bool IsConstantData(const llvm::Value& object);

// Whether its result depends on its operands alone. Floating point also depends on the rounding mode.
bool IsPureArithmetic(const llvm::Instruction& instruction);

}  // namespace tine::skip
