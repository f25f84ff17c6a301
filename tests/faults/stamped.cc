// Takes the given number of seconds, and then prints the time. So computing one run of it twice gives two answers.
#include <tine/tine.h>

#include <cstdio>
#include <cstdlib>

int main(int, char** argv) {
  const auto end = tine::io::now() + std::chrono::seconds(std::atoi(argv[1]));
  while (tine::io::now() < end) {
    for (volatile int spin = 0; spin < 20'000'000; spin = spin + 1) continue;
  }
  tine::parallel_for(2, [](std::size_t) { std::printf("%ld\n", tine::io::now().time_since_epoch().count()); });
}
