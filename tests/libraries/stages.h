// For a program that is also built plainly, where its children are turns of a loop.
#pragma once

#ifdef __TINE__
#include <tine/tine.h>
#endif

#include <cstdio>
#include <string>
#include <vector>

void ForEach(size_t count, auto body) {
#ifdef __TINE__
  tine::parallel_for(count, body);
#else
  for (size_t i = 0; i < count; ++i) body(i);
#endif
}

// Prints `use(n)` for each n: before any fork, in children, in their children, and after the join. Between those, one
// child calls `advance`, which changes a long-lived object of the library's.
void UseAtEachStage(auto use, auto advance) {
  std::vector<std::string> lines(12);
  lines[0] = use(0);
  ForEach(4, [&](size_t i) { lines[1 + i] = use(1 + i); });
  ForEach(1, [&](size_t) { advance(); });
  ForEach(2, [&](size_t i) { ForEach(3, [&](size_t j) { lines[5 + 3 * i + j] = use(5 + 3 * i + j); }); });
  advance();
  lines[11] = use(11);
  for (const std::string& line : lines) std::puts(line.c_str());
}

inline std::string Hex(const unsigned char* bytes, size_t size) {
  std::string text;
  for (size_t i = 0; i < size; ++i) text += {"0123456789abcdef"[bytes[i] >> 4], "0123456789abcdef"[bytes[i] & 15]};
  return text;
}

inline std::string Message(size_t n) {
  std::string text;
  for (size_t i = 0; i < 700 * n; ++i) text += std::to_string(i * i % (n + 90));
  return text;
}
