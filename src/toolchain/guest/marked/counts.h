// What printf's %n stores.
#pragma once

#include <cstdarg>

namespace tine::marked {

void MarkCounts(const char* format, va_list arguments);
void MarkCounts(const wchar_t* format, va_list arguments);

// Returns `print(arguments)`, and if that succeeded marks the targets of the format's %n.
int Print(const auto* format, va_list arguments, auto print) {
  va_list copy;
  va_copy(copy, arguments);
  const int length = print(copy);
  va_end(copy);
  if (length >= 0) MarkCounts(format, arguments);
  return length;
}

}  // namespace tine::marked

// The same, in a wrapper that has `format` and `arguments`. In `call`, they are `rest`.
#define PRINT(call) Print(format, arguments, [&](va_list rest) { return call; })
