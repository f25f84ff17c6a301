// A child that moves a named vector's elements elsewhere would have its results dropped. It fails instead.
//
// each: grow assign
// failure: place at 0x\w+ was freed

#include <tine/tine.h>

#include <string>
#include <vector>

int main(int, char** argv) {
  std::vector<int> results(4);
  const auto fill = [&] {
    if (argv[1] == std::string("grow")) return results.resize(100, 7);
    results = std::vector<int>(4, 7);
  };
  tine::fork(fill, {.keep = tine::only(results)}).join();
}
