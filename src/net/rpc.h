#pragma once

#include <condition_variable>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <set>
#include <thread>

#include "base/error.h"
#include "net/deadline.h"
#include "net/transport.h"

namespace tine {

// Requests and replies between nodes, on a channel that it has to itself. Nothing is retried. A call that fails may
// still have been served.
//
// A reply can be lost on a connection that the caller never hears of again. So it asks after a call that takes long.
class Rpc {
 public:
  // To be called at most once, at any time, from any thread.
  using Reply = std::function<void(Bytes reply)>;
  // Runs on a thread of the transport.
  using Handler = std::function<void(NodeId from, Bytes request, Reply reply)>;
  using Callback = std::function<void(Result<Bytes> reply)>;

  Rpc(Transport& transport, Channel channel, Handler handler,
      std::chrono::milliseconds inquiry_period = std::chrono::seconds(5));
  ~Rpc();

  // Calls `done` exactly once, and it must not wait for anything. The error is kUnavailable, at the deadline or as soon
  // as the transport hints at a loss or the peer says that it is not serving the call; or kCancelled.
  void Call(NodeId to, Bytes request, Deadline deadline, Callback done);
  // Blocks, so not for a handler.
  Result<Bytes> Call(NodeId to, Bytes request, Deadline deadline);

  // Fails every call, now and from now on, with kCancelled.
  void Cancel();

 private:
  enum class CallId : std::uint64_t {};
  struct Pending {
    NodeId to;
    Deadline deadline;
    Deadline next_look;  // Its deadline, or its next inquiry.
    Callback done;
  };
  struct Serving;

  void OnMessage(NodeId from, Bytes message);
  void FailCallsTo(NodeId peer);
  void ExpireCalls();
  Callback TakeLocked(CallId id);

  Transport& transport_;
  const Channel channel_;
  const Handler handler_;
  const std::chrono::milliseconds inquiry_period_;
  const std::shared_ptr<Serving> serving_;  // A Reply may outlive this.

  std::mutex mutex_;
  std::condition_variable wake_;
  std::uint64_t next_id_;  // Starts at random, so that a reply to an earlier process matches nothing.
  std::map<CallId, Pending> pending_;
  std::set<std::pair<Deadline, CallId>> by_next_look_;
  Deadline next_wake_ = Deadline::max();
  bool cancelled_ = false;
  std::jthread timer_;
};

}  // namespace tine
