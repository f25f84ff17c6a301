// Stores to atomic objects too large for one instruction. A task has one thread, so these need no lock.

#include "guest/marked/mark.h"

namespace tine::marked {

extern "C" {

void MARKED(__atomic_store)(size_t size, void* object, const void* value, int /*order*/) {
  Mark(memcpy(object, value, size), size);
}

void MARKED(__atomic_exchange)(size_t size, void* object, const void* value, void* old, int /*order*/) {
  // `value` and `old` may be the same place.
  for (size_t i = 0; i < size; ++i) {
    const char byte = static_cast<char*>(object)[i];
    static_cast<char*>(object)[i] = static_cast<const char*>(value)[i];
    static_cast<char*>(old)[i] = byte;
  }
  Mark(object, size);
  Mark(old, size);
}

bool MARKED(__atomic_compare_exchange)(size_t size, void* object, void* expected, const void* value, int /*order*/,
                                       int /*failure_order*/) {
  const bool is_expected = memcmp(object, expected, size) == 0;
  Mark(is_expected ? memcpy(object, value, size) : memcpy(expected, object, size), size);
  return is_expected;
}

}  // extern "C"

}  // namespace tine::marked
