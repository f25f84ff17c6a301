// errno, rand(), stdio, the time functions, strtok, the environment and atexit are used by parent and children alike.
//
// input: word=abc

#include <tine/tine.h>

#include <cassert>
#include <cerrno>
#include <cmath>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <ctime>

void UseTheLibrary(size_t i) {
  char text[64] = "a b";
  const time_t when = i * 100000;
  assert(strtok(text, " ") && rand() >= 0 && drand48() < 1 && gmtime(&when) && localtime(&when) && strerror(1000 + i));
  assert(!fopen("/in/missing", "r") && errno == ENOENT);
  errno = i;
  assert(snprintf(text, sizeof text, "%f", i / 3.0) > 0 && strtod(text, nullptr) >= 0 && std::lgamma(i - 2.5) < 100);
  FILE* file = fopen("/in/word", "r");
  assert(fgetc(file) == 'a');
  if (i % 2) fclose(file);
  assert(setenv("NAME", text, 1) == 0 && atexit([] {}) == 0);
}

int main() {
  FILE* open_across_the_fork = fopen("/in/word", "r");
  auto group = tine::fork_each(6, UseTheLibrary);
  UseTheLibrary(6);
  assert(group.join_all().empty());
  UseTheLibrary(7);
  assert(fgetc(open_across_the_fork) == 'a' && fflush(nullptr) == 0);
}
