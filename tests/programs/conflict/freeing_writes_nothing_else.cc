// Siblings free neighbouring blocks, while others store to those blocks' second bytes.

#include <tine/tine.h>

#include <cstdlib>

int main() {
  char* blocks[32];
  for (size_t i = 0; i < 32; ++i) blocks[i] = static_cast<char*>(calloc(i < 28 ? 16 : 200000, 1));
  tine::parallel_for(64, [&](size_t i) {
    if (i % 4 == 0 || i % 4 == 3)
      free(blocks[i / 2]);
    else
      blocks[i / 2][1] = 1;
  });
}
