// A race. With threads it would lose a count now and then. Tine reports it, the same way on every run.
// `tine run race -- fixed` shows the remedy.

#include <tine/tine.h>

#include <cstdio>

long hits[10];

int main(int argc, char**) {
  tine::ForkOptions options;
  if (argc > 1) options.reduce = {tine::sum(hits)};

  tine::parallel_for(20, [](std::size_t i) { ++hits[i * i % 10]; }, options);

  for (int digit = 0; digit < 10; ++digit) std::printf("%ld squares end in %d\n", hits[digit], digit);
}
