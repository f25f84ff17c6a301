#include "net/frame.h"

#include <nmmintrin.h>

#include <algorithm>
#include <charconv>
#include <cstring>

#include "base/error_code.h"

namespace tine {
namespace {

constexpr std::size_t kGrowthBytes = 128 << 10;
constexpr std::size_t kDroppedBytesAtOnce = 4 << 10;
constexpr std::size_t kChecksumOffset = 6;

// The processor starts a step of a CRC in each cycle, but needs three to end it. So three stretches go side by side.
constexpr std::size_t kCrcLaneBytes = 4 << 10;

std::uint64_t WordAt(const std::uint8_t* bytes) {
  std::uint64_t word = 0;
  std::memcpy(&word, bytes, sizeof word);
  return word;
}

// What a lane of zeros would make of it. That is linear in its bits.
std::uint64_t CarryOverLane(std::uint64_t crc) {
  static const auto kOfEachBit = [] {
    std::array<std::uint64_t, 32> carried{};
    for (std::size_t bit = 0; bit < carried.size(); ++bit) {
      carried[bit] = 1ULL << bit;
      for (std::size_t at = 0; at < kCrcLaneBytes; at += 8) carried[bit] = _mm_crc32_u64(carried[bit], 0);
    }
    return carried;
  }();
  std::uint64_t carried = 0;
  for (std::size_t bit = 0; bit < kOfEachBit.size(); ++bit) carried ^= kOfEachBit[bit] * (crc >> bit & 1);
  return carried;
}

// CRC-32C. It finds every error that lies within 32 bits.
std::uint32_t ExtendCrc(std::uint64_t crc, ByteView bytes) {
  for (; bytes.size() >= 3 * kCrcLaneBytes; bytes = bytes.subspan(3 * kCrcLaneBytes)) {
    std::uint64_t second = 0;
    std::uint64_t third = 0;
    for (std::size_t at = 0; at < kCrcLaneBytes; at += 8) {
      crc = _mm_crc32_u64(crc, WordAt(&bytes[at]));
      second = _mm_crc32_u64(second, WordAt(&bytes[kCrcLaneBytes + at]));
      third = _mm_crc32_u64(third, WordAt(&bytes[2 * kCrcLaneBytes + at]));
    }
    crc = CarryOverLane(CarryOverLane(crc) ^ second) ^ third;
  }
  for (; bytes.size() >= 8; bytes = bytes.subspan(8)) crc = _mm_crc32_u64(crc, WordAt(bytes.data()));
  for (const std::uint8_t byte : bytes) crc = _mm_crc32_u8(static_cast<std::uint32_t>(crc), byte);
  return static_cast<std::uint32_t>(crc);
}

// Takes `prefix` and a number from the front of `text`.
std::optional<Level> TakeLevel(std::string_view& text, std::string_view prefix) {
  if (!text.starts_with(prefix)) return std::nullopt;
  std::uint32_t number = 0;
  const auto [end, error] = std::from_chars(text.begin() + prefix.size(), text.end(), number);
  if (error != std::errc()) return std::nullopt;
  text = {end, text.end()};
  return Level{number};
}

std::unexpected<Error> NoCommonLevel(LevelRange theirs, LevelRange ours) {
  if (theirs.newest < kFirstLevel) {
    return Fail(ErrorKind::kBadInput, ErrorCode::kOtherLevel,
                "it runs Tine 0.1.0, which cannot work with {}; stop every node, install one release on all nodes and "
                "clients, and start them",
                OwnRelease());
  }
  return Fail(ErrorKind::kBadInput, ErrorCode::kOtherLevel, "it works at {}, and this Tine {} at {}; upgrade {}",
              theirs.ToString(), OwnRelease(), ours.ToString(), theirs.newest < ours.oldest ? "that one" : "this one");
}

}  // namespace

WireFrame::Header WireFrame::HeaderOf(FrameKind kind, Channel channel, ByteView body) {
  Header header{std::to_underlying(kind), std::to_underlying(channel)};
  const auto size = static_cast<std::uint32_t>(body.size());
  std::memcpy(&header[2], &size, sizeof size);
  const std::uint32_t checksum = ~ExtendCrc(ExtendCrc(UINT32_MAX, ByteView(header).first(kChecksumOffset)), body);
  std::memcpy(&header[kChecksumOffset], &checksum, sizeof checksum);
  return header;
}

WireFrame Hello(Channel channel, std::string_view greeting, LevelRange levels) {
  const std::string body = fmt::format("tine {}-{}{}{}", std::to_underlying(levels.oldest),
                                       std::to_underlying(levels.newest), greeting.empty() ? "" : " ", greeting);
  return {FrameKind::kHello, channel, ToBytes(AsBytes(body))};
}

Result<> CheckHello(const WireFrame& frame, std::string_view greeting, LevelRange levels) {
  std::string_view text = AsText(frame.body);
  const std::optional<Level> oldest = frame.kind == FrameKind::kHello ? TakeLevel(text, "tine ") : std::nullopt;
  if (!oldest) return Fail(ErrorKind::kBadInput, "it does not speak Tine's protocol");
  const LevelRange theirs{*oldest, TakeLevel(text, "-").value_or(*oldest)};
  if (!theirs.Overlaps(levels)) return NoCommonLevel(theirs, levels);
  if (text == (greeting.empty() ? "" : fmt::format(" {}", greeting))) return {};
  return Fail(ErrorKind::kBadInput, "it belongs to another cluster than {}; give both nodes the same cluster.toml",
              greeting);
}

MutableByteView FrameReader::Space() {
  if (header_filled_ < header_.size()) return MutableByteView(header_).subspan(header_filled_);
  if (frame_.was_too_large) {
    frame_.body.resize(std::min(body_bytes_ - body_filled_, kDroppedBytesAtOnce));
    return frame_.body;
  }
  frame_.body.reserve(body_bytes_);
  if (body_filled_ == frame_.body.size()) frame_.body.resize(std::min(body_bytes_, body_filled_ + kGrowthBytes));
  return MutableByteView(frame_.body).subspan(body_filled_);
}

Result<std::optional<WireFrame>> FrameReader::Filled(std::size_t size) {
  if (header_filled_ < header_.size()) {
    header_filled_ += size;
    if (header_filled_ < header_.size()) return std::nullopt;
    TRY(ParseHeader());
  } else {
    body_filled_ += size;
  }
  if (body_filled_ < body_bytes_) return std::nullopt;
  if (frame_.was_too_large) frame_.body.clear();
  if (!frame_.was_too_large && frame_.header() != header_)
    return Fail(ErrorKind::kUnavailable, "a frame from it was damaged; check both hosts' memory");
  header_filled_ = body_filled_ = 0;
  return std::exchange(frame_, {});
}

std::size_t FrameReader::announced_bytes() const {
  return header_filled_ == header_.size() && body_filled_ == 0 && !frame_.was_too_large ? body_bytes_ : 0;
}

Result<> FrameReader::ParseHeader() {
  frame_.kind = FrameKind{header_[0]};
  frame_.channel = Channel{header_[1]};
  std::uint32_t size = 0;
  std::memcpy(&size, &header_[2], sizeof size);
  if (frame_.kind > FrameKind::kLast || frame_.channel > Channel::kLast || size > kMaxMessageBytes) {
    return Fail(ErrorKind::kUnavailable, "it sent a malformed frame");
  }
  body_bytes_ = size;
  frame_.was_too_large = size > most_kept_bytes_;
  return {};
}

}  // namespace tine
