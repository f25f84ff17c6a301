#include "net/client_connection.h"

#include "base/codec.h"
#include "net/blocking_stream.h"
#include "net/frame.h"
#include "net/socket.h"

namespace tine {
namespace {

// Sends one frame, and returns the next that is not a mere sign of life.
Result<WireFrame> Exchange(BlockingStream& stream, FrameKind kind, ByteView body) {
  TRY(stream.Write(WireFrame::HeaderOf(kind, Channel{}, body)));
  TRY(stream.Write(body));
  FrameReader reader;
  while (true) {
    std::optional<WireFrame> frame = TRY(reader.Filled(TRY(stream.Read(reader.Space()))));
    if (frame && frame->kind != FrameKind::kAlive) return *std::move(frame);
  }
}

Result<std::unique_ptr<BlockingStream>> Connect(NodeId node, Result<Fd> socket, const Credentials& credentials,
                                                Deadline deadline) {
  auto stream =
      std::make_unique<BlockingStream>(std::make_unique<TlsStream>(TRY(std::move(socket)), credentials, node));
  stream->Limit(deadline, ClientConnection::kPatience);
  TRY(stream->Handshake());
  // In TLS 1.3 a client learns that its certificate was rejected only when it first reads.
  const WireFrame hello = TRY(Exchange(*stream, FrameKind::kHello, Hello(Channel{}).body));
  if (CheckHello(hello, kRevokedGreeting)) return CredentialRevoked();
  TRY(CheckHello(hello));
  return stream;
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
  return Open(node, address, BeginConnect(address), credentials, deadline);
}

Result<ClientConnection> ClientConnection::Open(NodeId node, const HostPort& address, Result<Fd> socket,
                                                const Credentials& credentials, Deadline deadline) {
  ClientConnection connection;
  connection.where_ = fmt::format("node {} at {}", ToString(node), address.ToString());
  auto stream = Connect(node, std::move(socket), credentials, deadline);
  if (!stream)
    return Fail(stream.error().kind, stream.error().code, "cannot connect to {}: {}", connection.where_,
                stream.error().message);
  connection.stream_ = *std::move(stream);
  return connection;
}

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
