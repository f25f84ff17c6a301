// An input is the same through tine::input, stdio, streams, descriptors and mmap, in any task.
//
// input: words=alpha beta
// input: empty=

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <tine/tine.h>
#include <unistd.h>

#include <cassert>
#include <cstdio>
#include <cstring>
#include <fstream>
#include <string>

void Check(size_t) {
  const auto bytes = tine::input("words");
  assert(bytes.size() == 10 && !memcmp(bytes.data(), "alpha beta", 10) && tine::input("empty").empty());
  std::string first, second;
  std::ifstream("/in/words") >> first >> second;
  assert(first == "alpha" && second == "beta" && fgetc(fopen("/in/empty", "r")) == EOF);
  const int fd = open("/in/words", O_RDONLY);
  struct stat status;
  char text[8] = {};
  assert(fstat(fd, &status) == 0 && status.st_size == 10 && S_ISREG(status.st_mode) && lseek(fd, 0, SEEK_END) == 10);
  assert(pread(fd, text, 7, 6) == 4 && !strcmp(text, "beta"));
  assert(!memcmp(mmap(nullptr, 10, PROT_READ, MAP_PRIVATE, fd, 0), "alpha beta", 10));
}

int main() {
  tine::parallel_for(2, Check);
  Check(0);
}
