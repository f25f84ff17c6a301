// A free writes no byte of another block, nor of a block that later takes its place. Reading or copying a block that another
// task frees, or stores to, is only a read of the snapshot. Under only(...), a free is dropped like any write.

#include <tine/tine.h>

#include <cassert>
#include <cstdlib>
#include <cstring>

char copy[16];

size_t SizeOf(size_t i) { return i < 28 ? 16 : 200000; }
char* NewBlock(size_t size) { return static_cast<char*>(calloc(size, 1)); }

int main() {
  char* blocks[32];
  for (size_t i = 0; i < 32; ++i) blocks[i] = NewBlock(SizeOf(i));
  tine::parallel_for(32, [&](size_t i) { i % 2 == 0 ? free(blocks[i]) : void(memset(blocks[i], 1, SizeOf(i))); });

  tine::parallel_for(3, [&](size_t i) {
    if (i == 0) free(blocks[1]);
    if (i == 1) blocks[3][5] = 7;
    if (i == 2) memcpy(copy, blocks[1], 8), memcpy(copy + 8, blocks[3], 8);
  });
  assert(copy[5] == 1 && copy[13] == 1 && blocks[3][5] == 7);

  auto dropped = tine::fork([&] { free(blocks[5]); }, {.keep = tine::only()});
  blocks[5][1] = 2;
  dropped.join();
  assert(blocks[5][1] == 2);

  auto open = tine::fork([] {});
  for (const bool by_child : {false, true}) {
    char* const first = NewBlock(1024);
    by_child ? tine::fork([=] { free(first); }).join() : free(first);
    char* const again = NewBlock(1024);
    tine::fork([=] { again[1] = 7; }).join();
    assert(again == first && again[1] == 7);
  }
  open.join();
}
