// Bugs that make code run for years, though nothing about it is endless. Each must pass max_ticks.
#pragma once

#include <fcntl.h>
#include <tine/tine.h>
#include <unistd.h>

#include <climits>
#include <cmath>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <cwchar>
#include <fstream>
#include <iomanip>
#include <limits>
#include <list>
#include <set>
#include <sstream>
#include <string>
#include <string_view>
#include <vector>

// The compiler cannot know these.
inline volatile size_t zero = 0, seven = 7, terabyte = size_t{1} << 40;
inline volatile bool done = false;
inline volatile size_t sink;

[[gnu::noinline]] inline void Edge() { sink = sink + 1; }
[[gnu::noinline]] inline char* Huge() { return static_cast<char*>(malloc(terabyte)); }
inline wchar_t* HugeWide() { return reinterpret_cast<wchar_t*>(Huge()); }
inline void Use(const void* pointer) { asm volatile("" ::"r"(pointer) : "memory"); }

template <int kDepth>
[[gnu::noinline]] void NestOfCalls() {
  for (int i = 0; i < 50; ++i) {
    if constexpr (kDepth > 0) NestOfCalls<kDepth - 1>();
    sink = i;
  }
}

inline size_t Fibonacci(size_t n) { return n < 2 ? sink : Fibonacci(n - 1) ^ Fibonacci(n - 2) * 3; }

inline void Branch(int depth);
inline void (*volatile branch)(int) = Branch;
[[gnu::noinline]] inline void Descend(int depth) {
  branch(depth - 1);
  sink = 1;
}
inline void Branch(int depth) {
  if (depth == 0) return;
  Descend(depth);
  Descend(depth);
  sink = 2;
}

// Too few calls to pass the cap, unless each pays for its bytes.
template <class Char>
void Poll(Char fill, size_t (*look)(const Char* text, const Char* same)) {
  const std::basic_string<Char> text((1 << 20) / sizeof(Char), fill), same = text;
  for (int i = 0; i < 100; ++i) {
    Use(&text);
    sink = look(text.c_str(), same.c_str());
  }
}
#define POLLING_IN(fill, call) \
  {#call, [] { Poll<decltype(fill)>(fill, [](auto* a, [[maybe_unused]] auto* b) { return size_t(call); }); }}
#define POLLING(call) POLLING_IN('x', call)
#define POLLING_WIDE(call) POLLING_IN(L'x', call)

struct Bug {
  const char* name;
  void (*run)();
};

// clang-format off
inline const Bug kBugs[] = {
    {"until a time that is past", [] { for (size_t n = zero - seven; n > 0; --n) Edge(); }},
    {"pairs of an empty list", [] { for (size_t i = 0, n = zero; i < n - 1; ++i) sink = i; }},
    {"a wait with no limit", [] { for (size_t i = 0, n = zero - 1; i < n && !done; ++i) sink = i; }},
    {"up to the largest int", [] { for (int i = 0, n = INT_MAX - zero; i <= n; i += 2) sink = i; }},
    {"a step that jumps the end", [] { for (int i = 0, n = seven; i != n; i += 2) sink = i; }},
    {"a pointer that jumps the end", [] {
       char* bytes = Huge();
       for (auto *at = (volatile long*)bytes, *end = (volatile long*)(bytes + seven); at != end; ++at) sink = *at;
     }},
    {"a nest", [] {
       const int n = 100 * seven;
       for (int a = 0; a < n; ++a) for (int b = 0; b < n; ++b) for (int c = 0; c < n; ++c)
         for (int d = 0; d < n; ++d) for (int e = 0; e < n; ++e) sink = e;
     }},
    {"a nest of short loops in calls", NestOfCalls<9>},
    {"two ways into a loop", [] {
       size_t n = zero - 1;
       if (done) goto middle;
     top: sink = 1;
     middle: sink = 2;
       if (--n != 0) goto top;
     }},
    {"a vectorised sum", [] {
       const char* bytes = Huge();
       char sum = 0;
       for (size_t i = 0, n = terabyte; i < n; ++i) sum += bytes[i];
       sink = sum;
     }},
    {"a loop that becomes memset", [] {
       char* bytes = Huge();
       for (size_t i = 0, n = zero - 1; i < n; ++i) bytes[i] = 1;
       Use(bytes);
     }},
    {"exponential recursion", [] { sink = Fibonacci(100 + zero); }},
    {"the same through a pointer", [] { Branch(100); }},
    {"memset", [] { Use(memset(Huge(), 0, zero - 1)); }},
    {"memcpy", [] { Use(memcpy(Huge(), Huge(), terabyte)); }},
    {"memmove backwards", [] { char* bytes = Huge(); Use(memmove(bytes + 1, bytes, terabyte - 1)); }},
    {"memcmp", [] { sink = memcmp(Huge(), Huge(), terabyte); }},
    {"equal views", [] { sink = std::string_view(Huge(), terabyte) == std::string_view(Huge(), terabyte); }},
    {"hashing", [] { sink = std::hash<std::string_view>()({Huge(), terabyte}); }},
    {"memchr", [] { Use(memchr(Huge(), 1, zero - 1)); }},
    {"memrchr", [] { Use(memrchr(Huge(), 1, terabyte)); }},
    {"rawmemchr", [] { Use(rawmemchr(Huge(), 1)); }},
    {"memmem", [] { Use(memmem(Huge(), terabyte, "abc", 3)); }},
    {"memccpy", [] { Use(memccpy(Huge(), Huge(), 1, terabyte)); }},
    {"explicit_bzero", [] { explicit_bzero(Huge(), terabyte); }},
    {"strncpy", [] { Use(strncpy(Huge(), "abc", zero - 1)); }},
    {"wmemset", [] { Use(wmemset(HugeWide(), 1, zero - 1)); }},
    {"wmemcpy", [] { Use(wmemcpy(HugeWide(), HugeWide(), terabyte / 4)); }},
    {"wcsncpy", [] { Use(wcsncpy(HugeWide(), L"abc", terabyte / 4)); }},
    {"strlen of a long string", [] { for (const std::string text(16 << 20, 'x');; Use(&text)) sink = strlen(text.c_str()); }},
    POLLING(strstr(a, "done")), POLLING(strcasestr(a, "done")), POLLING(strchr(a, '!')), POLLING(strrchr(a, '!')),
    POLLING(strpbrk(a, "!?")), POLLING(strspn(a, "xy")), POLLING(strcspn(a, "!?")), POLLING(sscanf(a, "%*c")),
    POLLING(strcmp(a, b)), POLLING(strncmp(a, b, terabyte)), POLLING(strcasecmp(a, b)),
    POLLING(strnlen(a, terabyte)), POLLING(strchrnul(a, '!')), POLLING(strcoll(a, b)),
    POLLING_WIDE(wcslen(a)), POLLING_WIDE(wcsnlen(a, terabyte)), POLLING_WIDE(wcschr(a, '!')), POLLING_WIDE(wcsrchr(a, '!')),
    POLLING_WIDE(wcsstr(a, L"done")), POLLING_WIDE(wcspbrk(a, L"!?")), POLLING_WIDE(wcsspn(a, L"xy")), POLLING_WIDE(wcscspn(a, L"!?")),
    POLLING_WIDE(wcscmp(a, b)), POLLING_WIDE(wcsncmp(a, b, terabyte)), POLLING_WIDE(wcscasecmp(a, b)),
    POLLING_IN('0', strtol(a, nullptr, 10)), POLLING_IN(' ', strtoull(a, nullptr, 16)), POLLING_IN('0', atoi(a)),
    POLLING_IN('0', strtod(a, nullptr)), POLLING_IN(' ', strtold(a, nullptr)), POLLING_IN(L'0', wcstol(a, nullptr, 10)),
    {"jn", [] { sink = jn(seven << 20, 1e9) > 0; }},
    {"ynf", [] { sink = ynf(-int(seven << 20), 1e9) > 0; }},
    {"jnl", [] { sink = jnl(seven << 20, 1e9) > 0; }},
    {"a huge precision", [] { char text[9]; sink = snprintf(text, sizeof text, "%.*f", int(seven << 20), 1.0); }},
    {"a wide field", [] { for (char text[9];;) sink = snprintf(text, sizeof text, "%*d", int(INT_MAX - seven), 1); }},
    {"a wide field in a stream", [] { std::ofstream("/dev/null") << std::setw(INT_MAX) << std::string(); }},
    {"a string", [] { Use(std::string(terabyte, 'x').data()); }},
    {"a vector", [] { Use(std::vector<int>(terabyte, 1).data()); }},
    {"qsort", [] { qsort(Huge(), terabyte / 8, 8, [](const void*, const void*) { return 0; }); }},
    {"realloc", [] { char* first = Huge(); Use(Huge()); Use(realloc(first, 4 * terabyte)); }},
    {"read", [] { sink = read(open("/dev/zero", O_RDONLY), Huge(), terabyte); }},
    {"reading a sparse file", [] {
       const int file = fileno(tmpfile());
       sink = ftruncate(file, terabyte >> 8) + read(file, Huge(), terabyte);
     }},
    {"random bytes", [] { sink = read(open("/dev/urandom", O_RDONLY), Huge(), terabyte); }},
    {"write", [] { sink = write(1, Huge(), terabyte); }},
    {"output", [] { tine::output("huge", std::as_bytes(std::span(Huge(), terabyte))); }},
    {"skipping to a line's end", [] { std::ifstream("/dev/zero").ignore(std::numeric_limits<std::streamsize>::max(), '\n'); }},
    {"sleeping", [] { for (size_t n = zero - 1; n > 0; --n) sleep(1); }},
    {"a cycle in a tree", [] {
       std::set<int> numbers = {1, 2, 3};
       auto* last = const_cast<std::_Rb_tree_node_base*>(numbers.find(3)._M_node);
       last->_M_left = last;
       for (int number : numbers) sink = number;
     }},
};
// clang-format on

// Prints the names of those that did anything else.
inline void RunEveryBug() {
  auto group = tine::fork_each(std::size(kBugs), [](size_t i) { kBugs[i].run(); }, {.max_ticks = 10'000});
  for (const Bug& bug : kBugs) {
    try {
      group.join_next();
      printf("%s: ended\n", bug.name);
    } catch (const tine::TaskFailed& failed) {
      if (strstr(failed.what(), "max_ticks") == nullptr) printf("%s: %s\n", bug.name, failed.what());
    }
  }
}
