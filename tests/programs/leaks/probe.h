// How the leak hunt looks at a channel: whatever comes of it, bytes or a failure, goes into the job's text.
#pragma once

#include <tine/tine.h>

#include <cstdint>
#include <cstdio>
#include <string>

// Prints a hash of the bytes.
inline void Show(const void* bytes, size_t size) {
  uint64_t hash = size;
  for (size_t i = 0; i < size; ++i) hash = (hash ^ static_cast<const volatile uint8_t*>(bytes)[i]) * 0x100000001b3;
  printf("%lx ", hash);
}

template <class T>
void Show(const T& value) {
  Show(&value, sizeof value);
}

// Runs `body` in a child and prints one line. Returns the reason if it failed, or else nothing.
inline std::string Probe(const char* name, auto body) {
  printf("%s: ", name);
  const auto failures = tine::fork_each(1, [&](size_t) { body(); }).join_all();
  const std::string reason = failures.empty() ? "" : failures[0].what();
  puts(reason.c_str());
  return reason;
}
