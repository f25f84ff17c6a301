// As a FILE has, although zlib reads ahead into buffers on the heap.
//
// flags: -lz
// each: compressed plain unread

#include <tine/tine.h>
#include <zlib.h>

#include <cassert>
#include <cstdlib>
#include <string>

int main(int, char** argv) {
  const std::string kind = argv[1];
  gzFile file = gzopen("/tmp/lines", kind == "plain" ? "wT" : "w");
  tine::fork([=] { gzputs(file, "0\n"); }).join();  // What is being written is merged.
  for (int i = 1; i < 50000; ++i) gzprintf(file, "%d\n", i);
  gzclose(file);

  file = gzopen("/tmp/lines", "r");
  const auto expect = [=](int first, int end) {
    char line[32];
    for (int i = first; i < end; ++i) assert(gzgets(file, line, sizeof line) != nullptr && atoi(line) == i);
  };
  const int first = kind == "unread" ? 0 : 10;
  expect(0, first);
  tine::fork([=] { expect(first, 20000); }).join();
  tine::parallel_for(3, [=](size_t i) {
    expect(first, 30000);
    if (i == 1) gzclose(file);
  });
  expect(first, 50000);
  assert(gzgetc(file) == -1 && gzclose(file) == Z_OK);
}
