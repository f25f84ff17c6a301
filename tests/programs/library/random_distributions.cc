// <random> works, although its distributions call logl.
//
// stdout_like: (0x\S+ ){4}\n

#include <tine/tine.h>

#include <cassert>
#include <cstdio>
#include <random>

int main() {
  double means[4] = {};
  tine::parallel_for(4, [&](size_t i) {
    std::mt19937_64 engine(i);
    for (int draw = 0; draw < 2000; ++draw) {
      if (i == 0) means[i] += std::uniform_real_distribution<>(0, 2)(engine) / 2000;
      if (i == 1) means[i] += std::normal_distribution<>(1, 1)(engine) / 2000;
      if (i == 2) means[i] += std::exponential_distribution<long double>(1)(engine) / 2000;
      if (i == 3) means[i] += std::poisson_distribution<>(50)(engine) / 100000.0;
    }
  });
  for (double mean : means) {
    assert(0.9 < mean && mean < 1.1);
    printf("%a ", mean);
  }
  puts("");
}
