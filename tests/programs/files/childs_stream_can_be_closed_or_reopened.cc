// Closing a stream that a join brought succeeds, and so does opening it again. Its twin is not opened with it.
//
// failure: a file that a child opened
// input: word=abc
// stdout: reopened
// file: again=parent

#include <tine/tine.h>

#include <cassert>
#include <cstdio>
#include <fstream>

int main() {
  FILE* files[4];
  tine::parallel_for(4, [&](size_t i) {
    files[i] = i == 3 ? fopen("/in/word", "r") : fopen("/dev/null", "w");
    if (i == 3) fgetc(files[i]);
  });
  assert(fclose(files[0]) == 0 && fclose(files[3]) == 0);
  std::ofstream stream = tine::fork([] { return std::ofstream("/dev/null"); }).join();
  stream.close();
  assert(stream.good());
  assert(freopen("/out/again", "w", files[1]) == files[1] && fputs("parent", files[1]) >= 0);
  puts("reopened");
  fputs("twin", files[2]);
}
