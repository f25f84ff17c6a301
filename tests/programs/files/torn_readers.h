// A child uses an inherited reader, and its parent reads on.
#pragma once

#include <fcntl.h>
#include <tine/tine.h>
#include <unistd.h>

#include <string>

inline int file;
inline char buffer[1024];
inline long next, end;

inline int Get() {
  if (next == end) {
    long filled = 0;
    for (long count; (count = read(file, buffer + filled, sizeof buffer - filled)) > 0;) filled += count;
    next = 0, end = filled;
  }
  return next == end ? -1 : buffer[next++];
}

int main(int, char** argv) {
  const std::string how = argv[1];
  const std::string text(how == "short" ? 100 : 5000, 'x');
  file = open("/tmp/text", O_RDWR | O_CREAT, 0644);
  pwrite(file, text.data(), text.size(), 0);
  if (how == "same_place") Get();
  const size_t count = how == "same_place" ? sizeof buffer : how == "to_the_end" ? 6000 : 1;
  tine::fork([=] {
    for (size_t i = 0; i < count; ++i) Get();
  }).join();
  while (Get() >= 0) continue;
}
