// Wrappers of the scanf family. They go through the format again to find the targets that were assigned.

#include <cstdio>
#include <cwchar>

#include "toolchain/guest/marked/formats.h"
#include "toolchain/guest/marked/mark.h"
#include "toolchain/guest/marked/variadic.h"

namespace tine::marked {
namespace {

constexpr size_t kLongDoubleBytes = 10;  // The rest is padding.

// One %... of a format.
struct Conversion {
  size_t position = 0;  // The N of %N$. 0: the next argument.
  size_t width = 0;
  bool is_assigned = true;
  bool allocates = false;
  int longness = 0;  // From -2 for hh to 2 for ll and L.
  char letter = 0;
};

void SkipSpace(const auto*& format) { while (Take(format, " \t\n")); }

// `format` starts just after the %.
Conversion TakeConversion(const auto*& format) {
  Conversion conversion;
  conversion.width = TakeNumber(format);
  if (Take(format, "$")) {
    conversion.position = conversion.width;
    conversion.width = 0;
  }
  while (Take(format, "*'I")) conversion.is_assigned &= format[-1] != '*';
  conversion.width += TakeNumber(format);
  conversion.allocates = Take(format, "m");
  while (Take(format, "h")) --conversion.longness;
  while (Take(format, "ljzt")) ++conversion.longness;
  if (Take(format, "Lq")) conversion.longness = 2;
  conversion.letter = static_cast<char>(*format);
  if (Take(format, "[")) {
    Take(format, "^");
    Take(format, "]");
    while (*format != 0 && *format != ']') ++format;
  }
  format += *format != 0;
  conversion.is_assigned &= conversion.letter != '%';
  return conversion;
}

void MarkTarget(const Conversion& conversion, void* target) {
  const bool is_wide = conversion.longness > 0 || conversion.letter == 'C' || conversion.letter == 'S';
  if (conversion.allocates || conversion.letter == 'p') {
    Mark(target, sizeof(void*));
  } else if (strchr("cC", conversion.letter) != nullptr) {
    Mark(target, (conversion.width == 0 ? 1 : conversion.width) * (is_wide ? sizeof(wchar_t) : 1));
  } else if (strchr("sS[", conversion.letter) != nullptr) {
    is_wide ? void(MarkString(static_cast<wchar_t*>(target))) : void(MarkString(static_cast<char*>(target)));
  } else if (strchr("aAeEfFgG", conversion.letter) != nullptr) {
    Mark(target, conversion.longness >= 2 ? kLongDoubleBytes : is_wide ? sizeof(double) : sizeof(float));
  } else {
    Mark(target, is_wide ? sizeof(long) : sizeof(int) >> -conversion.longness);
  }
}

void* ArgumentAt(va_list arguments, size_t position) {
  va_list rest;
  va_copy(rest, arguments);
  void* argument = nullptr;
  for (size_t i = 0; i < position; ++i) argument = va_arg(rest, void*);
  va_end(rest);
  return argument;
}

// `assigned` is what scanf returned, which does not count %n. That is marked only if scanf certainly reached it.
void MarkTargets(const auto* format, va_list arguments, int assigned) {
  size_t position = 0;
  for (SkipSpace(format); *format != 0 && assigned >= 0; SkipSpace(format)) {
    const Conversion conversion = *format++ == '%' ? TakeConversion(format) : Conversion{.is_assigned = false};
    if (conversion.letter != 'n' && assigned == 0) return;
    if (!conversion.is_assigned) continue;
    position = conversion.position == 0 ? position + 1 : conversion.position;
    MarkTarget(conversion, ArgumentAt(arguments, position));
    assigned -= conversion.letter != 'n';
  }
}

template <class Source, class Char>
int Scan(int (*scan)(Source, const Char*, va_list), Source source, const Char* format, va_list arguments) {
  va_list copy;
  va_copy(copy, arguments);
  const int assigned = scan(source, format, copy);
  va_end(copy);
  MarkTargets(format, arguments, assigned);
  return assigned;
}

}  // namespace

extern "C" {

int MARKED(__isoc99_vsscanf)(const char* text, const char* format, va_list arguments) {
  return Scan(vsscanf, text, format, arguments);
}
int MARKED(__isoc99_vfscanf)(FILE* stream, const char* format, va_list arguments) {
  return Scan(vfscanf, stream, format, arguments);
}
int MARKED(__isoc99_vscanf)(const char* format, va_list arguments) { return Scan(vfscanf, stdin, format, arguments); }

int MARKED(__isoc99_sscanf)(const char* text, const char* format, ...) {
  RETURN_WITH_ARGUMENTS(Scan(vsscanf, text, format, arguments));
}
int MARKED(__isoc99_fscanf)(FILE* stream, const char* format, ...) {
  RETURN_WITH_ARGUMENTS(Scan(vfscanf, stream, format, arguments));
}
int MARKED(__isoc99_scanf)(const char* format, ...) { RETURN_WITH_ARGUMENTS(Scan(vfscanf, stdin, format, arguments)); }

int MARKED(__isoc99_vswscanf)(const wchar_t* text, const wchar_t* format, va_list arguments) {
  return Scan(vswscanf, text, format, arguments);
}
int MARKED(__isoc99_vfwscanf)(FILE* stream, const wchar_t* format, va_list arguments) {
  return Scan(vfwscanf, stream, format, arguments);
}
int MARKED(__isoc99_vwscanf)(const wchar_t* format, va_list arguments) {
  return Scan(vfwscanf, stdin, format, arguments);
}

int MARKED(__isoc99_swscanf)(const wchar_t* text, const wchar_t* format, ...) {
  RETURN_WITH_ARGUMENTS(Scan(vswscanf, text, format, arguments));
}
int MARKED(__isoc99_fwscanf)(FILE* stream, const wchar_t* format, ...) {
  RETURN_WITH_ARGUMENTS(Scan(vfwscanf, stream, format, arguments));
}
int MARKED(__isoc99_wscanf)(const wchar_t* format, ...) {
  RETURN_WITH_ARGUMENTS(Scan(vfwscanf, stdin, format, arguments));
}

}  // extern "C"

WRAPPERS(__isoc99_vsscanf, __isoc99_vfscanf, __isoc99_vscanf, __isoc99_sscanf, __isoc99_fscanf, __isoc99_scanf,
         __isoc99_vswscanf, __isoc99_vfwscanf, __isoc99_vwscanf, __isoc99_swscanf, __isoc99_fwscanf, __isoc99_wscanf);

}  // namespace tine::marked
