// The program's objects that the libraries' private variables point to: a standard stream's buffer and tie, the
// strings given to putenv, and initstate's array. A child can make its own variables let go of one,
// but not its parent's. So a join that brings the end of such an object fails the joining task, rather than leave it a
// dangling pointer.
#pragma once

#include "abi/layout.h"
#include "toolchain/guest/claims.h"
#include "toolchain/guest/private_memory.h"

namespace tine::guest {

class BorrowedObjects {
 public:
  // Just before a join.
  BorrowedObjects();

  // For each object that a child freed, before the parent does.
  void CheckNotIn(abi::Address freed) const;
  // After the join.
  void CheckNoneWasDestroyed() const;

 private:
  struct Borrowed {
    abi::Address object;
    abi::Address vtable;  // 0 if it has none.
    const char* description;
  };

  void Add(const void* object, bool has_vtable, const char* description);
  [[noreturn]] static void FailAsInUse(const Borrowed& borrowed);

  PrivateVector<Borrowed> objects_;
};

// At a fork. The array that rand draws from is as private as its position there. Returns that array, or 0.
Address RemoveRandomArray(RangeSet& kept, Claims& claims);

}  // namespace tine::guest
