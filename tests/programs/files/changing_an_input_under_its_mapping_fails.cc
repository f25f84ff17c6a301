// A shared mapping of an input in the working folder would not show what is written to the copy.
//
// input: rom=abc
// failure: rom was changed while it was mapped with MAP_SHARED
// stdout: abc
// file: rom=abc

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <cstdio>

int main() {
  printf("%.3s\n", static_cast<char*>(mmap(nullptr, 3, PROT_READ, MAP_SHARED, open("rom", O_RDONLY), 0)));
  write(open("rom", O_WRONLY), "x", 1);
}
