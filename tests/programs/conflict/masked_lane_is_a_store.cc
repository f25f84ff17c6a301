// The one lane that two masked stores share conflicts, though it keeps its value.
//
// flags: -march=x86-64-v3
// conflict: task=0.1 other=0.0 symbol=lanes+20

#include <immintrin.h>
#include <tine/tine.h>

int lanes[8];
int masks[2][8] = {{-1, 0, -1, 0, 0, -1, 0, 0}, {0, -1, 0, 0, -1, -1, 0, -1}};

int main() {
  tine::parallel_for(2, [](size_t i) {
    _mm256_maskstore_epi32(lanes, _mm256_loadu_si256(reinterpret_cast<__m256i*>(masks[i])), _mm256_setzero_si256());
  });
}
