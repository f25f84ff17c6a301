#include "cluster/health/verdict.h"

#include <gmock/gmock.h>

namespace tine::health {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Key;

constexpr etcd::Incarnation kLife{1};

etcd::LiveNodes Nodes(std::uint32_t count) {
  etcd::LiveNodes live;
  for (std::uint32_t id = 0; id < count; ++id) live[NodeId{id}] = kLife;
  return live;
}

Reports EverybodyAccusesEverybody(std::uint32_t count, Resource resource, Standing standing) {
  Reports reports;
  for (std::uint32_t pair = 0; pair < count * count; ++pair) {
    reports[NodeId{pair / count}].complaints.push_back({NodeId{pair % count}, kLife, resource, standing});
  }
  return reports;
}

TEST(Weigh, BlamesNobodyWhenEverybodyIsAccused) {
  for (const Resource resource : {Resource::kLink, Resource::kDisk}) {
    for (const Standing standing : {Standing::kSlow, Standing::kFailed}) {
      EXPECT_THAT(Weigh(Nodes(9), EverybodyAccusesEverybody(9, resource, standing), 6), IsEmpty());
    }
  }
}

TEST(Weigh, BlamesTwoObserversThatHearNobodyButNotThree) {
  const auto weigh = [](std::uint32_t observers) {
    Reports reports;
    for (std::uint32_t accused = 0; accused < 2 * observers; ++accused) {
      reports[NodeId{accused / 2}].complaints.push_back(
          {NodeId{10 + accused}, kLife, Resource::kLink, Standing::kSlow});
    }
    return Weigh(Nodes(20), reports, 17);
  };
  EXPECT_THAT(weigh(2), ElementsAre(Key(NodeId{0}), Key(NodeId{1})));
  EXPECT_THAT(weigh(3), testing::AllOf(testing::SizeIs(6), testing::Each(Key(testing::Ge(NodeId{10})))));
}

TEST(Weigh, BelievesANodeWhoseDiskHasFailedEvenIfItCannotBeSpared) {
  EXPECT_THAT(Weigh(Nodes(3), {{NodeId{1}, {.disk_failure = "gone"}}}, 0),
              ElementsAre(std::pair(NodeId{1}, Verdict{Standing::kFailed, "gone"})));
}

TEST(Weigh, CanAlwaysSpareANodeThatIsLeaving) {
  const Reports reports = {{NodeId{1}, {{{NodeId{0}, kLife, Resource::kLink, Standing::kFailed}}}}};
  EXPECT_THAT(Weigh(Nodes(4), reports, 0, {NodeId{0}}), ElementsAre(Key(NodeId{0})));
  EXPECT_THAT(Weigh(Nodes(4), reports, 0, {NodeId{3}}), IsEmpty());
}

TEST(Weigh, BlamesTheEndThatIsLeavingIfTheOtherCannotBeSpared) {
  const Report report{{{NodeId{0}, kLife, Resource::kLink, Standing::kFailed}}};
  EXPECT_THAT(Weigh(Nodes(4), {{NodeId{3}, report}}, 0, {NodeId{3}}), ElementsAre(Key(NodeId{3})));
  // Not if that leaves a bad link: it may then be needed for the third copy.
  EXPECT_THAT(Weigh(Nodes(4), {{NodeId{1}, report}, {NodeId{3}, report}}, 0, {NodeId{3}}), IsEmpty());
}

TEST(Weigh, FindsACoverThatItCanAffordWhereTheGreedyOneIsTooLarge) {
  // The path 0 - 3 - 4 - 1 - 2. Taking its middle first leaves both ends to be paid for.
  Reports reports;
  for (const auto& [accuser, accused] : {std::pair(0U, 3U), {3, 4}, {1, 4}, {2, 1}}) {
    reports[NodeId{accuser}].complaints.push_back({NodeId{accused}, kLife, Resource::kLink, Standing::kFailed});
  }
  EXPECT_THAT(Weigh(Nodes(5), reports, 2), ElementsAre(Key(NodeId{1}), Key(NodeId{3})));
}

TEST(Weigh, HearsOnlyTheLive) {
  const Reports reports = {{NodeId{8}, {{{NodeId{0}, kLife, Resource::kLink, Standing::kFailed}}}}};
  EXPECT_THAT(Weigh(Nodes(9), reports, 5), ElementsAre(Key(NodeId{0})));
  EXPECT_THAT(Weigh(Nodes(8), reports, 5), IsEmpty());
}

TEST(Reports, OneThatIsMalformedIsLeftOut) {
  const Report report{{{NodeId{2}, kLife, Resource::kDisk, Standing::kSlow}}};
  EXPECT_THAT(DecodeReports({{NodeId{0}, EncodeReport(report)}, {NodeId{1}, EncodeReport(report) + "x"}}),
              ElementsAre(std::pair(NodeId{0}, report)));
}

}  // namespace
}  // namespace tine::health
