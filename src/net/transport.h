#pragma once

#include <cstdint>
#include <functional>

#include "base/bytes.h"
#include "base/error.h"
#include "base/ids.h"
#include "net/deadline.h"
#include "net/timeout_scale.h"

namespace tine {

inline constexpr std::size_t kMaxMessageBytes = 128 << 20;

// Whom a message is for. Bulk channels have connections and threads of their own, so the others never wait behind them.
enum class Channel : std::uint8_t {
  kEtcd,         // Between the nodes that run etcd members.
  kSchedule,     // Tasks, results, and requests for blobs.
  kCatalog,      // Runs and their logs.
  kHealth,       // Probes.
  kBlobs,        // Bulk: blobs for running tasks.
  kCatalogBulk,  // Bulk: copies of what is saved.
  kLast = kCatalogBulk,
};

constexpr bool IsBulk(Channel channel) { return channel >= Channel::kBlobs; }

// What a transport knows of a peer without asking it.
struct Contact {
  Deadline heard = Deadline::min();  // When its last message came, on any channel.
  bool is_connecting = false;        // Some message to it waits for a connection.
};

// Messages between nodes. Each arrives whole and at most once, or not at all. Those of one channel keep their order,
// except across a change of connection.
//
// Handlers run on the transport's few threads, several at once, and never inside Send. They must not wait for anything.
// Register them all before the transport starts, and stop it before destroying what they use.
class Transport {
 public:
  using Handler = std::function<void(NodeId from, Bytes message)>;
  using LossHandler = std::function<void(NodeId peer)>;

  virtual ~Transport() = default;

  virtual NodeId self() const = 0;
  // The node's.
  virtual TimeoutScale timeout_scale() const { return {}; }
  virtual Contact ContactWith(NodeId /*node*/) { return {}; }

  // From any thread, to any node, this one included. Never blocks.
  virtual void Send(NodeId to, Channel channel, Bytes message) = 0;

  // Finds out whether a new connection to `node` could be made, and leaves those that there are alone. Calls `done`,
  // which must not wait, once by the deadline; unless the transport stops first. kNotFound if its host refuses.
  virtual void TestDial(NodeId /*node*/, Deadline /*deadline*/, std::function<void(Result<>)> done) { done({}); }

  // A channel has one handler.
  virtual void Listen(Channel channel, Handler handler) = 0;

  // Adds a handler for the hint that messages to or from `peer` may have been lost: its connection broke or was refused
  // (milliseconds after it is killed), it left what we sent unanswered for some seconds, or its queue overflowed. The
  // peer may well be alive. Closing an idle connection loses nothing and gives no hint.
  virtual void OnLoss(LossHandler handler) = 0;
};

}  // namespace tine
