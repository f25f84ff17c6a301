#include "net/client_connection.h"

#include "base/codec.h"
#include "net/blocking_stream.h"
#include "net/frame.h"
#include "net/socket.h"

namespace tine {
namespace {

Result<> Send(BlockingStream& stream, FrameKind kind, ByteView body) {
  TRY(stream.Write(WireFrame::HeaderOf(kind, Channel{}, body)));
  return stream.Write(body);
}

// The next frame that is not a mere sign of life.
Result<WireFrame> Receive(BlockingStream& stream, FrameReader& reader) {
  while (true) {
    std::optional<WireFrame> frame = TRY(reader.Filled(TRY(stream.Read(reader.Space()))));
    if (frame && frame->kind != FrameKind::kAlive) return *std::move(frame);
  }
}

Result<WireFrame> Exchange(BlockingStream& stream, FrameKind kind, ByteView body) {
  TRY(Send(stream, kind, body));
  FrameReader reader;
  return Receive(stream, reader);
}

Result<Bytes> Ask(BlockingStream& stream, std::string_view where, FrameKind kind, ByteView body) {
  Result<WireFrame> reply = Exchange(stream, kind, body);
  if (reply && reply->kind == FrameKind::kReply) return std::move(reply->body);
  stream.Interrupt();  // Or a late reply would be taken for that of the next request.
  return Fail(ErrorKind::kUnavailable, "lost {}: {}", where, reply ? "it sent no reply" : reply.error().message);
}

}  // namespace

ClientConnection::ClientConnection() = default;
ClientConnection::ClientConnection(ClientConnection&&) noexcept = default;
ClientConnection& ClientConnection::operator=(ClientConnection&&) noexcept = default;
ClientConnection::~ClientConnection() = default;

Result<ClientConnection> ClientConnection::Open(NodeId node, const HostPort& address, const Credentials& credentials,
                                                Deadline deadline) {
  ClientConnection connection = TRY(Begin(node, address, BeginConnect(address), credentials));
  TRY(connection.Greet(deadline));
  return connection;
}

Result<ClientConnection> ClientConnection::Begin(NodeId node, const HostPort& address, Result<Fd> socket,
                                                 const Credentials& credentials) {
  ClientConnection connection;
  connection.where_ = fmt::format("node {} at {}", ToString(node), address.ToString());
  if (!socket) return std::unexpected(connection.CannotConnect(socket.error()));
  connection.stream_ =
      std::make_unique<BlockingStream>(std::make_unique<TlsStream>(*std::move(socket), credentials, node));
  return connection;
}

Result<> ClientConnection::Greet(Deadline deadline, std::chrono::milliseconds patience) {
  stream_->Limit(deadline, patience);
  const Result<> exchanged = ExchangeHellos();
  return exchanged ? exchanged : std::unexpected(CannotConnect(exchanged.error()));
}

Result<> ClientConnection::ExchangeHellos() {
  if (!hello_) {
    TRY(stream_->Handshake());
    TRY(Send(*stream_, FrameKind::kHello, Hello(Channel{}).body));
    hello_ = std::make_unique<FrameReader>();
  }
  // In TLS 1.3 a client learns that its certificate was rejected only when it first reads.
  const WireFrame hello = TRY(Receive(*stream_, *hello_));
  hello_.reset();
  if (CheckHello(hello, kRevokedGreeting)) return CredentialRevoked();
  return CheckHello(hello);
}

Error ClientConnection::CannotConnect(const Error& why) const {
  return Fail(why.kind, why.code, "cannot connect to {}: {}", where_, why.message).error();
}

bool ClientConnection::HasNews() const { return HasBytesWaiting(stream_->socket()); }

Result<Bytes> ClientConnection::Call(ByteView request, Deadline deadline, std::chrono::milliseconds patience) {
  if (request.size() > kMaxMessageBytes) {
    return Fail(ErrorKind::kBadInput, "a request of {} bytes is more than a node accepts", request.size());
  }
  stream_->Limit(deadline, patience);
  return Ask(*stream_, where_, FrameKind::kRequest, request);
}

Result<NodeStatus> ClientConnection::Probe(Deadline deadline) {
  stream_->Limit(deadline, kPatience);
  return Decode<NodeStatus>(TRY(Ask(*stream_, where_, FrameKind::kProbe, {})), "status of a node");
}

void ClientConnection::Interrupt() { stream_->Interrupt(); }

}  // namespace tine
