// A buffer comes with the join and the position does not, so reading on would repeat what the child read.
// After a seek, or into other memory, there is no doubt about what is meant.
//
// failure: a child read on in /tmp/pages through a buffer
// stdout: sound so far

#include <fcntl.h>
#include <tine/tine.h>
#include <unistd.h>

#include <cassert>
#include <cstdio>
#include <string>

char buffer[4096];
long filled;

int main() {
  const int file = open("/tmp/pages", O_RDWR | O_CREAT, 0644);
  for (const char c : {'a', 'b', 'c'}) write(file, std::string(sizeof buffer, c).data(), sizeof buffer);
  const auto refill = [=] { return filled = read(file, buffer, sizeof buffer), buffer[0]; };
  lseek(file, 0, SEEK_SET);
  assert(tine::fork(refill, {.keep = tine::only()}).join() == 'a' && refill() == 'a');
  char next = 0;
  assert(tine::fork(refill).join() == 'b' && read(file, &next, 1) == 1 && next == 'b');
  assert(lseek(file, 0, SEEK_SET) == 0 && refill() == 'a');
  puts("sound so far");
  tine::fork([=] { tine::fork(refill).join(); }).join();
  refill();
}
