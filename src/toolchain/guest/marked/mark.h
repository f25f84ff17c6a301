// What the wrappers of abi/marked_functions.h are made of. Each calls the real function, then marks what that filled.
#pragma once

#include <cstddef>
#include <cstring>
#include <cwchar>

#include "abi/layout.h"
#include "abi/marked_places.h"
#include "toolchain/guest/namesakes.h"

// The name of a function's wrapper. Marked code reaches it once its file has listed it in WRAPPERS.
#define MARKED(name) __tine_marking_##name
#define WRAPPERS(...) UNLESS_THE_PROGRAMS("__tine_marked_", "", "__tine_marking_", __VA_ARGS__)
// The same, for a name that no program may define.
#define ALWAYS_MARKED(name) __tine_marked_##name

namespace tine::marked {

// Marks at least `kWidth` bytes, with stores of that width.
template <std::size_t kWidth>
void MarkWith(abi::Address begin, std::size_t size_bytes) {
  using Ones [[gnu::vector_size(kWidth), gnu::aligned(1)]] = signed char;
  const auto mark = [](abi::Address at) { *reinterpret_cast<volatile __seg_gs Ones*>(at) = Ones{} - 1; };
  const abi::Address last = begin + size_bytes - kWidth;
  mark(begin);
  for (abi::Address at = (begin + kWidth) / kWidth * kWidth; at < last; at += kWidth) mark(at);
  if (last != begin) mark(last);
}

inline bool IsInMarkedPlace(abi::Address begin, std::size_t size_bytes) {
  const abi::MarkedPlace* place = __tine_marked_places;
  while (place->last < static_cast<std::int64_t>(begin)) ++place;
  return place->first < static_cast<std::int64_t>(begin + size_bytes);
}

// Not memset: the node tells a mark from a wild store by its use of %gs.
inline void MarkBytes(abi::Address begin, std::size_t size_bytes) {
  if (__tine_marked_places == nullptr || !IsInMarkedPlace(begin, size_bytes)) return;
  asm("" : "+r"(begin));  // The compiler must not take a mark and its store for one place.
  if (size_bytes >= 32) return MarkWith<32>(begin, size_bytes);
  if (size_bytes >= 16) return MarkWith<16>(begin, size_bytes);
  if (size_bytes >= 8) return MarkWith<8>(begin, size_bytes);
  if (size_bytes >= 4) return MarkWith<4>(begin, size_bytes);
  if (size_bytes >= 1) return MarkWith<1>(begin, size_bytes);
}

// Marks `count` objects. Returns `first`.
template <class T>
T* Mark(T* first, std::size_t count = 1) {
  MarkBytes(reinterpret_cast<abi::Address>(first), count * sizeof(T));
  return first;
}
inline void* Mark(void* first, std::size_t size_bytes) { return Mark(static_cast<char*>(first), size_bytes); }

// Marks a string and its terminator, unless it is null. Returns it.
inline char* MarkString(char* text) { return text == nullptr ? nullptr : Mark(text, std::strlen(text) + 1); }
inline wchar_t* MarkString(wchar_t* text) { return text == nullptr ? nullptr : Mark(text, std::wcslen(text) + 1); }

// Marks what fitted in `capacity` of a string of `length` and its terminator. Returns `length`, which is negative, or
// the largest size_t, if the function failed.
template <class Char, class Length>
Length MarkTruncated(Char* text, std::size_t capacity, Length length) {
  if (text == nullptr || static_cast<std::ptrdiff_t>(length) < 0) return length;
  const std::size_t whole = static_cast<std::size_t>(length) + 1;
  Mark(text, whole < capacity ? whole : capacity);
  return length;
}

}  // namespace tine::marked
