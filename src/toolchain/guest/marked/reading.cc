// Wrappers of the functions that read from a file, or a number from a string.

#include <sys/random.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <cinttypes>
#include <cstdio>
#include <cstdlib>

#include "toolchain/guest/marked/mark.h"

// What _FORTIFY_SOURCE calls.
extern "C" {
ssize_t __read_chk(int file, void* to, size_t size, size_t capacity);
size_t __fread_chk(void* to, size_t capacity, size_t size, size_t count, FILE* stream);
char* __fgets_chk(char* to, size_t capacity, int size, FILE* stream);
ssize_t __pread_chk(int file, void* to, size_t size, off_t offset, size_t capacity);

// What fgets calls. It returns the length, which fgets does not, and the line may have a NUL in it.
size_t _IO_getline(FILE* stream, char* to, size_t most, int last, int keeps_last);
}

namespace tine::marked {
namespace {

ssize_t MarkRead(void* to, ssize_t size) {
  if (size > 0) Mark(to, size);
  return size;
}

// Marks `size_read` bytes, the last item's too if it is cut. Returns the number of whole items.
size_t MarkItems(void* to, size_t item_size, size_t size_read) {
  Mark(to, size_read);
  return item_size == 0 ? 0 : size_read / item_size;
}

template <class Char>
Char* GetLine(Char* to, int size, FILE* stream, auto read_line) {
  if (size <= 0) return nullptr;
  size_t length = 0;
  if (size > 1) {
    const int earlier_error = stream->_flags & _IO_ERR_SEEN;
    stream->_flags &= ~_IO_ERR_SEEN;
    length = read_line(stream, to, size - 1, '\n', 1);
    const bool failed = length == 0 || (ferror(stream) != 0 && errno != EAGAIN);
    stream->_flags |= earlier_error;
    if (failed) return nullptr;
  }
  to[length] = 0;
  return Mark(to, length + 1);
}

ssize_t MarkParts(const iovec* parts, ssize_t total) {
  for (ssize_t left = total; left > 0; ++parts) {
    left -= MarkRead(parts->iov_base, std::min(left, static_cast<ssize_t>(parts->iov_len)));
  }
  return total;
}

template <class Number>
Number MarkEnd(auto** end, Number number) {
  if (end != nullptr) Mark(end);
  return number;
}

}  // namespace

extern "C" {

ssize_t MARKED(read)(int file, void* to, size_t size) { return MarkRead(to, read(file, to, size)); }
ssize_t MARKED(pread)(int file, void* to, size_t size, off_t offset) {
  return MarkRead(to, pread(file, to, size, offset));
}
ssize_t MARKED(pread64)(int file, void* to, size_t size, off_t offset) { return MARKED(pread)(file, to, size, offset); }
ssize_t MARKED(__read_chk)(int file, void* to, size_t size, size_t capacity) {
  return MarkRead(to, __read_chk(file, to, size, capacity));
}
ssize_t MARKED(__pread_chk)(int file, void* to, size_t size, off_t offset, size_t capacity) {
  return MarkRead(to, __pread_chk(file, to, size, offset, capacity));
}
ssize_t MARKED(readv)(int file, const iovec* parts, int count) { return MarkParts(parts, readv(file, parts, count)); }
ssize_t MARKED(preadv)(int file, const iovec* parts, int count, off_t offset) {
  return MarkParts(parts, preadv(file, parts, count, offset));
}
ssize_t MARKED(preadv64)(int file, const iovec* parts, int count, off_t offset) {
  return MARKED(preadv)(file, parts, count, offset);
}
ssize_t MARKED(getrandom)(void* to, size_t size, unsigned flags) { return MarkRead(to, getrandom(to, size, flags)); }

size_t MARKED(fread)(void* to, size_t size, size_t count, FILE* stream) {
  return MarkItems(to, size, fread(to, 1, size * count, stream));
}
size_t MARKED(fread_unlocked)(void* to, size_t size, size_t count, FILE* stream) {
  return MARKED(fread)(to, size, count, stream);
}
size_t MARKED(__fread_chk)(void* to, size_t capacity, size_t size, size_t count, FILE* stream) {
  return MarkItems(to, size, __fread_chk(to, capacity, 1, size * count, stream));
}

char* MARKED(fgets)(char* to, int size, FILE* stream) { return GetLine(to, size, stream, _IO_getline); }
char* MARKED(fgets_unlocked)(char* to, int size, FILE* stream) { return MARKED(fgets)(to, size, stream); }
char* MARKED(__fgets_chk)(char* to, size_t capacity, int size, FILE* stream) {
  if (size > 0 && static_cast<size_t>(size) > capacity) return MarkString(__fgets_chk(to, capacity, size, stream));
  return MARKED(fgets)(to, size, stream);
}
wchar_t* MARKED(fgetws)(wchar_t* to, int count, FILE* stream) {
  return GetLine(to, count, stream, [](FILE* from, wchar_t* line, size_t most, wchar_t last, int) {
    size_t length = 0;
    for (wint_t next = 0; length < most && next != static_cast<wint_t>(last) && (next = fgetwc(from)) != WEOF;)
      line[length++] = static_cast<wchar_t>(next);
    return length;
  });
}
wchar_t* MARKED(fgetws_unlocked)(wchar_t* to, int count, FILE* stream) { return MARKED(fgetws)(to, count, stream); }

// `line` and `capacity` are stored only if the buffer grows, and then they change.
ssize_t MARKED(getdelim)(char** line, size_t* capacity, int delimiter, FILE* stream) {
  const ssize_t length = getdelim(line, capacity, delimiter, stream);
  return length < 0 ? length : MarkTruncated(*line, *capacity, length);
}
ssize_t MARKED(__getdelim)(char** line, size_t* capacity, int delimiter, FILE* stream) {
  return MARKED(getdelim)(line, capacity, delimiter, stream);
}
ssize_t MARKED(getline)(char** line, size_t* capacity, FILE* stream) {
  return MARKED(getdelim)(line, capacity, '\n', stream);
}

long MARKED(strtol)(const char* text, char** end, int base) { return MarkEnd(end, strtol(text, end, base)); }
long long MARKED(strtoll)(const char* text, char** end, int base) { return MarkEnd(end, strtoll(text, end, base)); }
intmax_t MARKED(strtoimax)(const char* text, char** end, int base) { return MarkEnd(end, strtoimax(text, end, base)); }
unsigned long MARKED(strtoul)(const char* text, char** end, int base) { return MarkEnd(end, strtoul(text, end, base)); }
unsigned long long MARKED(strtoull)(const char* text, char** end, int base) {
  return MarkEnd(end, strtoull(text, end, base));
}
uintmax_t MARKED(strtoumax)(const char* text, char** end, int base) { return MarkEnd(end, strtoumax(text, end, base)); }
float MARKED(strtof)(const char* text, char** end) { return MarkEnd(end, strtof(text, end)); }
double MARKED(strtod)(const char* text, char** end) { return MarkEnd(end, strtod(text, end)); }
long double MARKED(strtold)(const char* text, char** end) { return MarkEnd(end, strtold(text, end)); }

long MARKED(wcstol)(const wchar_t* text, wchar_t** end, int base) { return MarkEnd(end, wcstol(text, end, base)); }
unsigned long MARKED(wcstoul)(const wchar_t* text, wchar_t** end, int base) {
  return MarkEnd(end, wcstoul(text, end, base));
}
long long MARKED(wcstoll)(const wchar_t* text, wchar_t** end, int base) {
  return MarkEnd(end, wcstoll(text, end, base));
}
unsigned long long MARKED(wcstoull)(const wchar_t* text, wchar_t** end, int base) {
  return MarkEnd(end, wcstoull(text, end, base));
}
float MARKED(wcstof)(const wchar_t* text, wchar_t** end) { return MarkEnd(end, wcstof(text, end)); }
double MARKED(wcstod)(const wchar_t* text, wchar_t** end) { return MarkEnd(end, wcstod(text, end)); }
long double MARKED(wcstold)(const wchar_t* text, wchar_t** end) { return MarkEnd(end, wcstold(text, end)); }

}  // extern "C"

WRAPPERS(read, pread, pread64, __read_chk, __pread_chk, readv, preadv, preadv64, getrandom, fread, fread_unlocked,
         __fread_chk, fgets, fgets_unlocked, __fgets_chk, fgetws, fgetws_unlocked, getdelim, __getdelim, getline,
         strtol, strtoll, strtoimax, strtoul, strtoull, strtoumax, strtof, strtod, strtold, wcstol, wcstoul, wcstoll,
         wcstoull, wcstof, wcstod, wcstold);

}  // namespace tine::marked
