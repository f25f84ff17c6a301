// Memory that held a stream or a facet is the program's once it stores there, even if no destructor was run.
//
// each: closed open written plain input facet string deep only reduced one_by_one
// input: word=abc

#include <tine/tine.h>

#include <cassert>
#include <fstream>
#include <iostream>
#include <locale>
#include <span>
#include <sstream>
#include <string>

constexpr int kCount = 160;
alignas(64) int arena[kCount];

struct Commas : std::numpunct<char> {
  Commas() : numpunct(1) {}
};

void Abandon(const std::string& kind) {
  if (kind == "written") {
    *new (arena) std::ofstream("/dev/null") << "unflushed";
  } else if (kind == "plain") {
    new (arena) std::ostream(std::cout.rdbuf());
  } else if (kind == "input") {
    new (arena) std::istream(std::cin.rdbuf());
  } else if (kind == "facet") {
    std::locale(std::locale(), new (arena) Commas), tine::fork([] {}).join();
  } else if (kind == "string") {
    auto* text = new (arena) std::ostringstream;
    tine::fork([&] { std::destroy_at(text); }).join();
  } else {
    auto* file = new (arena) std::ifstream("/in/word");
    file->get();
    if (kind == "closed") file->close();
  }
}

int main(int, char** argv) {
  const std::string kind = argv[1];
  if (kind == "one_by_one") {  // The parent stores, and its fork and join leave that alone.
    for (int i = 0; i < 2 * kCount; ++i) {
      Abandon(i % 2 == 0 ? "closed" : "written");
      volatile int& place = arena[i / 2];
      place = 0x01010101;
      tine::fork([] {}).join();
      assert(place == 0x01010101);
    }
    return 0;
  }
  Abandon(kind == "reduced" ? "plain" : kind);
  int* const results = new (arena) int[kCount];
  tine::ForkOptions options;
  const std::span all(results, kCount);
  if (kind == "only") options.keep = tine::only(all);
  if (kind == "reduced") {
    std::fill(results + 4, results + 12, 0);
    options.reduce = {tine::bit_or(all.subspan(4, 8))};
  }
  const auto store = [&](size_t i) { results[i] = 1000 + i; };
  tine::parallel_for(
      kCount, [&](size_t i) { kind == "deep" ? tine::fork([&] { store(i); }).join() : store(i); }, options);
  for (int i = 0; i < kCount; ++i) assert(results[i] == 1000 + i);
}
