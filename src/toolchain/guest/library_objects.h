// Heap objects that only the C library's own variables point to: the environment, the time zone and the like.
//
// A child's changes to those variables are dropped. So must its changes to these objects be, and its frees of them.
// See journal/library-bookkeeping.md.
#pragma once

#include "toolchain/guest/heap/range_set.h"
#include "toolchain/guest/private_memory.h"

namespace tine::guest {

class LibraryObjects {
 public:
  // What is allocated while one of these lives is the library's.
  class Scope {
   public:
    Scope();
    ~Scope();
    Scope(const Scope&) = delete;
    Scope& operator=(const Scope&) = delete;
  };

  void NoteAllocated(Address object) {
    if (open_scopes_ != 0) [[unlikely]] {
      Add(object);
    }
  }
  void NoteFreed(Address object) {
    if (hull_.Contains(object)) [[unlikely]] {
      Forget(object);
    }
  }

  void RemoveFrom(RangeSet& kept);

 private:
  void Add(Address object);
  void Forget(Address object);

  int open_scopes_ = 0;
  Range hull_;  // Holds them all, so that most frees need no search.
  Lazy<PrivateSet<Address>> objects_;
};

extern constinit LibraryObjects library_objects;

}  // namespace tine::guest
