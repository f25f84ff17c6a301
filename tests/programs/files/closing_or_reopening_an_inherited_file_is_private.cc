// A child's fclose or freopen of an inherited FILE is its own, as after fork(2): siblings and the parent go on as before.
//
// file: shared=before after
// file: child0=0
// file: child1=1
// stdout: parent

#include <tine/tine.h>

#include <cassert>
#include <cstdio>
#include <string>

int main() {
  FILE* file = fopen("/out/shared", "w");
  fputs("before", file);
  tine::parallel_for(4, [&](size_t i) {
    FILE* stream = i % 2 == 0 ? file : stdout;
    if (i >= 2) return assert(fclose(stream) == 0);
    assert(freopen(("/out/child" + std::to_string(i)).c_str(), "w", stream) == stream);
    fprintf(stream, "%zu", i);
  });
  assert(fputs(" after", file) >= 0 && fclose(file) == 0);
  puts("parent");
}
