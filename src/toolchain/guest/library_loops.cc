// The libraries' functions that can run for long without calling the program, made to count their work. The
// libraries' calls of each other count too.
#include <printf.h>
#include <pthread.h>

#include <algorithm>
#include <bit>
#include <cstddef>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <list>
#include <set>

#include "toolchain/guest/exit.h"
#include "toolchain/guest/ticks.h"
#include "toolchain/guest/wrap.h"

namespace tine::guest {
namespace {

using std::size_t;
using Word = std::uintptr_t;
using TreeNode = std::_Rb_tree_node_base;

extern "C" size_t __real_strlen(const char* text);
extern "C" size_t __real_wcslen(const wchar_t* text);
extern "C" size_t __real_strnlen(const char* text, size_t most);
extern "C" size_t __real_wcsnlen(const wchar_t* text, size_t most);

size_t UnpaidLength(const char* text) { return __real_strlen(text); }
size_t UnpaidLength(const wchar_t* text) { return __real_wcslen(text); }
size_t UnpaidLength(const char* text, size_t most) { return __real_strnlen(text, most); }
size_t UnpaidLength(const wchar_t* text, size_t most) { return __real_wcsnlen(text, most); }

// A search may be given any length if it is sure to find something, so it pays afterwards.
template <class Element>
const Element* Search(const Element* first, size_t count, auto search) {
  const Element* found = search(Affordable<Element>(count));
  SpendOnBytes(found != nullptr ? found - first : count, sizeof(Element));
  return found;
}

// The result does not say how far a comparison got, so a long one is made in pieces.
template <class Element>
int Compare(const Element* a, const Element* b, size_t count, int (*compare)(const Element*, const Element*, size_t)) {
  constexpr size_t kPiece = abi::kWorkPerTick * abi::kBytesPerWork / sizeof(Element);
  for (; count > kPiece; a += kPiece, b += kPiece, count -= kPiece) {
    if (const int order = compare(a, b, kPiece); order != 0) return order;
    SpendWork(abi::kWorkPerTick);
  }
  SpendOnBytes(count, sizeof(Element));
  return compare(a, b, count);
}

// Pays for as much of two strings as a comparison will pass over.
template <class Char>
void SpendOnPrefix(const Char* a, const Char* b, size_t count, int (*compare)(const Char*, const Char*, size_t)) {
  constexpr size_t kPiece = abi::kWorkPerTick * abi::kBytesPerWork / sizeof(Char);
  for (size_t at = 0; count - at > kPiece; at += kPiece) {
    if (compare(a + at, b + at, kPiece) != 0 || UnpaidLength(a + at, kPiece) < kPiece) return;
    SpendWork(abi::kWorkPerTick);
  }
}

// Where a number was sought and not found, the blanks before it have still been passed over.
template <class Char>
void SpendOnNumber(const Char* text, const Char* end) {
  if (end == text) {
    while (*end == ' ' || (*end >= '\t' && *end <= '\r')) ++end;
  }
  SpendOnBytes(end - text, sizeof(Char));
}

void SpendOnSorting(size_t count, size_t bytes_each) {
  RequireWork(WorkOfBytes(count, std::max<size_t>(bytes_each, 1)));
  SpendWork(count * std::bit_width(count));
}

// The next node in order on the side of `kOnward`. A tree that a bug has damaged may have a cycle.
template <TreeNode* TreeNode::* kOnward, TreeNode* TreeNode::* kBack>
TreeNode* Neighbour(TreeNode* node) {
  if (node->*kOnward != nullptr) {
    for (node = node->*kOnward; node->*kBack != nullptr; node = node->*kBack) SpendWork(1);
    return node;
  }
  TreeNode* above = node->_M_parent;
  for (; node == above->*kOnward; above = above->_M_parent) {
    SpendWork(1);
    node = above;
  }
  // The header and the root are each other's parents, so a climb from the last node may have gone past the header.
  return node->*kOnward == above ? node : above;
}

TreeNode* Next(TreeNode* node) { return Neighbour<&TreeNode::_M_right, &TreeNode::_M_left>(node); }

TreeNode* Previous(TreeNode* node) {
  const bool is_header = node->_M_color == std::_S_red && node->_M_parent->_M_parent == node;
  return is_header ? node->_M_right : Neighbour<&TreeNode::_M_left, &TreeNode::_M_right>(node);
}

}  // namespace

#define FILLS(name, Element, Source)                             \
  WRAP(Element*, name, Element* to, Source from, size_t count) { \
    SpendOnBytes(count, sizeof(Element));                        \
    return __real_##name(to, from, count);                       \
  }
FILLS(memcpy, char, const char*)
FILLS(mempcpy, char, const char*)
FILLS(memmove, char, const char*)
FILLS(memset, char, int)
FILLS(strncpy, char, const char*)
FILLS(stpncpy, char, const char*)
FILLS(wmemset, wchar_t, wchar_t)
FILLS(wcsncpy, wchar_t, const wchar_t*)
FILLS(wcpncpy, wchar_t, const wchar_t*)

// A copy that overwrites its own terminator would never end.
template <class Char>
bool CopiesOverItself(Char* to, const Char* from) {
  const size_t length = UnpaidLength(from);
  SpendOnBytes(length, sizeof(Char));
  if (to <= from || to > from + length) return false;
  std::memmove(to, from, (length + 1) * sizeof(Char));
  return true;
}

#define COPIES_STRING(copy, copy_to_end, append, Char)                                                                \
  WRAP(Char*, copy, Char* to, const Char* from) { return CopiesOverItself(to, from) ? to : __real_##copy(to, from); } \
  WRAP(Char*, copy_to_end, Char* to, const Char* from) {                                                              \
    return CopiesOverItself(to, from) ? to + UnpaidLength(to) : __real_##copy_to_end(to, from);                       \
  }                                                                                                                   \
  WRAP(Char*, append, Char* to, const Char* from) {                                                                   \
    const size_t length = UnpaidLength(to);                                                                           \
    SpendOnBytes(length, sizeof(Char));                                                                               \
    return CopiesOverItself(to + length, from) ? to : __real_##append(to, from);                                      \
  }
COPIES_STRING(strcpy, stpcpy, strcat, char)
COPIES_STRING(wcscpy, wcpcpy, wcscat, wchar_t)

// What strtok calls. marked/strings.cc needs to know where it stopped.
extern "C" {
constinit char* __tine_strtok_rest = nullptr;
}
WRAP(char*, __strtok_r, char* text, const char* delimiters, char** rest) {
  char* token = __real___strtok_r(text, delimiters, rest);
  __tine_strtok_rest = *rest;
  return token;
}

// How stdio refills a buffer. A stream of fopencookie makes no system call, which would count.
#define REFILLS(name)                                           \
  WRAP(int, name, std::FILE* file) {                            \
    constexpr int kCookie = -2;                                 \
    if (file->_fileno == kCookie) SpendWork(abi::kWorkPerTick); \
    return __real_##name(file);                                 \
  }
REFILLS(__uflow)
REFILLS(__underflow)

#define COMPARES(name, Element) \
  WRAP(int, name, const Element* a, const Element* b, size_t count) { return Compare(a, b, count, __real_##name); }
COMPARES(memcmp, char)
COMPARES(bcmp, char)
COMPARES(wmemcmp, wchar_t)

#define SEARCHES(name, Element)                                                                   \
  WRAP(const Element*, name, const Element* first, int wanted, size_t count) {                    \
    return Search(first, count, [=](size_t some) { return __real_##name(first, wanted, some); }); \
  }
SEARCHES(memchr, char)
SEARCHES(wmemchr, wchar_t)

extern "C" const char* __wrap_rawmemchr(const char* first, int wanted) {
  return __wrap_memchr(first, wanted, SIZE_MAX);
}

// How sscanf finds the end of its text.
extern "C" const char* __wrap___rawmemchr(const char* first, int wanted) { return __wrap_rawmemchr(first, wanted); }

WRAP(const char*, memmem, const char* first, size_t count, const char* wanted, size_t wanted_count) {
  return Search(first, count, [=](size_t some) {
    return __real_memmem(first, some + std::min(count - some, wanted_count), wanted, wanted_count);
  });
}

WRAP(const char*, memrchr, const char* first, int wanted, size_t count) {
  const size_t some = Affordable<char>(count);
  const char* found = __real_memrchr(first + (count - some), wanted, some);
  SpendOnBytes(found != nullptr ? first + count - found : count);
  return found;
}

// These stop at the end of what has been written, which was paid for. But a loop may call them again and again.
#define MEASURES_STRING(name, bounded, Char)             \
  WRAP(size_t, name, const Char* text) {                 \
    const size_t length = UnpaidLength(text);            \
    SpendOnBytes(length, sizeof(Char));                  \
    return length;                                       \
  }                                                      \
  WRAP(size_t, bounded, const Char* text, size_t most) { \
    const size_t length = UnpaidLength(text, most);      \
    SpendOnBytes(length, sizeof(Char));                  \
    return length;                                       \
  }
MEASURES_STRING(strlen, strnlen, char)
MEASURES_STRING(wcslen, wcsnlen, wchar_t)

#define SEARCHES_STRING(name, Char, Wanted)                                           \
  WRAP(const Char*, name, const Char* text, Wanted wanted) {                          \
    const Char* found = __real_##name(text, wanted);                                  \
    SpendOnBytes(found != nullptr ? found - text : UnpaidLength(text), sizeof(Char)); \
    return found;                                                                     \
  }
SEARCHES_STRING(strchr, char, int)
SEARCHES_STRING(strchrnul, char, int)
SEARCHES_STRING(strstr, char, const char*)
SEARCHES_STRING(strcasestr, char, const char*)
SEARCHES_STRING(strpbrk, char, const char*)
SEARCHES_STRING(wcschr, wchar_t, wchar_t)
SEARCHES_STRING(wcsstr, wchar_t, const wchar_t*)
SEARCHES_STRING(wcspbrk, wchar_t, const wchar_t*)

#define SEARCHES_WHOLE_STRING(name, Char)                 \
  WRAP(const Char*, name, const Char* text, int wanted) { \
    SpendOnBytes(UnpaidLength(text), sizeof(Char));       \
    return __real_##name(text, wanted);                   \
  }
SEARCHES_WHOLE_STRING(strrchr, char)
SEARCHES_WHOLE_STRING(wcsrchr, wchar_t)

#define SPANS_STRING(name, Char)                          \
  WRAP(size_t, name, const Char* text, const Char* set) { \
    const size_t length = __real_##name(text, set);       \
    SpendOnBytes(length, sizeof(Char));                   \
    return length;                                        \
  }
SPANS_STRING(strspn, char)
SPANS_STRING(strcspn, char)
SPANS_STRING(wcsspn, wchar_t)
SPANS_STRING(wcscspn, wchar_t)

#define COMPARES_STRINGS(name, bounded, Char)                      \
  WRAP(int, bounded, const Char* a, const Char* b, size_t count) { \
    SpendOnPrefix(a, b, count, __real_##bounded);                  \
    return __real_##bounded(a, b, count);                          \
  }                                                                \
  WRAP(int, name, const Char* a, const Char* b) {                  \
    SpendOnPrefix(a, b, SIZE_MAX, __real_##bounded);               \
    return __real_##name(a, b);                                    \
  }
COMPARES_STRINGS(strcmp, strncmp, char)
COMPARES_STRINGS(strcasecmp, strncasecmp, char)
COMPARES_STRINGS(wcscmp, wcsncmp, wchar_t)
COMPARES_STRINGS(wcscasecmp, wcsncasecmp, wchar_t)

// What strtol, atoi, strtod, std::stoi and their like call. The rest of their arguments are integers and pointers.
#define READS_NUMBER(Number, name, Char)                                                             \
  WRAP_IF_LINKED(Number, name, const Char* text, const Char** end, Word a, Word b, Word c, Word d) { \
    const Char* stop = nullptr;                                                                      \
    const Number number = __real_##name(text, &stop, a, b, c, d);                                    \
    if (stop == nullptr) return number; /* The base was invalid. */                                  \
    SpendOnNumber(text, stop);                                                                       \
    if (end != nullptr) *end = stop;                                                                 \
    return number;                                                                                   \
  }
READS_NUMBER(long, ____strtol_l_internal, char)
READS_NUMBER(unsigned long, ____strtoul_l_internal, char)
READS_NUMBER(float, ____strtof_l_internal, char)
READS_NUMBER(double, ____strtod_l_internal, char)
READS_NUMBER(long double, ____strtold_l_internal, char)
READS_NUMBER(long, ____wcstol_l_internal, wchar_t)
READS_NUMBER(unsigned long, ____wcstoul_l_internal, wchar_t)
READS_NUMBER(float, ____wcstof_l_internal, wchar_t)
READS_NUMBER(double, ____wcstod_l_internal, wchar_t)
READS_NUMBER(long double, ____wcstold_l_internal, wchar_t)

// What jn and yn call. They take a step for each order up to the one that is asked for.
#define BESSEL(Real, name)                        \
  WRAP_IF_LINKED(Real, name, int order, Real x) { \
    SpendWork(std::abs(std::int64_t{order}));     \
    return __real_##name(order, x);               \
  }
BESSEL(float, __ieee754_jnf)
BESSEL(float, __ieee754_ynf)
BESSEL(double, __ieee754_jn)
BESSEL(double, __ieee754_yn)
BESSEL(long double, __ieee754_jnl)
BESSEL(long double, __ieee754_ynl)
BESSEL(__float128, __ieee754_jnf128)
BESSEL(__float128, __ieee754_ynf128)

WRAP(void, qsort, void* first, size_t count, size_t bytes_each, void* compare) {
  SpendOnSorting(count, bytes_each);
  __real_qsort(first, count, bytes_each, compare);
}

WRAP(void, qsort_r, void* first, size_t count, size_t bytes_each, void* compare, void* argument) {
  SpendOnSorting(count, bytes_each);
  __real_qsort_r(first, count, bytes_each, compare, argument);
}

// std::hash of a string.
WRAP(size_t, _ZSt11_Hash_bytesPKvmm, const void* first, size_t count, size_t seed) {
  SpendOnBytes(count);
  return __real__ZSt11_Hash_bytesPKvmm(first, count, seed);
}

// How printf fills a field, even one that snprintf then throws away. It does so 16 bytes at a time.
WRAP_IF_LINKED(std::ptrdiff_t, _IO_padn, void* file, int padding, std::ptrdiff_t count) {
  if (count > 0) SpendWork(count);
  return __real__IO_padn(file, padding, count);
}

// How printf writes a floating-point number. A precision that is garbage asks for up to 2^31 digits.
WRAP(int, __printf_fp, void* file, const printf_info* format, const void* arguments) {
  if (format->prec > 0) SpendWork(format->prec);
  return __real___printf_fp(file, format, arguments);
}

// Every other lock ends up waiting in a system call, which says the same.
extern "C" int __wrap_pthread_spin_lock(pthread_spinlock_t* lock) {
  if (pthread_spin_trylock(lock) != 0) FailTask("deadlock: waiting on a spin lock, with no other thread to release it");
  return 0;
}

// The iterators of std::map and std::set, and std::list::reverse.
extern "C" {
TreeNode* __wrap__ZSt18_Rb_tree_incrementPSt18_Rb_tree_node_base(TreeNode* node) { return Next(node); }
TreeNode* __wrap__ZSt18_Rb_tree_incrementPKSt18_Rb_tree_node_base(TreeNode* node) { return Next(node); }
TreeNode* __wrap__ZSt18_Rb_tree_decrementPSt18_Rb_tree_node_base(TreeNode* node) { return Previous(node); }
TreeNode* __wrap__ZSt18_Rb_tree_decrementPKSt18_Rb_tree_node_base(TreeNode* node) { return Previous(node); }

void __wrap__ZNSt8__detail15_List_node_base10_M_reverseEv(std::__detail::_List_node_base* header) {
  auto* node = header;
  do {
    SpendWork(1);
    std::swap(node->_M_next, node->_M_prev);
    node = node->_M_prev;
  } while (node != header);
}
}

}  // namespace tine::guest
