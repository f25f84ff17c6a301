#include "compute/engine/spill_relief.h"

#include <gtest/gtest.h>

#include <numeric>
#include <random>

namespace tine::engine {
namespace {

// A plain model of slots that share a disk. Each test spills at its own rate until it has all that it needs, which for
// some is more than there is. One that gives way starts again, as the youngest.
TEST(ChooseHog, EveryTestEndsOrIsGivenUpAndOnlyThoseThatNeedMostOfTheDiskAre) {
  constexpr std::uint64_t kDiskBytes = 10'000;
  struct Running {
    std::uint64_t rate;
    std::uint64_t need;
  };
  for (std::uint64_t seed = 0; seed < 500; ++seed) {
    std::mt19937_64 random(seed);
    std::vector<Running> tests(1 + (random() % 16));
    for (Running& test : tests) test = {1 + (random() % 40), random() % 4 == 0 ? UINT64_MAX : random() % 7000};
    std::vector<std::uint64_t> sizes(tests.size());
    const auto remove = [&](std::size_t place) {
      tests.erase(tests.begin() + static_cast<std::ptrdiff_t>(place));
      sizes.erase(sizes.begin() + static_cast<std::ptrdiff_t>(place));
    };
    for (int step = 0; !tests.empty(); ++step) {
      ASSERT_LT(step, 1'000'000) << "seed " << seed;
      for (std::size_t place = tests.size(); place-- > 0;) {
        if ((sizes[place] += tests[place].rate) >= tests[place].need) remove(place);
      }
      if (std::reduce(sizes.begin(), sizes.end()) <= kDiskBytes) continue;
      const Hog hog = ChooseHog(sizes);
      const Running test = tests[hog.place];
      remove(hog.place);
      ASSERT_TRUE(!hog.is_alone_to_blame || test.need == UINT64_MAX) << "seed " << seed;
      if (!hog.is_alone_to_blame) tests.push_back(test), sizes.push_back(0);
    }
  }
}

}  // namespace
}  // namespace tine::engine
