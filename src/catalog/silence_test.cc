#include "catalog/silence.h"

#include <gmock/gmock.h>

namespace tine {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;

constexpr NodeId kNode{3};
constexpr SilenceDetector::Time kStart;

TEST(SilenceDetector, WaitsForANodeThatAnswersPings) {
  SilenceDetector detector;
  detector.OnSent(kNode, kStart);
  for (auto now = kStart + 1s; now < kStart + 60s; now += 1s) {
    const SilenceDetector::Due due = detector.Tick(now);
    ASSERT_THAT(due.pings, ElementsAre(kNode));
    ASSERT_THAT(due.given_up, IsEmpty());
    detector.OnPingEnded(kNode, /*answered=*/true, now + 1ms);
  }
}

TEST(SilenceDetector, GivesUpOnASlowLinkOnlyOnce) {
  SilenceDetector detector;
  const SilenceDetector::Request first = detector.OnSent(kNode, kStart);
  detector.Tick(kStart + 1s);
  EXPECT_THAT(detector.Tick(kStart + 2s).given_up, ElementsAre(first));
  detector.OnPingEnded(kNode, /*answered=*/true, kStart + 3s);

  detector.OnSent(kNode, kStart + 3s);
  detector.Tick(kStart + 4s);
  EXPECT_THAT(detector.Tick(kStart + 6s).given_up, IsEmpty());
}

TEST(SilenceDetector, GivesUpSoonerInHasteButOnOneNodeOnly) {
  SilenceDetector detector;
  detector.OnSent(kNode, kStart);
  const SilenceDetector::Request hasty = detector.OnSent(kNode, kStart, SilenceDetector::Temper::kHasty);
  detector.OnSent(NodeId{4}, kStart, SilenceDetector::Temper::kHasty);
  detector.Tick(kStart + 200ms);
  EXPECT_THAT(detector.Tick(kStart + 500ms).given_up, ElementsAre(hasty));
}

TEST(SilenceDetector, ANodeIsSilentUntilItAnswersAPing) {
  SilenceDetector detector;
  detector.OnSent(kNode, kStart);
  for (const auto since : {1s, 2s}) detector.Tick(kStart + since);
  detector.OnPingEnded(kNode, /*answered=*/false, kStart + 3s);
  EXPECT_THAT(detector.Tick(kStart + 4s).pings, ElementsAre(kNode));
  EXPECT_THAT(detector.silent(), ElementsAre(kNode));
  detector.OnPingEnded(kNode, /*answered=*/true, kStart + 4s);
  EXPECT_THAT(detector.silent(), IsEmpty());
}

TEST(SilenceDetector, ASecondPauseIsNoticedAsSoonAsTheFirst) {
  SilenceDetector detector;
  for (const auto start : {kStart, kStart + 60s}) {
    const SilenceDetector::Request request = detector.OnSent(kNode, start);
    detector.Tick(start + 1s);
    EXPECT_THAT(detector.Tick(start + 2s).given_up, ElementsAre(request));
    detector.OnPingEnded(kNode, /*answered=*/true, start + 4s);
    ASSERT_THAT(detector.Tick(start + 4s).pings, ElementsAre(kNode));
    detector.OnPingEnded(kNode, /*answered=*/true, start + 4s);
  }
}

}  // namespace
}  // namespace tine
