// The first and the last byte of a copy are written by the free, whatever its length.
//
// each: +1 +64 -64 +3071 -3071 +3072 -9001
// conflict: task=0.1 other=0.0

#include <tine/tine.h>

#include <cstdlib>
#include <cstring>

char copy[10'000];

int main(int, char** argv) {
  const size_t size = std::abs(std::atoi(argv[1]));
  char* const block = static_cast<char*>(calloc(1, size + 6));
  tine::parallel_for(2, [&](size_t i) {
    if (i == 0) return void(block[argv[1][0] == '+' ? 5 : 4 + size] = 1);
    std::memcpy(copy, block + 5, size);
    free(block);
  });
}
