#include "compute/schedule/spread.h"

#include <gtest/gtest.h>

#include <numeric>
#include <random>
#include <set>

#include "base/codec.h"

namespace tine::schedule {
namespace {

class SpreadTest : public ::testing::Test {
 protected:
  static constexpr std::uint32_t kHolder = 0;

  // Whom the asker is to get the blob from.
  std::uint32_t Ask(std::uint32_t asker, std::uint32_t blob) {
    spread_.Give(NodeId{asker}, {.ref = {HashBytes(Encode(blob))}});
    const Send* send = std::get_if<Send>(&node_.effects.back());
    return send != nullptr ? std::to_underlying(std::get<Hint>(send->message.body).location.node) : kHolder;
  }

  Node node_{{.self = NodeId{kHolder}}};
  Link link_{node_, {}};
  Spread spread_{link_};
};

TEST_F(SpreadTest, ManyBlobsNeedFewConnectionsInWhateverOrderTheyAreAskedFor) {
  std::vector<std::uint32_t> askers(400);
  std::iota(askers.begin(), askers.end(), 1);
  std::mt19937 random(1);
  std::set<std::pair<std::uint32_t, std::uint32_t>> pairs;
  for (std::uint32_t blob = 0; blob < 100; ++blob) {
    std::ranges::shuffle(askers, random);
    std::map<std::uint32_t, int> copies;
    for (const std::uint32_t asker : askers) {
      const std::uint32_t source = Ask(asker, blob);
      ASSERT_LE(++copies[source], 2);
      pairs.insert(std::minmax(asker, source));
    }
  }
  EXPECT_LT(pairs.size(), 20 * askers.size());  // Sources picked at random would make about 80 for each.
}

TEST_F(SpreadTest, ANodeThatAsksAgainTriesOtherEarlierNodesAndThenTheHolder) {
  for (std::uint32_t asker = 1; asker <= 100; ++asker) Ask(asker, 0);
  int tried = 0;
  for (std::uint32_t asker = 3; asker <= 100; ++asker) {
    std::uint32_t last = (asker - 1) / 2;
    for (int retries = 0; last != kHolder; ++retries, ++tried) {
      const std::uint32_t source = Ask(asker, 0);
      ASSERT_LT(retries, 3);
      ASSERT_LT(source, asker);
      ASSERT_NE(source, std::exchange(last, source));
    }
  }
  EXPECT_GT(tried, 2 * 98);
}

}  // namespace
}  // namespace tine::schedule
