// Wrappers of the functions that format into a file. They store only through %n.

#include <cstdio>
#include <cwchar>

#include "toolchain/guest/marked/counts.h"
#include "toolchain/guest/marked/mark.h"
#include "toolchain/guest/marked/variadic.h"

// With a flag of 0 these are the plain functions, under names that no program defines.
extern "C" {
int __vfprintf_chk(FILE* stream, int flag, const char* format, va_list arguments);
int __vfwprintf_chk(FILE* stream, int flag, const wchar_t* format, va_list arguments);
int __vdprintf_chk(int file, int flag, const char* format, va_list arguments);
}

namespace tine::marked {

extern "C" {

int MARKED(vfprintf)(FILE* stream, const char* format, va_list arguments) {
  return PRINT(__vfprintf_chk(stream, 0, format, rest));
}
int MARKED(vprintf)(const char* format, va_list arguments) { return MARKED(vfprintf)(stdout, format, arguments); }
int MARKED(vdprintf)(int file, const char* format, va_list arguments) {
  return PRINT(__vdprintf_chk(file, 0, format, rest));
}
int MARKED(vfwprintf)(FILE* stream, const wchar_t* format, va_list arguments) {
  return PRINT(__vfwprintf_chk(stream, 0, format, rest));
}
int MARKED(vwprintf)(const wchar_t* format, va_list arguments) { return MARKED(vfwprintf)(stdout, format, arguments); }

int MARKED(fprintf)(FILE* stream, const char* format, ...) {
  RETURN_WITH_ARGUMENTS(MARKED(vfprintf)(stream, format, arguments));
}
int MARKED(printf)(const char* format, ...) { RETURN_WITH_ARGUMENTS(MARKED(vprintf)(format, arguments)); }
int MARKED(dprintf)(int file, const char* format, ...) {
  RETURN_WITH_ARGUMENTS(MARKED(vdprintf)(file, format, arguments));
}
int MARKED(fwprintf)(FILE* stream, const wchar_t* format, ...) {
  RETURN_WITH_ARGUMENTS(MARKED(vfwprintf)(stream, format, arguments));
}
int MARKED(wprintf)(const wchar_t* format, ...) { RETURN_WITH_ARGUMENTS(MARKED(vwprintf)(format, arguments)); }
int MARKED(__fprintf_chk)(FILE* stream, int flag, const char* format, ...) {
  RETURN_WITH_ARGUMENTS(PRINT(__vfprintf_chk(stream, flag, format, rest)));
}
int MARKED(__printf_chk)(int flag, const char* format, ...) {
  RETURN_WITH_ARGUMENTS(PRINT(__vfprintf_chk(stdout, flag, format, rest)));
}

}  // extern "C"

WRAPPERS(vfprintf, vprintf, vdprintf, vfwprintf, vwprintf, fprintf, printf, dprintf, fwprintf, wprintf, __fprintf_chk,
         __printf_chk);

}  // namespace tine::marked
