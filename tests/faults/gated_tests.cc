// A boot that lasts until the live file "gate" has reached 1, and then tests that last until it has reached 2. Each
// keeps changing its memory, its log and its text, so the answer depends on every round of every one.
//   gated_tests TESTS MEBIBYTES_OF_EACH

#include <tine/tine.h>

#include <cstdint>
#include <cstdio>
#include <fstream>
#include <numeric>
#include <string>
#include <vector>

namespace {

std::uint64_t SimulateUntil(int gate, std::uint64_t value, std::vector<std::uint64_t>& model, const std::string& name) {
  std::ofstream log("/out/" + name);
  const auto is_shut = [&] { return std::to_integer<int>(tine::io::read("gate", 0, 1).at(0)) < '0' + gate; };
  for (int round = 1; round % 10 != 0 || is_shut(); ++round) {
    for (int cycle = 0; cycle < 100'000; ++cycle) {
      for (int i = 0; i < 100; ++i) value = (value ^ (value >> 31)) * 0xbf58476d1ce4e5b9 + 1;
      value += model[value % model.size()] ^= value;
    }
    log << value << ' ' << tine::io::now().time_since_epoch().count() << '\n' << std::flush;
    if (round % 50 == 0) std::printf("%s: %016lx\n", name.c_str(), value);
  }
  return value;
}

}  // namespace

int main(int /*argc*/, char** argv) {
  std::vector<std::uint64_t> model(1 << 15);
  std::uint64_t sum = SimulateUntil(1, 1, model, "boot");
  std::vector<std::uint64_t> results(std::stoul(argv[1]));
  tine::parallel_for(results.size(),
                     [&](std::size_t i) {
                       std::vector<std::uint64_t> own(std::stoul(argv[2]) << 17);
                       std::iota(own.begin(), own.end(), sum);
                       results[i] = SimulateUntil(2, sum + i, own.empty() ? model : own, std::to_string(i));
                     },
                     {.keep = tine::only(results)});
  for (const std::uint64_t result : results) sum = sum * 31 + result;
  std::printf("%016lx\n", sum);
}
