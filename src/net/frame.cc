#include "net/frame.h"

#include <algorithm>
#include <cstring>

namespace tine {
namespace {

constexpr std::string_view kProtocol = "tine 3";
constexpr std::size_t kGrowthBytes = 128 << 10;

}  // namespace

WireFrame::Header WireFrame::HeaderOf(FrameKind kind, Channel channel, std::size_t body_bytes) {
  Header header{std::to_underlying(kind), std::to_underlying(channel)};
  const auto size = static_cast<std::uint32_t>(body_bytes);
  std::memcpy(&header[2], &size, sizeof size);
  return header;
}

WireFrame Hello(Channel channel) { return {FrameKind::kHello, channel, ToBytes(AsBytes(kProtocol))}; }

Result<> CheckHello(const WireFrame& frame) {
  if (frame.kind == FrameKind::kHello && AsText(frame.body) == kProtocol) return {};
  return Fail(ErrorKind::kBadInput, "it speaks another version of Tine's protocol; run the same release on both");
}

MutableByteView FrameReader::Space() {
  if (header_filled_ < header_.size()) return MutableByteView(header_).subspan(header_filled_);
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
  header_filled_ = body_filled_ = 0;
  return std::exchange(frame_, {});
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
  frame_.body.reserve(size);
  return {};
}

}  // namespace tine
