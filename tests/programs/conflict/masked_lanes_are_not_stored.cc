// Vectorised conditional stores write only their own lanes.
//
// flags: -O3 -march=x86-64-v3

#include <immintrin.h>
#include <tine/tine.h>

#include <cassert>

int cells[1024], owner[1024], lanes[8];

int main() {
  for (int i = 0; i < 1024; ++i) owner[i] = i * 7 % 3;
  tine::parallel_for(3, [](size_t me) {
    for (int i = 0; i < 1024; ++i)
      if (owner[i] == int(me)) cells[i] = i;
    const __m256i mine =
        _mm256_cmpeq_epi32(_mm256_loadu_si256(reinterpret_cast<__m256i*>(owner)), _mm256_set1_epi32(me));
    _mm256_maskstore_epi32(lanes, mine, _mm256_set1_epi32(me + 1));
  });
  for (int i = 0; i < 1024; ++i) assert(cells[i] == i && lanes[i % 8] == owner[i % 8] + 1);
}
