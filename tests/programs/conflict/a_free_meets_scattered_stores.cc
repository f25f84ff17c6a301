// Stores that are spread thinly over a large block reach the parent in bulk, unread. A sibling's free still meets them.
//
// each: 0 4 8
// conflict: address=stdout
// stdout_like: 0x[0-9a-f]+\n

#include <tine/tine.h>

#include <cstdio>
#include <cstdlib>
#include <random>

int main(int, char** argv) {
  constexpr size_t kWords = 4 << 20;
  const size_t freer = atoi(argv[1]);
  long* const words = static_cast<long*>(calloc(kWords, sizeof(long)));
  printf("%p\n", words + (freer == 0));
  tine::parallel_for(9, [=](size_t i) {
    if (i == freer) return free(words);
    std::minstd_rand random(i + 1);
    words[i] = 1;
    for (int k = 0; k < 40'000; ++k) words[random() % (kWords / 16) * 16 + i] = k;
  });
}
