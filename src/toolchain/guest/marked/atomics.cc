// Stores that are too large for one instruction. A task has one thread, so these need no lock.

#include "toolchain/guest/marked/mark.h"

namespace tine::marked {

extern "C" {

void ALWAYS_MARKED(__atomic_store)(size_t size, void* object, const void* value, int /*order*/) {
  Mark(memcpy(object, value, size), size);
}

void ALWAYS_MARKED(__atomic_exchange)(size_t size, void* object, const void* value, void* old, int /*order*/) {
  // `value` and `old` may be the same place.
  for (size_t i = 0; i < size; ++i) {
    const char byte = static_cast<char*>(object)[i];
    static_cast<char*>(object)[i] = static_cast<const char*>(value)[i];
    static_cast<char*>(old)[i] = byte;
  }
  Mark(object, size);
  Mark(old, size);
}

bool ALWAYS_MARKED(__atomic_compare_exchange)(size_t size, void* object, void* expected, const void* value,
                                              int /*order*/, int /*failure_order*/) {
  const bool is_expected = memcmp(object, expected, size) == 0;
  Mark(is_expected ? memcpy(object, value, size) : memcpy(expected, object, size), size);
  return is_expected;
}

// For an output of inline assembly that is too long to mark in line.
void __tine_mark(void* object, size_t size) { Mark(object, size); }

}  // extern "C"

}  // namespace tine::marked
