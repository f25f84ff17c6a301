#pragma once

#include <optional>
#include <set>
#include <stop_token>

#include "cluster/catalog/courier.h"
#include "cluster/config/config.h"
#include "net/client_connection.h"
#include "net/timeout_scale.h"

namespace tine {

// A client's line to a cluster: a connection to any one node, and to another when that one dies, hangs or cannot help.
// Every request may be made twice without harm. For one thread at a time.
class ClusterLink : public Courier {
 public:
  // Gives the encoded reply to an encoded request.
  using Door = std::function<Bytes(ByteView request)>;

  explicit ClusterLink(ClientConfig config);
  // For a client inside node `self`. It has no other node to turn to, and so tries nothing twice.
  ClusterLink(NodeId self, Door door);

  // kUnavailable once no node has been able to answer for a while; at once, if none was ever reached.
  template <class Request>
  Result<typename Request::Reply> Call(Request request) {
    const Bytes bytes = EncodeRequest(UserRequest(std::move(request)));
    // These are how a cluster that has lost its configuration is given it again.
    constexpr bool kAnyNodeWillDo = std::is_same_v<Request, ReadConfig> || std::is_same_v<Request, WriteConfig> ||
                                    std::is_same_v<Request, RecoverEtcd>;
    std::optional<Deadline> give_up;
    while (true) {
      const Result<Bytes> encoded = CallOnce(bytes, /*first_try=*/!give_up, kAnyNodeWillDo);
      auto reply = encoded ? DecodeReply<typename Request::Reply>(*encoded) : std::unexpected(encoded.error());
      if (reply || reply.error().kind != ErrorKind::kUnavailable) return reply;
      if constexpr (std::is_same_v<Request, FindRun>) {
        if (encoded && give_up && Passed(*give_up)) {
          if (std::optional<RunEntry> found = Search(request)) return *std::move(found);
        }
      }
      TRY(MoveOn(reply.error(), give_up));
    }
  }

  // One try, for what can be done without. If it fails, later calls are still made.
  template <class Request>
  Result<typename Request::Reply> Try(Request request) {
    const Bytes bytes = EncodeRequest(UserRequest(std::move(request)));
    const Result<Bytes> encoded = CallOnce(bytes, /*first_try=*/false, /*any_node_will_do=*/false);
    if (!encoded) Switch();
    return DecodeReply<typename Request::Reply>(TRY(encoded));
  }

  std::unique_ptr<Courier> Clone() const override;

  // Leaves this node for another, which may be able to reach what this one cannot.
  void Switch();
  // For a long wait, to be called often. Now and then it asks the node how it is, and switches if it is out of touch
  // with the cluster: such a node goes on giving the old news of a lead that has been replaced.
  void SwitchIfCutOff();
  // Switches after a failed try, or returns its error if it is time to give up. `give_up` starts out empty.
  Result<> MoveOn(const Error& error, std::optional<Deadline>& give_up);
  // Whether blobs are asked even of a node that is slow or has failed. At first they are.
  void SetInsisting(bool insists) { insists_ = insists; }
  // A holder is sent none of that run's files again, though the user has never uploaded them.
  void SetSourceRun(RunId run) { source_run_ = run; }
  // Between these two, calls are tried for longer, but give kCancelled rather than try again once `stop` is requested.
  void BeginWait(std::stop_token stop);
  void EndWait();
  // Even if it has given up, the next call tries afresh.
  void Revive() { lost_.reset(); }
  // Whether any node has replied, if only with an error, for as long as a wait is patient.
  bool has_heard_a_node_lately() const { return !Passed(heard_until_); }
  const ClientConfig& config() const { return config_; }
  // The node that the last call went to.
  NodeId node() const { return nodes_.front(); }

 private:
  // One says little of the cluster: a host that has been removed may now serve another.
  struct Refusals {
    std::vector<NodeId> nodes;
    Error last;
  };

  // A node whose host took the connection, and which has not finished the handshake in time. It is slow or paused.
  struct Late {
    NodeId node{};
    ClientConnection connection;
    Deadline dialled;
  };

  std::vector<Bytes> Exchange(std::span<const NodeId> nodes, PeerRequest request) override;
  Result<Bytes> CallOnce(ByteView request, bool first_try, bool any_node_will_do);
  // The last try at a FindRun.
  std::optional<RunEntry> Search(FindRun request);
  Result<> Connect();
  // Moves each node that refuses us from `nodes_` to `refusals`, or it could be the first to answer at every dial.
  Result<> Sweep(Refusals& refusals);
  // A node that has missed a change of the cluster, or lost it with its disk, may take itself for all of it. Then it
  // would deny runs, and acknowledge others with too few copies.
  Result<> CheckNodeIsCurrent();
  // Sets `accepted` if a node took the connection, whatever came of the handshake.
  Result<ClientConnection> Dial(std::size_t count, Deadline deadline, bool& accepted, std::vector<Late>& late);
  // Goes on with one that has spoken since, if there is any, and puts its node first.
  std::optional<Result<ClientConnection>> Resume(std::vector<Late>& late);
  // A node has answered what it was asked then. If that was slow, so will the rest be.
  void NotePace(Deadline asked);
  bool PassesOver(ClientConnection& connection, Deadline deadline);
  // Adds for whom etcd is waiting, if one of its members says.
  Error Explained(Error error) const;

  const ClientConfig config_;
  const Door door_;
  std::vector<NodeId> nodes_;  // In the order in which they are tried.
  std::optional<ClientConnection> connection_;
  std::uint64_t generation_of_node_ = 0;  // As far as it has said on this connection.
  std::set<NodeId> passed_over_;
  Deadline next_check_;  // For SwitchIfCutOff.
  Deadline heard_until_;
  bool insists_ = true;
  RunId source_run_{};
  bool ever_connected_ = false;
  std::optional<Error> lost_;  // Once it has given up, it does so at once.
  std::chrono::seconds patience_;
  TimeoutScale scale_;
  std::stop_token stop_;
};

}  // namespace tine
