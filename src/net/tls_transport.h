#pragma once

#include <chrono>
#include <functional>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "base/error.h"
#include "net/credentials.h"
#include "net/host_port.h"
#include "net/node_status.h"
#include "net/transport.h"

namespace tine {

class BlockingStream;

inline constexpr std::size_t kMaxRequestBytes = 4 << 20;

// A request from a ClientConnection, which sends no other until this one is answered.
struct ClientRequest {
  User user;  // From its certificate.
  Bytes bytes;
  std::function<void(Bytes)> reply;  // Call it once, at any time, from any thread.
  std::function<bool()> connected;   // False once nobody is waiting for the reply.
  // For a request whose reply may be that large. Calls `begin`, on this thread, once the replies that are on their way
  // leave room for it; or never, if the client has gone by then.
  std::function<void(std::size_t reply_bytes, std::function<void()> begin)> await_room =
      [](std::size_t /*reply_bytes*/, const std::function<void()>& begin) { begin(); };
  bool was_too_large = false;  // It passed `max_request_bytes`, so `bytes` were not kept.
};

struct TransportOptions {
  HostPort listen;
  std::vector<HostPort> nodes;  // By id.
  unsigned bulk_threads = 2;    // One more serves the other channels, and another makes connections.

  std::string greeting;  // Names the cluster. A node that has another is hung up on.
  // Likewise a node or a client that has none of these. It is called for each new connection, on any thread.
  std::function<LevelRange()> levels = OwnLevels;

  // Beyond this many, the connections to nodes that were used least recently are closed as soon as they are quiet.
  std::size_t max_node_connections = 2048;
  std::size_t max_client_connections = 2048;  // The last quarter are kept for users who have few.
  std::size_t max_handshakes = 1024;          // At once, with those who dial. Each may take 256 KiB.
  std::size_t max_request_bytes = kMaxRequestBytes;
  std::size_t max_request_bytes_at_once = 256 << 20;  // Beyond this, large ones wait before they are read.
  std::size_t max_queued_bytes_per_connection = 256 << 20;
  std::size_t max_queued_bytes = 1 << 30;  // Beyond this in all, a bulk connection queues one message only.

  // A connection is looked at once a beat. Counting beats, not time, a node that was paused blames nobody else.
  std::chrono::milliseconds beat{1000};
  unsigned silent_beats = 8;  // Until a peer that owes an answer is given up; times the `timeout_scale`.
  unsigned idle_beats = 60;   // Until an unused connection is closed.
  TimeoutScale timeout_scale;

  double ScaledSilentBeats() const { return silent_beats * timeout_scale.factor(); }
  // For a connection that has been silent for longer. A timeout ends the requests that wait, but it ends the connection
  // only if that may be at fault, or after a long time.
  bool IsWorthKeeping(int socket, unsigned beats) const;
};

// The Transport of a real node: TCP with mutual TLS, connecting on demand. Its port serves clients too.
class TlsTransport : public Transport {
 public:
  // Takes the port, and answers nobody until Start. `credentials` are a node's.
  static Result<std::unique_ptr<TlsTransport>> Open(TransportOptions options, Credentials credentials);

  // As with Transport's handlers: register these before Start, and do not wait in them.
  virtual void ServeClients(std::function<void(ClientRequest)> handler) = 0;
  // Gets each connection on which a user has begun to speak HTTP. It must not outlive the transport.
  virtual void ServeHttp(std::function<void(std::shared_ptr<BlockingStream>)> handler) = 0;
  // The transport fills in the counts of bytes, messages and connections.
  virtual void ServeProbes(std::function<NodeStatus()> handler) = 0;
  // What a probe would be told.
  virtual NodeStatus Status() = 0;

  // Replaces TransportOptions::nodes, of which none is dropped. The `banned` are hung up on, and never spoken to again.
  virtual void SetNodes(std::vector<HostPort> nodes, std::set<NodeId> banned) = 0;
  // The transient nodes that it talks to. It hangs up on one that is no longer listed, or is at another address.
  virtual void SetTransients(std::map<NodeId, HostPort> transients) = 0;

  // Hangs up on the users whom these cover, and turns them away from now on.
  virtual void SetRevocations(Revocations revocations) = 0;

  // Whether a node that it dialled has said that this one is among its `banned`.
  virtual bool is_banned() const = 0;

  virtual void Start() = 0;
  // Once it returns no handler is running or will run, and sending and replying do nothing.
  virtual void Stop() = 0;
};

}  // namespace tine
