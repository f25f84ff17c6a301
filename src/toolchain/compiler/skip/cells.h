// Works out which parts of a model an address may mean.
#pragma once

#include <llvm/IR/Instructions.h>

#include <string>
#include <vector>

#include "abi/skipping.h"
#include "toolchain/compiler/skip/modules.h"

namespace tine::skip {

using CellId = std::uint32_t;

// A word of a signal or of a local variable, or all of a *memory*: one that is too large to compare.
struct Cell {
  std::uint32_t scope;
  llvm::AllocaInst* local;     // If it is not in a module.
  std::uint64_t offset_bytes;  // In either.
  std::uint64_t size_bytes;
  llvm::StringRef name;  // Verilator's, of the whole.
  bool is_memory;
};

struct Scope {
  abi::skip::Scope place;
  llvm::StringRef name;                // Of the instance, or else of its class.
  const std::vector<Member>* members;  // The function's locals go by those of its own module.
};

// No variable index is trusted: Verilator lets a part-select hang over its signal's end. An access is within its
// object if the steps up to `index` add up to between `least_bytes` and `most_bytes`.
struct Bound {
  llvm::GetElementPtrInst* index;  // The last step whose size varies.
  std::int64_t least_bytes;
  std::int64_t most_bytes;
  llvm::AllocaInst* local;  // The object, if it is one.
};

struct Target {
  enum Kind : std::uint8_t {
    kCells,    // These, or none if it is constant.
    kOpaque,   // Something in the model that is no signal, such as a string.
    kUnknown,  // Anything, even a signal.
  };
  Kind kind = kCells;
  llvm::SmallVector<CellId, 2> cells;
  llvm::SmallVector<Bound, 1> bounds;  // The cells are right only within these.
  bool is_exact = false;               // It is those cells in full.
  bool is_array_entry = false;         // It is a small part of a large array.
};

// For one function, after Helpers::ExposeAddresses.
class Cells {
 public:
  static constexpr std::uint32_t kLocalsScope = 0;

  Cells(llvm::Function& function, const llvm::DICompositeType& module, Modules& modules);

  // Without a size, the access may reach all of the signal or variable that the address is in.
  Target Find(llvm::Value* address, std::optional<std::uint64_t> size_bytes);
  // The signals after that address's own which a part-select may reach.
  llvm::SmallVector<CellId> Neighbours(llvm::Value* address, bool is_written);
  // The name of the member that it points into, if any.
  llvm::StringRef MemberName(llvm::Value* address);

  // Where it points, if that is the same in every call of the function with one module.
  std::optional<abi::skip::Scope> FixedPlace(llvm::Value* address);

  // Any use of the variable will then count as kUnknown. Returns whether that is new.
  bool GiveUpOn(llvm::AllocaInst& local) { return given_up_.insert(&local).second; }
  bool HasGivenUpOn(llvm::AllocaInst& local) const { return given_up_.contains(&local); }
  // No target in the array that begins with this cell will then be an `is_array_entry`. Returns whether that is new.
  bool CompareAsWhole(CellId first) { return whole_arrays_.insert(first).second; }
  void Name(llvm::AllocaInst& local, llvm::StringRef name) { local_names_[&local] = name; }

  const Cell& operator[](CellId id) const { return cells_[id]; }
  std::size_t size() const { return cells_.size(); }
  const std::vector<Scope>& scopes() const { return scopes_; }
  // For each cell, the first that may be the same bytes. Two pointers can lead to one module.
  std::vector<CellId> Representatives() const;

 private:
  struct Address;
  struct Object;

  bool Trace(llvm::Value* value, Address address, llvm::SmallVectorImpl<Address>& found, int depth = 0);
  std::optional<Object> ObjectAt(const Address& address);
  std::uint32_t ScopeOf(std::int64_t base, std::uint64_t offset, const llvm::DICompositeType& type,
                        llvm::StringRef name);
  void AddCells(const Object& object, std::uint64_t begin, std::uint64_t end, llvm::SmallVectorImpl<CellId>& cells);
  CellId CellOf(const Object& object, std::uint64_t offset_bytes, std::uint64_t size_bytes);

  llvm::Function& function_;
  const llvm::DICompositeType& module_;
  Modules& modules_;
  std::vector<Cell> cells_;
  std::vector<Scope> scopes_;
  llvm::DenseMap<std::pair<std::int64_t, std::uint64_t>, std::uint32_t> scope_numbers_;
  llvm::DenseMap<std::tuple<std::uint32_t, llvm::AllocaInst*, std::uint64_t>, CellId> cell_numbers_;
  llvm::DenseSet<llvm::AllocaInst*> given_up_;
  llvm::DenseSet<CellId> whole_arrays_;
  llvm::DenseMap<llvm::AllocaInst*, llvm::StringRef> local_names_;
};

}  // namespace tine::skip
