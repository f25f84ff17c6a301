#include "cluster/catalog/audience.h"

#include <gmock/gmock.h>

namespace tine {
namespace {

using namespace std::chrono_literals;
using testing::ElementsAre;
using testing::IsEmpty;

const LogRequest kRead{LogRequest::Kind::kReadLive, "knobs", 0, 4};

class AudienceTest : public testing::Test {
 protected:
  void Watch(WatchRun request) {
    news_.reset();
    audience_.Watch(std::move(request), [this](Result<RunNews> news) { news_ = *news; }, now_);
  }
  void Sample() {
    audience_.Sample(kRead, [this](const Result<std::optional<LogValue>>& value) { value_ = *value; }, now_);
  }

  Audience::Time now_;
  Audience audience_{{.user = "ada", .attended = true, .live_names = {"knobs"}}, now_};
  std::optional<RunNews> news_;
  std::optional<LogValue> value_;
};

TEST_F(AudienceTest, AQuestionWhoseAnswerWasLostIsAskedAgain) {
  Watch({.attendant = "ada"});
  EXPECT_FALSE(news_);
  Sample();
  EXPECT_THAT(news_->questions, ElementsAre(kRead));
  Watch({.attendant = "ada"});
  EXPECT_THAT(news_->questions, ElementsAre(kRead));
  Watch({.attendant = "ada", .answers = {{kRead, LogValue{.bytes = Bytes{1}}}}});
  EXPECT_EQ(value_->bytes, Bytes{1});
}

// A27.
TEST_F(AudienceTest, AnAnswerThatComesAgainDoesNotServeALaterRead) {
  const auto answer = [&](std::uint8_t byte) {
    return WatchRun{.attendant = "ada", .answers = {{kRead, LogValue{.bytes = Bytes{byte}}}}, .asked = news_->asked};
  };
  Watch({.attendant = "ada"});
  Sample();
  const WatchRun first = answer(1);
  Watch(first);
  EXPECT_EQ(std::exchange(value_, {})->bytes, Bytes{1});
  Sample();
  Watch(first);
  EXPECT_FALSE(value_);
  WatchRun for_another_lead = answer(1);
  ++for_another_lead.asked->lead;
  Watch(for_another_lead);
  EXPECT_FALSE(value_);
  Watch(answer(2));
  EXPECT_EQ(value_->bytes, Bytes{2});
}

TEST_F(AudienceTest, AnotherUserNeitherHearsNorAnswersQuestions) {
  Sample();
  Watch({.attendant = "bo", .answers = {{kRead, LogValue()}}});
  ASSERT_TRUE(audience_.Tick({}, now_ + WatchRun::kHold));
  EXPECT_THAT(news_->questions, IsEmpty());
  EXPECT_FALSE(value_);
}

TEST_F(AudienceTest, AWatcherIsHeldUntilThereIsProgressOrText) {
  Watch({});
  ASSERT_TRUE(audience_.Tick({}, now_));
  EXPECT_FALSE(news_);
  ASSERT_TRUE(audience_.Tick({.done = 1}, now_));
  EXPECT_TRUE(news_);
  Watch({});
  audience_.AddText(abi::Stream::kStdout, AsBytes("x"));
  ASSERT_TRUE(audience_.Tick({.done = 1}, now_));
  EXPECT_TRUE(news_);
}

// B105.
TEST_F(AudienceTest, TextComesInTheOrderOfWriting) {
  audience_.AddText(abi::Stream::kStdout, AsBytes("seen"));
  audience_.AddText(abi::Stream::kStderr, AsBytes("a"));
  audience_.AddText(abi::Stream::kStdout, AsBytes("bc"));
  audience_.AddText(abi::Stream::kStderr, AsBytes("def"));
  audience_.AddText(abi::Stream::kStderr, AsBytes("held"), /*is_held_back=*/true);
  Watch({.stdout_offset = 4});
  ASSERT_TRUE(audience_.Tick({}, now_));
  EXPECT_EQ(AsText(news_->stdout_text), "bc");
  EXPECT_EQ(AsText(news_->stderr_text), "adef");
  EXPECT_THAT(news_->turns, ElementsAre(0, 1, 2, 3));
}

TEST_F(AudienceTest, TextThatWasHeldBackIsNotShownAtAnAbort) {
  audience_.AddText(abi::Stream::kStdout, AsBytes("x"), /*is_held_back=*/true);
  Watch({});
  audience_.Close(RunEntry{.stage = RunStage::kSettled, .status = RunStatus::kAborted});
  EXPECT_THAT(news_->stdout_text, IsEmpty());
}

TEST_F(AudienceTest, AClientIsMissedOnlyWhenATaskNeedsIt) {
  now_ += 1h;
  EXPECT_TRUE(audience_.Tick({}, now_));
  Sample();
  EXPECT_EQ(audience_.Tick({}, now_).error().kind, ErrorKind::kAbort);
  Watch({.attendant = "ada", .pondering = {kRead}});
  EXPECT_TRUE(audience_.Tick({}, now_));
}

}  // namespace
}  // namespace tine
