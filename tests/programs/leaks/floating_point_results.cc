// libm picks its code by cpuid, and -ffast-math reaches for approximate instructions. Neither may show.
//
// flags: -ffast-math -march=x86-64-v3
// stdout_like: ([0-9a-f]+ ){6}

#include <cmath>

#include "probe.h"

float roots[1000];
double results[4][1000];
long double wide[1000];
volatile float step = 0.37f;

int main() {
  const float scale = step;
  for (int i = 0; i < 1000; ++i) roots[i] = 1 / std::sqrt(scale * (i + 1)) + scale / (i + 1);
  for (int i = 0; i < 1000; ++i) {
    const double x = scale * (i + 1);
    results[0][i] = std::sin(x), results[1][i] = std::exp(x), results[2][i] = std::pow(x, 1.7),
    results[3][i] = std::log(x);
    wide[i] = expl(x) * logl(x) + atanl(x) + sinl(x) + powl(x, 0.3L);
  }
  Show(roots);
  for (auto& row : results) Show(row);
  Show(wide);
}
