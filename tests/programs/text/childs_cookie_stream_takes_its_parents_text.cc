// A stream from fopencookie needs no descriptor, so the parent can go on with one that a child made.
//
// stdout: last words

#include <tine/tine.h>
#include <unistd.h>

#include <cstdio>

int main() {
  const auto print = [](void*, const char* bytes, size_t size) { return write(STDOUT_FILENO, bytes, size); };
  fputs("last words\n", tine::fork([=] { return fopencookie(nullptr, "w", {.write = print}); }).join());
}
