// Forks its own tests. Each fills one element of a table, and one in a hundred fails.
// What the last one writes depends on the input "last".
//   forks CHILDREN
#include <tine/tine.h>

#include <cstdio>
#include <cstdlib>
#include <string>

long table[1 << 20];

int main(int /*argc*/, char** argv) {
  const std::size_t count = std::atol(argv[1]);
  const auto test = [&](std::size_t i) {
    table[i] = static_cast<long>(i + 1 == count ? tine::input("last").size() : i);
    std::printf("test %zu\n", i);
    if (i % 100 == 0) std::exit(1);
  };
  tine::parallel_for(count, test, {.name = [](std::size_t i) { return "t" + std::to_string(i); }});
}
