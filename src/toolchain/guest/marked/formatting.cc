// Wrappers of the functions that format into a buffer.

#include <cstdint>
#include <cstdio>
#include <cstdlib>
#include <ctime>

#include "toolchain/guest/marked/counts.h"
#include "toolchain/guest/marked/mark.h"
#include "toolchain/guest/marked/variadic.h"

// The library's own, even if the program has a vsnprintf and no snprintf.
extern "C" {
int _IO_vsprintf(char* to, const char* format, va_list arguments);
int __vsnprintf(char* to, size_t size, const char* format, va_list arguments);
int __vswprintf_chk(wchar_t* to, size_t count, int flag, size_t capacity, const wchar_t* format, va_list arguments);
int __vasprintf_chk(char** to, int flag, const char* format, va_list arguments);
int __xpg_strerror_r(int number, char* to, size_t size);
}

namespace tine::marked {

extern "C" {

int MARKED(__vsprintf_chk)(char* to, int flag, size_t capacity, const char* format, va_list arguments) {
  return MarkTruncated(to, SIZE_MAX, PRINT(__builtin___vsprintf_chk(to, flag, capacity, format, rest)));
}
int MARKED(__vsnprintf_chk)(char* to, size_t size, int flag, size_t capacity, const char* format, va_list arguments) {
  return MarkTruncated(to, size, PRINT(__builtin___vsnprintf_chk(to, size, flag, capacity, format, rest)));
}

int MARKED(vsprintf)(char* to, const char* format, va_list arguments) {
  return MarkTruncated(to, SIZE_MAX, PRINT(_IO_vsprintf(to, format, rest)));
}
int MARKED(vsnprintf)(char* to, size_t size, const char* format, va_list arguments) {
  return MarkTruncated(to, size, PRINT(__vsnprintf(to, size, format, rest)));
}
int MARKED(vswprintf)(wchar_t* to, size_t count, const wchar_t* format, va_list arguments) {
  return MarkTruncated(to, count, PRINT(__vswprintf_chk(to, count, 0, count, format, rest)));
}
int MARKED(vasprintf)(char** to, const char* format, va_list arguments) {
  const int length = PRINT(__vasprintf_chk(to, 0, format, rest));
  return length < 0 ? length : MarkTruncated(*Mark(to), SIZE_MAX, length);
}

int MARKED(sprintf)(char* to, const char* format, ...) {
  RETURN_WITH_ARGUMENTS(MARKED(vsprintf)(to, format, arguments));
}
int MARKED(snprintf)(char* to, size_t size, const char* format, ...) {
  RETURN_WITH_ARGUMENTS(MARKED(vsnprintf)(to, size, format, arguments));
}
int MARKED(swprintf)(wchar_t* to, size_t count, const wchar_t* format, ...) {
  RETURN_WITH_ARGUMENTS(MARKED(vswprintf)(to, count, format, arguments));
}
int MARKED(asprintf)(char** to, const char* format, ...) {
  RETURN_WITH_ARGUMENTS(MARKED(vasprintf)(to, format, arguments));
}
int MARKED(__sprintf_chk)(char* to, int flag, size_t capacity, const char* format, ...) {
  RETURN_WITH_ARGUMENTS(MARKED(__vsprintf_chk)(to, flag, capacity, format, arguments));
}
int MARKED(__snprintf_chk)(char* to, size_t size, int flag, size_t capacity, const char* format, ...) {
  RETURN_WITH_ARGUMENTS(MARKED(__vsnprintf_chk)(to, size, flag, capacity, format, arguments));
}

size_t MARKED(strftime)(char* to, size_t size, const char* format, const tm* time) {
  return MarkTruncated(to, size, strftime(to, size, format, time));
}
size_t MARKED(wcsftime)(wchar_t* to, size_t count, const wchar_t* format, const tm* time) {
  return MarkTruncated(to, count, wcsftime(to, count, format, time));
}
// NOLINTNEXTLINE(bugprone-unsafe-functions): the program asked for it.
char* MARKED(asctime_r)(const tm* time, char* to) { return MarkString(asctime_r(time, to)); }
char* MARKED(ctime_r)(const time_t* time, char* to) { return MarkString(ctime_r(time, to)); }

int MARKED(strfromf)(char* to, size_t size, const char* format, float value) {
  return MarkTruncated(to, size, strfromf(to, size, format, value));
}
int MARKED(strfromd)(char* to, size_t size, const char* format, double value) {
  return MarkTruncated(to, size, strfromd(to, size, format, value));
}
int MARKED(strfroml)(char* to, size_t size, const char* format, long double value) {
  return MarkTruncated(to, size, strfroml(to, size, format, value));
}
char* MARKED(gcvt)(double value, int digits, char* to) { return MarkString(gcvt(value, digits, to)); }

// It fills the buffer only if it has no text of its own for that number.
char* MARKED(strerror_r)(int number, char* to, size_t size) {
  char* text = strerror_r(number, to, size);
  return text == to && size != 0 ? MarkString(text) : text;
}

int MARKED(__xpg_strerror_r)(int number, char* to, size_t size) {
  const int error = __xpg_strerror_r(number, to, size);
  if (size != 0) MarkString(to);
  return error;
}

}  // extern "C"

WRAPPERS(__vsprintf_chk, __vsnprintf_chk, vsprintf, vsnprintf, vswprintf, vasprintf, sprintf, snprintf, swprintf,
         asprintf, __sprintf_chk, __snprintf_chk, strftime, wcsftime, asctime_r, ctime_r, strfromf, strfromd, strfroml,
         gcvt, strerror_r, __xpg_strerror_r);

}  // namespace tine::marked
