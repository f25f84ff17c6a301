// Reading the formats of printf and scanf.
#pragma once

#include <climits>
#include <cstring>

namespace tine::marked {

// A format is of char or of wchar_t.
bool Take(const auto*& format, const char* choices) {
  const bool found = *format > 0 && *format <= SCHAR_MAX && strchr(choices, *format) != nullptr;
  format += found;
  return found;
}

size_t TakeNumber(const auto*& format) {
  size_t number = 0;
  while (Take(format, "0123456789")) number = 10 * number + (format[-1] - '0');
  return number;
}

}  // namespace tine::marked
