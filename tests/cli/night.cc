// Eight tests that each write a log, of which 0.6 fails. Those that the second argument lists, as digits, never end.
// Each of the others says so on the standard error, and the first argument says what else happens.
#include <tine/tine.h>

#include <cstdio>
#include <cstdlib>
#include <fstream>
#include <iostream>
#include <string>

namespace {

volatile bool is_stuck = true;

void RunTest(std::size_t test, const std::string& stuck) {
  std::printf("test %zu at %lld\n%s\n", test, static_cast<long long>(tine::io::now().time_since_epoch().count()),
              std::string(test * 1000, '.').c_str());
  std::ofstream("logs/" + std::to_string(test)) << std::string(test * 50'000, static_cast<char>('a' + test));
  if (test == 3) tine::fork([] { std::ofstream("nested") << std::puts("from 0.3.0"); }).join();
  while (stuck.find(static_cast<char>('0' + test)) != std::string::npos && is_stuck) continue;
  std::fprintf(stderr, "test %zu ends\n", test);
  if (test == 6) {
    std::puts("[40] %Error: fifo.sv:9: overflow");
    std::exit(1);
  }
}

}  // namespace

int main(int /*argc*/, char** argv) {
  const std::string mode = argv[1];
  const std::string stuck = argv[2];
  if (mode == "redirect" && std::freopen("all.log", "w", stdout) == nullptr) return 2;
  tine::Group tests = tine::fork_each(8,
                                      [&](std::size_t test) {
                                        if (mode == "clash" && (test == 2 || test == 4)) std::ofstream("same") << test;
                                        RunTest(test, stuck);
                                      },
                                      {.keep = tine::only()});
  if (mode == "abandon") {
    tests.join_next();
    tests = {};
    std::cout << "given up" << std::endl;
    while (is_stuck) continue;
  }
  if (mode == "hog") {
    while (tine::io::read("gate", 0, 1).empty()) continue;
    tine::io::read("endless", 0, SIZE_MAX);
  }
  return tests.join_all().empty() ? 0 : 1;
}
