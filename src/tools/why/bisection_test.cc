#include "tools/why/bisection.h"

#include <gtest/gtest.h>

#include <random>

namespace tine {
namespace {

using enum TrialVerdict;

// Returns how many rounds it took.
std::size_t Finish(Bisection& search, const std::vector<TrialVerdict>& truth, std::size_t width) {
  for (std::size_t rounds = 0;; ++rounds) {
    const std::vector<std::size_t> places = search.Next(width);
    if (places.empty()) return rounds;
    EXPECT_LE(places.size(), width);
    for (const std::size_t place : places) search.Note(place, truth.at(place));
  }
}

TEST(Bisection, FindsEveryFirstBadOfAYearInSixRounds) {
  for (const std::size_t count : {1, 2, 3, 5, 6, 10, 365}) {
    for (std::size_t bad = 0; bad < count; ++bad) {
      std::vector truth(count, kFails);
      std::fill_n(truth.begin(), bad, kPasses);
      Bisection search(count);
      EXPECT_LE(Finish(search, truth, 4), count <= 10 ? 2 : 6) << bad << " of " << count;
      EXPECT_EQ(search.first_bad(), bad);
      EXPECT_EQ(search.last_good(), bad == 0 ? std::nullopt : std::optional(bad - 1));
    }
  }
}

TEST(Bisection, LeavesOnlyUnclearRunsBetweenAPassAndAFailure) {
  for (unsigned seed = 0; seed < 20'000; ++seed) {
    std::minstd_rand random(seed + 1);
    std::vector<TrialVerdict> truth(1 + random() % 30);
    for (TrialVerdict& verdict : truth) verdict = static_cast<TrialVerdict>(random() % 3);
    truth.back() = kFails;
    Bisection search(truth.size());
    const std::size_t hint = random() % truth.size();
    search.Note(hint, truth[hint]);
    Finish(search, truth, 1 + random() % 5);
    const std::optional<std::size_t> good = search.last_good();
    ASSERT_EQ(truth[search.first_bad()], kFails) << "seed " << seed;
    ASSERT_TRUE(!good || (truth[*good] == kPasses && *good < search.first_bad())) << "seed " << seed;
    for (std::size_t place = good ? *good + 1 : 0; place < search.first_bad(); ++place)
      ASSERT_EQ(truth[place], kUnclear) << "seed " << seed;
  }
}

}  // namespace
}  // namespace tine
