// How the compiler describes a closure's type to the runtime: see guest/captured_handles.h.
#pragma once

#include <cstdint>

namespace tine::abi {

// A member of an object in a closure, or an array of them. Offsets are from the closure's start. The parts of one
// object are adjacent, and come before those of the objects within it.
struct ClosurePart {
  enum Kind : std::uint32_t {
    kNumber,
    kPointer,
    kStorage,  // A union or an array of bytes, which may hold any object.
    kTag,      // A number of the C++ library's. It can only say what is in the storage beside it.
  };

  Kind kind = kNumber;
  std::uint32_t object_at = 0, object_bytes = 0;
  std::uint32_t at = 0, element_bytes = 0, count = 0;
  // The NumberUses of its class's own copy constructor, if the closure's move may call that, move assignment and
  // destructor. Or null.
  const void* by_copy = nullptr;
  const void* by_assignment = nullptr;
  const void* by_destructor = nullptr;
};

// What a constructor or a destructor may do to some bytes of its object.
struct ByteUse {
  enum Kind : std::uint32_t { kFilled, kRead };

  Kind kind;
  std::uint32_t at, size_bytes;
};

// Followed by the uses.
struct ByteUses {
  const void* function;  // Another may have replaced it at the link.
  std::uint64_t count;
};

}  // namespace tine::abi
