// Reads see them at once, a child's come with its join, and none is lost if the mapping is never unmapped.
//
// file: unmapped=Xbc
// file: protected=Xbc
// file: grown=Xbc
// file: joined=XYc
// file: renamed=Xbc
// file: left=Xbc
// file: childs=Xbc

#include <fcntl.h>
#include <sys/mman.h>
#include <tine/tine.h>
#include <unistd.h>

#include <cassert>
#include <cstdio>

int file;

char* Map(const char* name, int protection = PROT_READ | PROT_WRITE) {
  file = open(name, O_RDWR | O_CREAT, 0644);
  write(file, "abc", 3);
  return static_cast<char*>(mmap(nullptr, 3, protection, MAP_SHARED, file, 0));
}

int main() {
  char* bytes = Map("/out/protected", PROT_READ);
  assert(mprotect(bytes, 3, PROT_READ | PROT_WRITE) == 0);
  bytes[0] = 'X';

  bytes = Map("/out/unmapped");
  bytes[0] = 'X';
  char first = 0;
  assert(pread(file, &first, 1, 0) == 1 && first == 'X' && munmap(bytes, 3) == 0);

  bytes = Map("/out/grown");
  bytes[0] = 'X';
  assert(ftruncate(file, 9000) == 0);
  bytes = static_cast<char*>(mremap(bytes, 3, 9000, MREMAP_MAYMOVE));
  bytes[8999] = 'Z';
  assert(munmap(bytes, 9000) == 0 && pread(file, &first, 1, 8999) == 1 && first == 'Z' && ftruncate(file, 3) == 0);

  bytes = Map("/out/joined");
  tine::parallel_for(2, [=](size_t i) { bytes[i] = "XY"[i]; });

  bytes = Map("/tmp/draft");
  assert(close(file) == 0 && rename("/tmp/draft", "/out/renamed") == 0);
  bytes[0] = 'X';

  munmap(Map("/tmp/own"), 3);
  // That file is never merged. After a fork that keeps everything the read fails: see test_stale_scratch_files.py.
  tine::fork([] { Map("/tmp/own")[0] = 'X'; }, {.keep = tine::only()}).join();
  assert(pread(open("/tmp/own", O_RDONLY), &first, 1, 0) == 1 && first == 'a');

  tine::fork([] { Map("/out/childs")[0] = 'X'; }).join();
  Map("/out/left")[0] = 'X';
}
