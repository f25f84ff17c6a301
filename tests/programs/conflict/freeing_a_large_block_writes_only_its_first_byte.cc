// Freed memory is not shipped, but dropping it is no write: not by the parent, nor by a sibling joined earlier.

#include <tine/tine.h>
#include <unistd.h>

#include <cassert>
#include <cstdlib>
#include <cstring>

int main() {
  char* blocks[2];
  for (char*& block : blocks) block = static_cast<char*>(memset(malloc(1 << 20), 1, 1 << 20));
  auto writer = tine::fork([&] {
    for (char* block : blocks) block[1] = block[500000] = 2;
  });
  free(blocks[0]);
  tine::fork([&] { free(blocks[1]); }).join();
  writer.join();
  for (int i = 0; i < 2; ++i) {
    char* volatile reused = static_cast<char*>(calloc(1 << 20, 1));
    assert(reused[1] == 0 && reused[500000] == 0);
  }
}
