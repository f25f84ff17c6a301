// A little of everything that a saved run can hold. Its first argument says how it ends.
#include <tine/tine.h>

#include <array>
#include <cstdio>
#include <cstdlib>
#include <fstream>
#include <iostream>
#include <string>
#include <vector>

namespace {

constexpr std::size_t kTests = 12;

std::array<std::array<int, kTests>, 4096> columns;
std::array<std::array<char, 70'000>, kTests> rows;
std::array<std::string, kTests> names;
std::array<std::uint64_t, 64> coverage;
long total = 0;
double mean = 0;
int hits = 0;

void RunTest(std::size_t test, int round) {
  for (std::size_t i = 0; i < columns.size(); ++i) columns[i][test] += static_cast<int>(i * test) + round;
  rows[test].fill(static_cast<char>(round * test));
  names[test] = std::string(100 + test, 'n');
  coverage[test * 5] |= 1ULL << (tine::io::random() % 64);
  total += static_cast<long>(test);
  mean += 1.0 / static_cast<double>(test + 3);
  std::printf("round %d, test %zu at %lld\n", round, test,
              static_cast<long long>(tine::io::now().time_since_epoch().count()));
  std::fprintf(stderr, "%s\n", std::string(test * 300, 'e').c_str());
  std::ofstream("logs/" + tine::task_id() + ".log") << std::string(test * test * 1000, static_cast<char>('a' + round));
  if (test == 5) tine::parallel_for(3, [](std::size_t i) { names[5][i] = 'g'; });
}

void Misbehave(const std::string& ending, std::size_t test) {
  if (ending == "conflict") hits = 1;
  if (ending == "file_conflict") tine::output("same", {});
  if (ending == "failure" && test == 1) throw std::runtime_error("a mismatch");
  if (ending == "failure" && test == 2) std::abort();
  volatile bool is_stuck = test == 3 && (ending == "failure" || ending == "hang");
  while (is_stuck) continue;
  for (volatile long left = ending == "slow" && test == 0 ? 3'000'000'000 : 0; left > 0;) left = left - 1;
}

}  // namespace

int main(int /*argc*/, char** argv) {
  const std::string ending = argv[1];
  std::string line;
  std::getline(std::cin, line);
  std::cout << line << ' ' << tine::input("data").size() << std::endl;
  if (ending == "live") std::cout << tine::io::read("live", 1, 3).size() << std::endl;

  for (int round = 0; round < 2; ++round) {
    tine::parallel_for(kTests, [=](std::size_t test) { RunTest(test, round); },
                       {.reduce = {tine::bit_or(coverage), tine::sum(total), tine::sum(mean)}});
  }
  std::cout << tine::fork([] { return std::vector<int>(5000, 7); }).join().size() << std::endl;
  tine::fork([] { total = hits = 9; }, {.keep = tine::only(total)}).join();
  tine::output("coverage", std::as_bytes(std::span(coverage)));

  tine::Group last = tine::fork_each(4, [&](std::size_t test) { Misbehave(ending, test); },
                                     {.max_ticks = ending == "failure" ? 1'000'000U : 0U});
  return last.join_all().empty() ? 0 : 3;
}
