#include "net/frame.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "base/error_code.h"

namespace tine {
namespace {

Result<std::vector<WireFrame>> ReadAll(ByteView stream, std::size_t step) {
  FrameReader reader;
  std::vector<WireFrame> frames;
  while (!stream.empty()) {
    const MutableByteView space = reader.Space();
    const std::size_t size = std::min({space.size(), stream.size(), step});
    std::ranges::copy(stream.first(size), space.begin());
    stream = stream.subspan(size);
    if (std::optional<WireFrame> frame = TRY(reader.Filled(size))) frames.push_back(*std::move(frame));
  }
  return frames;
}

TEST(FrameChecksum, IsTheStandardCrc32cAtEverySize) {
  for (const std::size_t size : {0, 7, 12287, 12288, 12289, 24576, 300001}) {
    WireFrame frame{FrameKind::kMessage, Channel::kBlobs, Bytes(size)};
    for (std::size_t i = 0; i < size; ++i) frame.body[i] = i * i * 2654435761U >> 17;
    const auto header = frame.header();
    Bytes covered(header.begin(), header.begin() + 6);
    Append(covered, frame.body);
    std::uint32_t crc = UINT32_MAX;
    for (const std::uint8_t byte : covered) {
      crc ^= byte;
      for (int bit = 0; bit < 8; ++bit) crc = crc >> 1 ^ (crc & 1) * 0x82f63b78;
    }
    crc = ~crc;
    EXPECT_EQ(ToBytes(ByteView(header).subspan(6, 4)), ToBytes(BytesOf(crc))) << size;
  }
}

TEST(FrameReader, FindsTheSameFramesHoweverTheBytesArrive) {
  const std::vector<WireFrame> sent = {{FrameKind::kMessage, Channel::kBlobs, Bytes(300'000, 7)},
                                       {FrameKind::kAlive},
                                       {FrameKind::kReply, Channel{}, {1}}};
  Bytes stream;
  for (const WireFrame& frame : sent) Append(stream, frame.header()), Append(stream, frame.body);
  for (const std::size_t step : {1, 5, 6, 7, 9, 10, 11, 4096, 1 << 20}) {
    const std::vector<WireFrame> received = *ReadAll(stream, step);
    ASSERT_EQ(received.size(), sent.size());
    for (std::size_t i = 0; i < sent.size(); ++i) {
      EXPECT_EQ(received[i].header(), sent[i].header());
      EXPECT_EQ(received[i].body, sent[i].body);
    }
  }
}

TEST(FrameReader, RejectsAnImpossibleHeader) {
  EXPECT_FALSE(ReadAll(WireFrame::HeaderOf(FrameKind{99}, Channel{}, {}), 6));
  EXPECT_FALSE(ReadAll(WireFrame::HeaderOf(FrameKind::kMessage, Channel{99}, {}), 6));
  EXPECT_FALSE(ReadAll(WireFrame::HeaderOf(FrameKind::kMessage, Channel{}, Bytes(kMaxMessageBytes + 1)), 6));
}

TEST(FrameReader, GivesOutNoFrameWithAWrongByte) {
  const WireFrame sent{FrameKind::kMessage, Channel::kCatalog, Bytes(21, 7)};
  Bytes stream = ToBytes(sent.header());
  Append(stream, sent.body);
  for (std::uint8_t& byte : stream) {
    for (int error = 1; error < 256; ++error) {
      byte ^= error;
      EXPECT_TRUE(ReadAll(stream, 4096).value_or(std::vector<WireFrame>()).empty());
      byte ^= error;
    }
  }
}

TEST(Hello, OneOfAnotherVersionIsRefused) {
  EXPECT_TRUE(CheckHello(Hello(Channel{})));
  EXPECT_EQ(CheckHello({FrameKind::kHello, Channel{}, ToBytes(AsBytes("tine 1"))}).error().kind, ErrorKind::kBadInput);
}

TEST(Hello, AnyLevelInCommonIsEnough) {
  const auto check = [](LevelRange theirs, LevelRange ours) { return CheckHello(Hello({}, "a", theirs), "a", ours); };
  EXPECT_TRUE(check({Level{6}, Level{7}}, {Level{6}, Level{6}}));
  EXPECT_TRUE(check({Level{6}, Level{7}}, {Level{7}, Level{10}}));
  EXPECT_EQ(check({Level{6}, Level{6}}, {Level{7}, Level{7}}).error().code, ErrorCode::kOtherLevel);
  EXPECT_EQ(check({Level{8}, Level{9}}, {Level{6}, Level{7}}).error().code, ErrorCode::kOtherLevel);
  EXPECT_FALSE(CheckHello(Hello({}, "a"), "b"));
}

}  // namespace
}  // namespace tine
