// Programs that are slow for one plain reason each.   slow KIND
#include <tine/tine.h>

#include <cstdint>
#include <cstdio>
#include <string_view>
#include <vector>

// About a millisecond for each unit.
static std::uint64_t Work(std::uint64_t units) {
  std::uint64_t x = units;
  for (std::uint64_t i = 0; i < units * 500'000; ++i) x = (x ^ (x >> 29)) * 0xbf58476d1ce4e5b9 + 1;
  return x;
}

int main(int, char** argv) {
  const std::string_view kind = argv[1];
  std::vector<std::uint64_t> results(16);
  if (kind == "serial") results[0] = Work(1000);
  if (kind == "chain") results[0] = tine::fork([] { return tine::fork([] { return Work(200); }).join(); }).join();
  if (kind == "nested") {
    tine::parallel_for(results.size(), [&](std::size_t i) {
      results[i] = i == 5 ? tine::fork([] { return Work(1000); }).join() : Work(1);
    });
  }
  if (kind == "writes") {
    results.resize(16 << 20);
    tine::parallel_for(64, [&](std::size_t column) {
      for (std::size_t i = column; i < results.size(); i += 64) results[i] = i;
    });
  }
  while (kind == "endless") results[0] += Work(results[0] % 2 + 1);
  std::printf("%lu\n", results[0] + results[5]);
}
