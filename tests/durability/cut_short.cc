// Jobs whose last child never ends, for test_aborts_after_faults.py. The argument says what the others do.
#include <tine/tine.h>

#include <cstdio>
#include <fstream>
#include <string>

namespace {

void Spin(long turns) {
  for (volatile long i = 0; i != turns; i = i + 1) continue;
}

void Report(const char* words) {
  std::puts(words);
  std::ofstream("verdict") << words;
}

}  // namespace

int main(int /*argc*/, char** argv) {
  const std::string mode = argv[1];
  if (mode == "drop") {
    {
      const auto dropped = tine::fork([] { Report("PASS"); });
      tine::fork([] { Spin(2'000'000'000), std::ofstream("slow") << "slow"; }).join();
    }
    tine::fork([] { Report("FAIL"); }).join();
  } else {
    FILE* log = mode == "append" ? std::fopen("log", "w") : std::freopen("log", "w", stdout);
    tine::parallel_for(12, [=](std::size_t i) {
      std::fprintf(log, "line %zu of the log\n", i);
      std::fflush(log);
      std::fprintf(stderr, "end %zu\n", i);
    });
  }
  tine::fork([] { Spin(-1); }).join();
}
