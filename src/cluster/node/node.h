#pragma once

#include <memory>
#include <stop_token>

#include "base/worker_pool.h"
#include "cluster/catalog/node_load.h"
#include "cluster/config/config.h"
#include "net/blocking_stream.h"
#include "net/node_status.h"

namespace tine {

class CrashLog;
class NodeNetwork;
class Roles;

// One node of a cluster: it computes tasks, leads runs, keeps its share of saved runs, and answers clients.
// Destroying it stops it, and other nodes take over what it led.
class Node {
 public:
  // Of its tasks, as it stops. The systemd unit kills the node after 20 s, and Slurm after 30.
  static constexpr std::chrono::seconds kLongestSaving{10};

  // Answers a user who speaks HTTP to the node's port. Called from a few threads, and may block.
  using Web = std::function<void(Node& node, BlockingStream& stream)>;
  using MakeDigest =
      std::function<Result<Bytes>(RunId run, const std::function<Bytes(ByteView)>& door)>;  // See Digester.

  // Does not wait for etcd, so that a node whose cluster is gone can still give out what it keeps.
  static Result<std::unique_ptr<Node>> Start(const NodeConfig& config, Web web, MakeDigest make_digest);
  ~Node();

  // For the Web. `Ask` gives what that user's own client would get for an encoded UserRequest, and blocks.
  Bytes Ask(const User& user, ByteView request, std::optional<Deadline> give_up = {});
  Result<> CheckNotRevoked(const User& user);
  // Whether it is one of the few whose metrics tell of the whole cluster.
  bool speaks_for_cluster() const;
  NodeStatus status() const;
  NodeLoad load() const;

  // Whether the cluster has removed it, so that it has nothing more to do.
  bool removed() const;
  // See NodeNetwork::CheckLevel.
  Result<> CheckLevel() const;

 private:
  Node(std::unique_ptr<NodeNetwork> network, std::unique_ptr<Roles> roles, Web web);
  void Accept(std::shared_ptr<BlockingStream> stream);

  std::unique_ptr<NodeNetwork> network_;
  std::unique_ptr<Roles> roles_;
  std::unique_ptr<CrashLog> crash_log_;
  const Web web_;
  std::stop_source stop_web_;
  WorkerPool web_threads_;
};

}  // namespace tine
