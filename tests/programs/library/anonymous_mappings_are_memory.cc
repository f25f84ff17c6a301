// Memory from mmap starts as zeros, and is inherited and merged like any other.

#include <sys/mman.h>
#include <tine/tine.h>
#include <unistd.h>

#include <cassert>

char* Map() {
  return static_cast<char*>(mmap(nullptr, 1 << 20, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0));
}

int main() {
  char* inherited = Map();
  char* made = tine::fork([=] {
                 char* own = Map();
                 inherited[5000] = own[6000] = 1;
                 return own;
               }).join();
  assert(inherited[5000] == 1 && made[6000] == 1 && made[5000] == 0 && munmap(made, 1 << 20) == 0);
  assert(Map()[6000] == 0);
}
