// Wrappers of the functions that turn text into other text, addresses or paths.

#include <arpa/inet.h>
#include <iconv.h>
#include <uchar.h>
#include <unistd.h>

#include <cstdlib>

#include "toolchain/guest/marked/mark.h"

namespace tine::marked {
namespace {

// `from` is null once the terminator has been stored.
template <class To, class From>
size_t MarkConverted(To* to, const From** from, size_t length) {
  if (to == nullptr) return length;
  Mark(from);
  if (length != static_cast<size_t>(-1)) Mark(to, length + (*from == nullptr ? 1 : 0));
  return length;
}

size_t MarkCharacter(auto* to, const char* from, size_t size, size_t length) {
  constexpr auto kSecondHalf = static_cast<size_t>(-3);
  if (to != nullptr && from != nullptr && (length <= size || length == kSecondHalf)) Mark(to);
  return length;
}

size_t MarkEncoding(char* to, size_t length) {
  if (to != nullptr && length <= MB_CUR_MAX) Mark(to, length);
  return length;
}

}  // namespace

extern "C" {

size_t MARKED(mbsrtowcs)(wchar_t* to, const char** from, size_t count, mbstate_t* state) {
  return MarkConverted(to, from, mbsrtowcs(to, from, count, state));
}
size_t MARKED(mbsnrtowcs)(wchar_t* to, const char** from, size_t size, size_t count, mbstate_t* state) {
  return MarkConverted(to, from, mbsnrtowcs(to, from, size, count, state));
}
size_t MARKED(wcsrtombs)(char* to, const wchar_t** from, size_t size, mbstate_t* state) {
  return MarkConverted(to, from, wcsrtombs(to, from, size, state));
}
size_t MARKED(wcsnrtombs)(char* to, const wchar_t** from, size_t count, size_t size, mbstate_t* state) {
  return MarkConverted(to, from, wcsnrtombs(to, from, count, size, state));
}
size_t MARKED(mbrtoc16)(char16_t* to, const char* from, size_t size, mbstate_t* state) {
  return MarkCharacter(to, from, size, mbrtoc16(to, from, size, state));
}
size_t MARKED(mbrtoc32)(char32_t* to, const char* from, size_t size, mbstate_t* state) {
  return MarkCharacter(to, from, size, mbrtoc32(to, from, size, state));
}
size_t MARKED(c16rtomb)(char* to, char16_t from, mbstate_t* state) {
  return MarkEncoding(to, c16rtomb(to, from, state));
}
size_t MARKED(c32rtomb)(char* to, char32_t from, mbstate_t* state) {
  return MarkEncoding(to, c32rtomb(to, from, state));
}

size_t MARKED(iconv)(iconv_t converter, char** from, size_t* from_size, char** to, size_t* to_size) {
  char* const begin = to == nullptr ? nullptr : *to;
  const size_t result = iconv(converter, from, from_size, to, to_size);
  if (begin != nullptr) Mark(begin, *to - begin);
  return result;
}

const char* MARKED(inet_ntop)(int family, const void* address, char* to, socklen_t size) {
  return inet_ntop(family, address, to, size) == nullptr ? nullptr : MarkString(to);
}
int MARKED(inet_pton)(int family, const char* text, void* address) {
  const int result = inet_pton(family, text, address);
  if (result == 1) Mark(address, family == AF_INET ? sizeof(in_addr) : sizeof(in6_addr));
  return result;
}
int MARKED(inet_aton)(const char* text, in_addr* address) {
  const int result = inet_aton(text, address);
  if (result != 0 && address != nullptr) Mark(address);
  return result;
}

char* MARKED(getcwd)(char* to, size_t size) { return MarkString(getcwd(to, size)); }
char* MARKED(realpath)(const char* path, char* to) { return MarkString(realpath(path, to)); }

}  // extern "C"

WRAPPERS(mbsrtowcs, mbsnrtowcs, wcsrtombs, wcsnrtombs, mbrtoc16, mbrtoc32, c16rtomb, c32rtomb, iconv, inet_ntop,
         inet_pton, inet_aton, getcwd, realpath);

}  // namespace tine::marked
