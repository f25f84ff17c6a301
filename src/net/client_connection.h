#pragma once

#include <memory>
#include <string>

#include "base/bytes.h"
#include "base/error.h"
#include "base/fd.h"
#include "net/credentials.h"
#include "net/deadline.h"
#include "net/host_port.h"
#include "net/node_status.h"

namespace tine {

class BlockingStream;
class FrameReader;

// A client's connection to one node, for one thread at a time. After any error it is useless: open another.
class ClientConnection {
 public:
  static constexpr std::chrono::seconds kPatience{8};

  // kBadInput if either side rejects the other's credential, which no other node of the cluster would accept either.
  // kUnavailable if the node cannot be reached.
  static Result<ClientConnection> Open(NodeId node, const HostPort& address, const Credentials& credentials,
                                       Deadline deadline);
  // Open in two steps, on a socket that has been dialled. If Greet runs out of time, it may be called again.
  static Result<ClientConnection> Begin(NodeId node, const HostPort& address, Result<Fd> socket,
                                        const Credentials& credentials);
  Result<> Greet(Deadline deadline, std::chrono::milliseconds patience = kPatience);
  // Whether the node has said something since then.
  bool HasNews() const;
  ClientConnection(ClientConnection&&) noexcept;
  ClientConnection& operator=(ClientConnection&&) noexcept;
  ~ClientConnection();

  // A node that is working on a request says so twice a second. So this fails once a node that is paused or cut off has
  // been silent for `patience`, however far away the deadline is.
  Result<Bytes> Call(ByteView request, Deadline deadline, std::chrono::milliseconds patience = kPatience);
  Result<NodeStatus> Probe(Deadline deadline);

  // Makes the call in progress, and any later one, fail. From any thread, or a signal handler.
  void Interrupt();

 private:
  ClientConnection();

  Result<> ExchangeHellos();
  Error CannotConnect(const Error& why) const;

  std::string where_;
  std::unique_ptr<BlockingStream> stream_;
  std::unique_ptr<FrameReader> hello_;  // From when ours is sent until the node's has come.
};

}  // namespace tine
