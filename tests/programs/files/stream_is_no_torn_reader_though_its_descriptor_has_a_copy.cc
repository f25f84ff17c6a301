// A large fread goes straight into the program's array, and each task has its own position.
//
// stdout: 131072 131072

#include <tine/tine.h>
#include <unistd.h>

#include <cstdio>

char block[1 << 17];

int main() {
  FILE* file = tmpfile();
  fwrite(block, 1, sizeof block, file);
  rewind(file);
  dup(fileno(file));
  const auto read = [=] { return fread(block, 1, sizeof block, file); };
  const size_t childs = tine::fork(read).join();
  printf("%zu %zu\n", childs, read());
}
