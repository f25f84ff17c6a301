// A store may lie beside a copy and a free: in another part of the block, in a block that is only copied, or in one that
// has taken the place of a block that was copied.

#include <tine/tine.h>

#include <cassert>
#include <cstdlib>
#include <cstring>

volatile size_t half = 512;
char* copies[4];

char* NewBlock() { return static_cast<char*>(calloc(2, half)); }
char* CopyHalf(const char* from) { return static_cast<char*>(memcpy(NewBlock(), from, half)); }

int main() {
  char *freed = NewBlock(), *kept = NewBlock();
  tine::parallel_for(2, [=](size_t i) {
    if (i == 1) return void(freed[half] = kept[1] = 7);
    copies[0] = CopyHalf(freed), copies[1] = CopyHalf(kept);
    free(freed);
  });
  assert(kept[1] == 7);

  for (const bool by_child : {false, true}) {
    auto open = tine::fork([] {});
    copies[2] = CopyHalf(kept);
    by_child ? tine::fork([=] { free(kept); }).join() : (open.join(), free(kept));
    char* again = NewBlock();
    auto writer = tine::fork([=] { again[1] = 7; });
    free(again);
    writer.join();
    kept = NewBlock();
  }
}
