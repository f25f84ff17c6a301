// Where a function must look at `__tine_marked_places` before it may skip its marks. See needless_marks.h.
#pragma once

#include <llvm/ADT/MapVector.h>
#include <llvm/IR/Module.h>

#include <vector>

namespace tine {

// Tells which calls may change the marked places.
class Forks {
 public:
  explicit Forks(llvm::Module& module);
  bool MayFork(const llvm::Instruction& instruction) const;

 private:
  llvm::SmallPtrSet<const llvm::Function*, 32> harmless_;
};

// Distances from a pointer, inclusive.
struct Reach {
  std::int64_t first = 0;
  std::int64_t last = 0;
};
using Reaches = llvm::MapVector<llvm::Value*, Reach>;

// It leaves for the marked body if any of `compared` is in a marked place. If there are none, it leaves unless the
// places are those that the function compared with as it started, or else null.
struct Check {
  llvm::Instruction* before;
  Reaches compared;
};

// In the order in which they must be made. `start` follows the function's local variables.
std::vector<Check> PlanChecks(llvm::ArrayRef<llvm::Instruction*> marks, llvm::Instruction& start, const Forks& forks);

}  // namespace tine
