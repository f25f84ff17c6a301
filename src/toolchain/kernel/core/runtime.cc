// What the compiler's and the C++ library's code needs from a C library, which the kernel lacks.

#include <algorithm>
#include <array>
#include <bit>
#include <cstddef>
#include <memory>
#include <new>
#include <utility>

#include "toolchain/kernel/core/ending.h"
#include "toolchain/kernel/core/node.h"

namespace {

using namespace tine::kernel;

// The heap is shared by the test's processes. One runs at a time, so nothing is locked. Blocks' sizes are powers of
// two.
constinit Address heap_end = kKernelHeap;
constinit std::array<void*, 64> free_blocks{};

int SizeClass(std::size_t size) { return std::bit_width(std::max<std::size_t>(size, 16) - 1); }

template <class Word>
void MoveShort(unsigned char* to, const unsigned char* from, std::size_t size) {
  Word first, last;
  __builtin_memcpy_inline(&first, from, sizeof first);
  __builtin_memcpy_inline(&last, from + size - sizeof last, sizeof last);
  __builtin_memcpy_inline(to, &first, sizeof first);
  __builtin_memcpy_inline(to + size - sizeof last, &last, sizeof last);
}

}  // namespace

void* operator new(std::size_t size) {
  const int size_class = SizeClass(size);
  if (void* const block = free_blocks[size_class]) {
    free_blocks[size_class] = *static_cast<void**>(block);
    return block;
  }
  const std::uint64_t block_bytes = std::uint64_t{1} << size_class;
  const std::uint64_t alignment = std::min<std::uint64_t>(block_bytes, 64);
  const Address block = (heap_end + alignment - 1) & -alignment;
  if (block_bytes > kKernelHeap + kKernelHeapBytes - block) Crash("its heap is full");
  heap_end = block + block_bytes;
  return reinterpret_cast<void*>(block);
}
void operator delete(void* block, std::size_t size) noexcept {
  if (block != nullptr) *static_cast<void**>(block) = std::exchange(free_blocks[SizeClass(size)], block);
}
void* operator new(std::size_t size, std::align_val_t /*at_most_64*/) { return operator new(size); }
void operator delete(void* block, std::size_t size, std::align_val_t) noexcept { operator delete(block, size); }

extern "C" {

void* memmove(void* to, const void* from, std::size_t size) noexcept {
  auto* out = static_cast<unsigned char*>(to);
  const auto* in = static_cast<const unsigned char*>(from);
  if (size >= 16 && size <= 32) {
    MoveShort<unsigned __int128>(out, in, size);
  } else if (size >= 8 && size < 16) {
    MoveShort<std::uint64_t>(out, in, size);
  } else if (size >= 4 && size < 8) {
    MoveShort<std::uint32_t>(out, in, size);
  } else if (static_cast<std::size_t>(out - in) >= size) {
    asm volatile("rep movsb" : "+D"(out), "+S"(in), "+c"(size) : : "memory");
  } else {
    while (size-- > 0) out[size] = in[size];
  }
  return to;
}
void* memcpy(void* to, const void* from, std::size_t size) noexcept { return memmove(to, from, size); }

void* memset(void* to, int byte, std::size_t size) noexcept {
  void* out = to;
  asm volatile("rep stosb" : "+D"(out), "+c"(size) : "a"(byte) : "memory");
  return to;
}

int memcmp(const void* a, const void* b, std::size_t size) noexcept {
  const auto* left = static_cast<const unsigned char*>(a);
  const auto* right = static_cast<const unsigned char*>(b);
  const auto [in_left, in_right] = std::mismatch(left, left + size, right);
  return in_left == left + size ? 0 : *in_left - *in_right;
}
int bcmp(const void* a, const void* b, std::size_t size) noexcept { return memcmp(a, b, size); }

// C++ declares two of that name.
const void* FindByte(const void* bytes, int byte, std::size_t size) asm("memchr");
const void* FindByte(const void* bytes, int byte, std::size_t size) {
  const auto* begin = static_cast<const unsigned char*>(bytes);
  const auto* found = std::find(begin, begin + size, static_cast<unsigned char>(byte));
  return found == begin + size ? nullptr : found;
}

std::size_t strlen(const char* text) noexcept {
  std::size_t size = 0;
  while (text[size] != '\0') ++size;
  return size;
}

int* __errno_location() noexcept {
  static int unread = 0;
  return &unread;
}
void abort() noexcept { Crash("abort"); }
void __cxa_pure_virtual() { Crash("a pure virtual call"); }
char __libc_single_threaded = 1;

}  // extern "C"

// NOLINTBEGIN(cert-dcl58-cpp): the library leaves these to be defined.
namespace std {
void __throw_length_error(const char* what) { Crash(what); }
void __throw_logic_error(const char* what) { Crash(what); }
void __throw_out_of_range_fmt(const char* what, ...) { Crash(what); }
void __throw_bad_alloc() { Crash("a bad allocation"); }
void __throw_bad_array_new_length() { Crash("a bad allocation"); }
void __throw_bad_function_call() { Crash("an empty function"); }
// Only std::get_deleter asks. The library's own would bring in exceptions.
bool _Sp_make_shared_tag::_S_eq(const type_info& /*type*/) noexcept { return false; }
}  // namespace std
// NOLINTEND(cert-dcl58-cpp)
