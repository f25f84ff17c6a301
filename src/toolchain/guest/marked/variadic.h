#pragma once

#include <cstdarg>

// The body of a variadic wrapper: returns `call`, in which `arguments` is the va_list that follows `format`.
#define RETURN_WITH_ARGUMENTS(call) \
  va_list arguments;                \
  va_start(arguments, format);      \
  const int result = call;          \
  va_end(arguments);                \
  return result
