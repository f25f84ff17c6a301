// Wrappers of the functions that copy, fill and split strings.

#include <strings.h>
#include <unistd.h>

#include <algorithm>
#include <cstdlib>

#include "toolchain/guest/gate.h"
#include "toolchain/guest/marked/mark.h"
#include "toolchain/guest/ticks.h"

// How _FORTIFY_SOURCE reports an overflow.
extern "C" [[noreturn]] void __chk_fail();
// Where the library's last strtok stopped. Unmarked code calls that too, so the position must stay the library's.
extern "C" char* __tine_strtok_rest;

namespace tine::marked {
namespace {

// Marks from `begin` to the terminator at `end`, inclusive. Returns `end`.
template <class Char>
Char* MarkThrough(Char* begin, Char* end) {
  Mark(begin, end - begin + 1);
  return end;
}

// A sandbox maps only so much at a time. Marking a long fill after all of it would bring each block in twice.
constexpr size_t kPieceBytes = 4 * abi::kBlockBytes;

bool NeedsNoWrapping(size_t size) { return __tine_marked_places == nullptr && size <= kPieceBytes; }

[[gnu::noinline]] void* FillInPieces(void* to, size_t size, auto fill) {
  // Each piece pays for itself. A fill that cannot end should not take all that memory first.
  if (size > kPieceBytes) guest::RequireWork(guest::WorkOfBytes(size));
  for (size_t offset = 0; offset < size; offset += kPieceBytes) {
    char* piece = static_cast<char*>(to) + offset;
    const size_t count = std::min(kPieceBytes, size - offset);
    fill(piece, offset, count);
    Mark(piece, count);
  }
  return to;
}

void* Fill(void* to, int byte, size_t size) {
  return FillInPieces(to, size, [=](char* piece, size_t /*offset*/, size_t count) { memset(piece, byte, count); });
}

// The node zeroes whole blocks without touching them, which is most of the cost of a large new vector.
constexpr size_t kLeastBytesZeroedByNode = 16 * abi::kBlockBytes;

[[gnu::noinline]] void* ZeroOnHeap(void* to, size_t size) {
  guest::RequireWork(guest::WorkOfBytes(size));
  const abi::Address begin = guest::AddressOf(to);
  const abi::Range blocks = {(begin + abi::kBlockBytes - 1) / abi::kBlockBytes * abi::kBlockBytes,
                             (begin + size) / abi::kBlockBytes * abi::kBlockBytes};
  Fill(to, 0, blocks.begin - begin);
  for (abi::Address at = blocks.begin; at < blocks.end; at += abi::kMostStoredZeros) {
    const abi::Range piece = {at, std::min(at + abi::kMostStoredZeros, blocks.end)};
    guest::SpendOnBytes(piece.size());
    guest::CallNode(abi::Call::kStoreZeros, piece);
  }
  Fill(reinterpret_cast<void*>(blocks.end), 0, begin + size - blocks.end);
  return to;
}

size_t Checked(size_t size, size_t capacity) {
  if (size > capacity) __chk_fail();
  return size;
}

// The token's terminator was stored unless it is the whole text's, in which case the rest starts on it.
char* MarkToken(char* token, char* rest) {
  if (token != nullptr && rest != token + strlen(token)) Mark(rest - 1);
  return token;
}

}  // namespace

extern "C" {

void* MARKED(memcpy)(void* to, const void* from, size_t size) {
  if (NeedsNoWrapping(size)) return memcpy(to, from, size);
  return FillInPieces(to, size, [=](char* piece, size_t offset, size_t count) {
    memcpy(piece, static_cast<const char*>(from) + offset, count);
  });
}
void* MARKED(memmove)(void* to, const void* from, size_t size) {
  if (NeedsNoWrapping(size)) return memmove(to, from, size);
  const auto distance = reinterpret_cast<abi::Address>(to) - reinterpret_cast<abi::Address>(from);
  if (distance < size) return Mark(memmove(to, from, size), size);  // It must go backwards.
  return FillInPieces(to, size, [=](char* piece, size_t offset, size_t count) {
    memmove(piece, static_cast<const char*>(from) + offset, count);
  });
}
void* MARKED(memset)(void* to, int byte, size_t size) {
  if (NeedsNoWrapping(size)) return memset(to, byte, size);
  const abi::Address begin = guest::AddressOf(to);
  const bool is_long = size >= kLeastBytesZeroedByNode && abi::kHeap.Contains(begin) && size <= abi::kHeap.end - begin;
  return is_long && byte == 0 ? ZeroOnHeap(to, size) : Fill(to, byte, size);
}
void* MARKED(mempcpy)(void* to, const void* from, size_t size) {
  return static_cast<char*>(MARKED(memcpy)(to, from, size)) + size;
}
void* MARKED(memccpy)(void* to, const void* from, int last, size_t size) {
  void* end = memccpy(to, from, last, size);
  Mark(to, end == nullptr ? size : static_cast<char*>(end) - static_cast<char*>(to));
  return end;
}
void MARKED(bcopy)(const void* from, void* to, size_t size) { MARKED(memmove)(to, from, size); }
void MARKED(bzero)(void* to, size_t size) { MARKED(memset)(to, 0, size); }
void MARKED(explicit_bzero)(void* to, size_t size) { MARKED(memset)(to, 0, size); }
void MARKED(swab)(const void* from, void* to, ssize_t size) {
  swab(from, to, size);
  if (size > 0) Mark(to, size & ~1);
}

char* MARKED(strcpy)(char* to, const char* from) { return MarkString(strcpy(to, from)); }
char* MARKED(stpcpy)(char* to, const char* from) { return MarkThrough(to, stpcpy(to, from)); }
char* MARKED(strncpy)(char* to, const char* from, size_t size) { return Mark(strncpy(to, from, size), size); }
char* MARKED(stpncpy)(char* to, const char* from, size_t size) {
  char* end = stpncpy(to, from, size);
  Mark(to, size);
  return end;
}
char* MARKED(strcat)(char* to, const char* from) {
  char* const end = to + strlen(to);
  char* const result = strcat(to, from);
  MarkString(end);
  return result;
}
char* MARKED(strncat)(char* to, const char* from, size_t size) {
  MarkString(strncat(to + strlen(to), from, size));
  return to;
}
size_t MARKED(strxfrm)(char* to, const char* from, size_t size) {
  return MarkTruncated(to, size, strxfrm(to, from, size));
}

char* MARKED(strtok_r)(char* text, const char* delimiters, char** rest) {
  char* token = strtok_r(text, delimiters, rest);
  return MarkToken(token, *Mark(rest));
}
char* MARKED(strtok)(char* text, const char* delimiters) {
  char* token = strtok(text, delimiters);
  return MarkToken(token, __tine_strtok_rest);
}
char* MARKED(strsep)(char** rest, const char* delimiters) {
  char* token = strsep(rest, delimiters);
  if (token != nullptr) Mark(rest);
  if (*rest != nullptr) Mark(*rest - 1);
  return token;
}

wchar_t* MARKED(wmemcpy)(wchar_t* to, const wchar_t* from, size_t count) {
  return Mark(wmemcpy(to, from, count), count);
}
wchar_t* MARKED(wmemmove)(wchar_t* to, const wchar_t* from, size_t count) {
  return Mark(wmemmove(to, from, count), count);
}
wchar_t* MARKED(wmemset)(wchar_t* to, wchar_t value, size_t count) { return Mark(wmemset(to, value, count), count); }
wchar_t* MARKED(wmempcpy)(wchar_t* to, const wchar_t* from, size_t count) {
  return MARKED(wmemcpy)(to, from, count) + count;
}
wchar_t* MARKED(wcscpy)(wchar_t* to, const wchar_t* from) { return MarkString(wcscpy(to, from)); }
wchar_t* MARKED(wcpcpy)(wchar_t* to, const wchar_t* from) { return MarkThrough(to, wcpcpy(to, from)); }
wchar_t* MARKED(wcsncpy)(wchar_t* to, const wchar_t* from, size_t count) {
  return Mark(wcsncpy(to, from, count), count);
}
wchar_t* MARKED(wcpncpy)(wchar_t* to, const wchar_t* from, size_t count) {
  return MARKED(wcsncpy)(to, from, count) + wcsnlen(from, count);
}
wchar_t* MARKED(wcscat)(wchar_t* to, const wchar_t* from) {
  wchar_t* const end = to + wcslen(to);
  wchar_t* const result = wcscat(to, from);
  MarkString(end);
  return result;
}
wchar_t* MARKED(wcsncat)(wchar_t* to, const wchar_t* from, size_t count) {
  MarkString(wcsncat(to + wcslen(to), from, count));
  return to;
}
size_t MARKED(mbstowcs)(wchar_t* to, const char* from, size_t count) {
  return MarkTruncated(to, count, mbstowcs(to, from, count));
}
size_t MARKED(wcstombs)(char* to, const wchar_t* from, size_t size) {
  const size_t length = wcstombs(to, from, size);
  // It may stop short of `size`, with no terminator, before a character that does not fit.
  const bool is_whole = length == wcstombs(nullptr, from, 0);
  return MarkTruncated(to, is_whole ? size : length, length);
}
size_t MARKED(wcsxfrm)(wchar_t* to, const wchar_t* from, size_t count) {
  return MarkTruncated(to, count, wcsxfrm(to, from, count));
}
wchar_t* MARKED(wcstok)(wchar_t* text, const wchar_t* delimiters, wchar_t** rest) {
  wchar_t* token = wcstok(text, delimiters, rest);
  if (token != nullptr && *rest != nullptr) Mark(*rest - 1);
  Mark(rest);
  return token;
}
int MARKED(mbtowc)(wchar_t* to, const char* from, size_t size) {
  const int length = mbtowc(to, from, size);
  if (to != nullptr && from != nullptr && length >= 0) Mark(to);
  return length;
}
size_t MARKED(mbrtowc)(wchar_t* to, const char* from, size_t size, mbstate_t* state) {
  const size_t length = mbrtowc(to, from, size, state);
  if (to != nullptr && from != nullptr && length <= size) Mark(to);
  return length;
}
int MARKED(wctomb)(char* to, wchar_t from) {
  const int length = wctomb(to, from);
  if (to != nullptr && length > 0) Mark(to, length);
  return length;
}
size_t MARKED(wcrtomb)(char* to, wchar_t from, mbstate_t* state) {
  const size_t length = wcrtomb(to, from, state);
  if (to != nullptr && length <= MB_CUR_MAX) Mark(to, length);
  return length;
}

void* MARKED(__memcpy_chk)(void* to, const void* from, size_t size, size_t capacity) {
  return MARKED(memcpy)(to, from, Checked(size, capacity));
}
void* MARKED(__memmove_chk)(void* to, const void* from, size_t size, size_t capacity) {
  return MARKED(memmove)(to, from, Checked(size, capacity));
}
void* MARKED(__memset_chk)(void* to, int byte, size_t size, size_t capacity) {
  return MARKED(memset)(to, byte, Checked(size, capacity));
}
void* MARKED(__mempcpy_chk)(void* to, const void* from, size_t size, size_t capacity) {
  return MARKED(mempcpy)(to, from, Checked(size, capacity));
}
void MARKED(__explicit_bzero_chk)(void* to, size_t size, size_t capacity) {
  MARKED(bzero)(to, Checked(size, capacity));
}
char* MARKED(__strcpy_chk)(char* to, const char* from, size_t capacity) {
  return MarkString(__builtin___strcpy_chk(to, from, capacity));
}
char* MARKED(__stpcpy_chk)(char* to, const char* from, size_t capacity) {
  return MarkThrough(to, __builtin___stpcpy_chk(to, from, capacity));
}
char* MARKED(__strncpy_chk)(char* to, const char* from, size_t size, size_t capacity) {
  return MARKED(strncpy)(to, from, Checked(size, capacity));
}
char* MARKED(__stpncpy_chk)(char* to, const char* from, size_t size, size_t capacity) {
  return MARKED(stpncpy)(to, from, Checked(size, capacity));
}
char* MARKED(__strcat_chk)(char* to, const char* from, size_t capacity) {
  Checked(strlen(to) + strlen(from) + 1, capacity);
  return MARKED(strcat)(to, from);
}
char* MARKED(__strncat_chk)(char* to, const char* from, size_t size, size_t capacity) {
  Checked(strlen(to) + strnlen(from, size) + 1, capacity);
  return MARKED(strncat)(to, from, size);
}

}  // extern "C"

WRAPPERS(memcpy, memmove, memset, mempcpy, memccpy, bcopy, bzero, explicit_bzero, swab, strcpy, stpcpy, strncpy,
         stpncpy, strcat, strncat, strxfrm, strtok_r, strtok, strsep, wmemcpy, wmemmove, wmemset, wmempcpy, wcscpy,
         wcpcpy, wcsncpy, wcpncpy, wcscat, wcsncat, mbstowcs, wcstombs, wcsxfrm, wcstok, mbtowc, mbrtowc, wctomb,
         wcrtomb, __memcpy_chk, __memmove_chk, __memset_chk, __mempcpy_chk, __explicit_bzero_chk, __strcpy_chk,
         __stpcpy_chk, __strncpy_chk, __stpncpy_chk, __strcat_chk, __strncat_chk);

}  // namespace tine::marked
