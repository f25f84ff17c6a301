#include "compute/engine/leadership.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace tine::engine {
namespace {

Transcript StepsOf(std::initializer_list<std::uint32_t> children) {
  Transcript transcript;
  for (const std::uint32_t child : children) transcript.steps.push_back({TaskId::Root().Child(child)});
  return transcript;
}

TEST(Leadership, PublishesEachStepOnceThoughTheRootRunsTwiceAndBatchesDifferently) {
  std::vector<std::uint32_t> published;
  const LedRun::Publish publish = [&](const Transcript& addition) {
    for (const Step& step : addition.steps) published.push_back(step.task.number());
  };
  Leadership leadership;
  leadership.SetPublisher(&publish, nullptr);
  Leadership::Position first;
  leadership.Publish(StepsOf({0, 1, 2}), first);
  Leadership::Position second;
  leadership.Publish(StepsOf({0}), second);
  leadership.Publish(StepsOf({1, 2, 3}), second);
  leadership.Publish(StepsOf({4}), second);
  EXPECT_THAT(published, ::testing::ElementsAre(0, 1, 2, 3, 4));
}

TEST(Leadership, ShowsEachByteOnceWhateverTwoAttemptsPreview) {
  std::string shown;
  const LedRun::Publish publish = [&](const Transcript& addition) {
    for (const TextPiece& piece : addition.text) shown += AsText(std::get<Bytes>(piece.text.value));
  };
  const auto pieces = [](std::initializer_list<std::string_view> texts) {
    std::vector<TextPiece> all;
    for (const std::string_view text : texts) all.push_back({.task = TaskId::Root(), .text = {ToBytes(AsBytes(text))}});
    return all;
  };
  Leadership leadership;
  leadership.SetPublisher(&publish, nullptr);
  Leadership::Position first;
  leadership.Preview(pieces({"a"}), first);
  leadership.Preview(pieces({"ab", "c"}), first);
  leadership.Publish({.text = pieces({"ab", "cd"})}, first);
  leadership.Preview(pieces({"efg"}), first);
  EXPECT_EQ(shown, "abcdefg");

  Leadership::Position second;
  leadership.Preview(pieces({"ab", "cd"}), second);
  leadership.Publish({.text = pieces({"ab", "cd"})}, second);
  leadership.Preview(pieces({"e"}), second);
  leadership.Publish({.text = pieces({"ef"})}, second);
  leadership.Preview(pieces({"gh"}), second);
  leadership.Publish({.text = pieces({"ghi"})}, second);
  EXPECT_EQ(shown, "abcdefghi");
}

TEST(Leadership, KeepsTheRootsResultIfTheLeadIsLostAfterwards) {
  Leadership leadership;
  leadership.OnRootEnded(schedule::Answer{});
  EXPECT_FALSE(leadership.lost().stop_requested());
  leadership.OnRootEnded(Error{ErrorKind::kCancelled, "fenced"});
  EXPECT_TRUE(leadership.lost().stop_requested());
  EXPECT_TRUE(std::holds_alternative<schedule::Answer>(*leadership.ending().Wait({})));
}

}  // namespace
}  // namespace tine::engine
