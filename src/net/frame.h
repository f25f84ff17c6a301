// What travels inside a TLS connection to a node's port. docs/formats/wire.md describes it.
#pragma once

#include <array>
#include <optional>

#include "base/bytes.h"
#include "base/error.h"
#include "base/level.h"
#include "net/transport.h"

namespace tine {

enum class FrameKind : std::uint8_t {
  kHello,    // First, each way.
  kAlive,    // Shows the other side that it is being heard.
  kMessage,  // From a node.
  kGoodbye,  // From a node, which sends no more on this connection.
  kRequest,  // From a client.
  kProbe,    // From a client.
  kReply,    // To a client.
  kLast = kReply,
};

struct WireFrame {
  static constexpr std::size_t kHeaderBytes = 10;
  using Header = std::array<std::uint8_t, kHeaderBytes>;

  FrameKind kind = FrameKind::kAlive;
  Channel channel{};  // Of a message. In a hello: the one for which the connection is made.
  Bytes body;
  std::optional<Header> sealed;
  bool was_too_large = false;  // For its FrameReader, which has dropped the body.

  // It ends in a checksum of the whole frame. TLS would vouch for a byte that went wrong before it was encrypted.
  static Header HeaderOf(FrameKind kind, Channel channel, ByteView body);
  // Fixes the header, so that the checksum also covers the time that the frame waits to be sent.
  void Seal() { sealed = header(); }
  Header header() const { return sealed ? *sealed : HeaderOf(kind, channel, body); }
};

// Only nodes have a `greeting` for each other. `levels` are those at which the sender is willing to work.
WireFrame Hello(Channel channel, std::string_view greeting = {}, LevelRange levels = OwnLevels());
// What a node greets a revoked user with, before it hangs up.
inline constexpr const char* kRevokedGreeting = "revoked";
// kBadInput unless `frame` is a hello with that greeting, and with one of those levels.
Result<> CheckHello(const WireFrame& frame, std::string_view greeting = {}, LevelRange levels = OwnLevels());

// Cuts a stream of untrusted bytes into frames. It touches memory only as the bytes arrive.
class FrameReader {
 public:
  // A larger body is read to its end, but not kept.
  explicit FrameReader(std::size_t most_kept_bytes = kMaxMessageBytes) : most_kept_bytes_(most_kept_bytes) {}

  // Where the next bytes go. Never empty, and never reaches into the next frame.
  MutableByteView Space();
  // Takes note that the first `size` bytes of Space() were filled.
  Result<std::optional<WireFrame>> Filled(std::size_t size);

  bool is_too_large() const { return frame_.was_too_large; }
  // Of a frame whose header has come, and whose body has not begun. Otherwise 0.
  std::size_t announced_bytes() const;
  bool inside_frame() const { return header_filled_ != 0; }

 private:
  Result<> ParseHeader();

  const std::size_t most_kept_bytes_;
  WireFrame::Header header_{};
  std::size_t header_filled_ = 0;
  WireFrame frame_;
  std::size_t body_bytes_ = 0;
  std::size_t body_filled_ = 0;
};

}  // namespace tine
