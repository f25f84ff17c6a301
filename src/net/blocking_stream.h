#pragma once

#include <memory>

#include "net/deadline.h"
#include "net/host_port.h"
#include "net/tls_stream.h"

namespace tine {

// One end of a TLS connection, for a thread that waits. Errors say what happened; the caller adds where.
class BlockingStream {
 public:
  // Returns before the connection is made, so that Handshake can be interrupted.
  static Result<std::unique_ptr<BlockingStream>> Dial(NodeId node, const HostPort& address,
                                                      const Credentials& credentials);
  explicit BlockingStream(std::unique_ptr<TlsStream> tls) : tls_(std::move(tls)) {}

  const Identity& peer() const { return tls_->peer(); }
  const User& user() const { return tls_->user(); }

  // Later calls fail at `deadline`, or when the other side has done nothing for `patience`.
  void Limit(Deadline deadline, std::chrono::milliseconds patience);

  Result<> Handshake();
  // Sends what was written, then fills at least one byte.
  Result<std::size_t> Read(MutableByteView into);
  // May keep some back until Read or Flush.
  Result<> Write(ByteView bytes);
  Result<> Flush();

  // Whether nothing has happened since the last Read, as on an idle connection that is still open.
  bool Quiet() const;
  int socket() const { return tls_->socket(); }

  // Makes the call in progress, and any later one, fail. From any thread, or a signal handler.
  void Interrupt();

 private:
  Result<> Await(short events) const;

  const std::unique_ptr<TlsStream> tls_;
  Deadline deadline_;
  std::chrono::milliseconds patience_{};
};

}  // namespace tine
