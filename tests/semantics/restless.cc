// Tasks that compute for long enough to be stopped between any two instructions, with every register in use. Meanwhile
// they change memory that had long been idle, write a log, and read the clock.
#include <fenv.h>
#include <immintrin.h>
#include <tine/tine.h>

#include <cmath>
#include <cstdint>
#include <cstdio>
#include <ctime>
#include <string>
#include <vector>

namespace {

constexpr std::size_t kWords = 1 << 20;
std::uint64_t tables[3][kWords];

std::uint64_t Churn(std::uint64_t state) {
  __m256i lanes = _mm256_set_epi64x(1, 2, 3, static_cast<long long>(state));
  long double wide = 1;
  double narrow = 1;
  for (int i = 0; i < 2'000'000; ++i) {
    state = state * 6364136223846793005 + 1442695040888963407;
    lanes = _mm256_add_epi64(_mm256_permute4x64_epi64(lanes, 0x39), _mm256_set1_epi64x(static_cast<long long>(state)));
    wide += static_cast<long double>(state >> 40) / 3;
    narrow += static_cast<double>(state >> 40) / 3;
  }
  return state ^ static_cast<std::uint64_t>(lanes[0] ^ lanes[1] >> 1 ^ lanes[2] >> 2 ^ lanes[3] >> 3) ^
         static_cast<std::uint64_t>(std::fmod(wide, 7) * 1e15L) ^ static_cast<std::uint64_t>(narrow * 1024);
}

void Work(std::size_t which) {
  fesetround(FE_UPWARD);
  FILE* log = std::fopen(("/out/log" + std::to_string(which)).c_str(), "w");
  std::uint64_t state = which;
  for (int round = 0; round < 60; ++round) {
    state = Churn(state) + static_cast<std::uint64_t>(std::time(nullptr));
    const std::vector<std::uint64_t> scratch(round % 8 == 0 ? kWords : 1, state);
    for (int i = 0; i < (round == 0 ? 1000 : 10); ++i) {
      state = state * 6364136223846793005 + scratch[state % scratch.size()];
      state ^= tables[which][(state >> 32) % kWords] += state >> 7;
    }
    for (int line = 0; line < 500; ++line) std::fprintf(log, "%d %d %lx\n", round, line, state);
    std::printf("%zu %lx\n", which, state);
  }
  std::fclose(log);
}

}  // namespace

int main() {
  Work(2);
  tine::parallel_for(2, [](std::size_t which) { Work(which); });
}
