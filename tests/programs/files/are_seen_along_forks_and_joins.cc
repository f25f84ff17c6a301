// A task can read the files that it inherited or joined, and no others. Unflushed bytes at a fork are written once.
//
// file: parent=before after
// file: child=made

#include <tine/tine.h>
#include <unistd.h>

#include <cassert>
#include <cstdio>

char First(const char* path) {
  FILE* file = fopen(path, "r");
  return file ? fgetc(file) : '-';
}

int main() {
  FILE* own = fopen("/out/parent", "w");
  fputs("be", own);
  fflush(own);
  fputs("fore", own);
  auto maker = tine::fork([] {
    assert(First("/out/parent") == 'b');
    fputs("made", fopen("/out/child", "w"));
  });
  auto sibling = tine::fork([] { assert(First("/out/child") == '-'); });
  assert(First("/out/child") == '-');
  maker.join();
  sibling.join();
  assert(First("/out/child") == 'm' && tine::fork([] { return First("/out/child"); }).join() == 'm');
  fputs(" after", own);
}
