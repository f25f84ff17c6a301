// A mapping is a copy, so a write that a shared one would have to show fails the task.
//
// failure: data was changed while it was mapped
// stdout: one two
// file: data=two

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <cstdio>

int main() {
  const int file = open("/out/data", O_RDWR | O_CREAT, 0644);
  const auto map = [&] { return static_cast<char*>(mmap(nullptr, 3, PROT_READ, MAP_SHARED, file, 0)); };
  pwrite(file, "one", 3, 0);
  char* first = map();
  std::printf("%.3s ", first);
  munmap(first, 3);
  pwrite(file, "two", 3, 0);
  const char* second = map();
  std::printf("%.3s\n", second);
  pwrite(file, "six", 3, 0);
  std::printf("%.3s\n", second);
}
