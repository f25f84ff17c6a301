#pragma once

#include <functional>

#include "base/mutex.h"
#include "cluster/catalog/courier.h"

namespace tine {

// A transient node's line to the cluster, in place of etcd. It asks one standing node, and another after each failure.
// Thread-safe; calls block, one at a time.
class TransientLink {
 public:
  // One try at an encoded UserRequest, with the pool's credential.
  using Call = std::function<Result<Bytes>(NodeId node, const HostPort& address, const Bytes& request)>;

  TransientLink(ClusterConfig cluster, etcd::Transient self, Call call);

  // It fails with kBadInput only once several nodes in a row have refused: one may by now serve another cluster.
  template <class Request>
  Result<typename Request::Reply> Ask(Request request) {
    const MutexLock lock(mutex_);
    return AskLocked(std::move(request));
  }

  struct News {
    NodeId id{};
    ClusterConfig cluster;
    Neighbourhood neighbourhood;
    bool cannot_be_dialled = false;  // By the last standing node that tried.
  };
  // One try. Whether there is other news() than before.
  Result<bool> Report(ReportTransient::Purpose purpose);
  News news() const;

 private:
  template <class Request>
  Result<typename Request::Reply> AskLocked(Request request) REQUIRES(mutex_) {
    const NodeId node = ChooseNode();
    const Result<Bytes> bytes =
        call_(node, news_.cluster.address(node), EncodeRequest(UserRequest(std::move(request))));
    auto reply = bytes ? DecodeReply<typename Request::Reply>(*bytes) : std::unexpected(bytes.error());
    if (!reply) return std::unexpected(MoveOn(std::move(reply).error()));
    refusals_ = 0;
    return reply;
  }
  void OnDialled(const std::string& problem) REQUIRES(mutex_);
  NodeId ChooseNode() REQUIRES(mutex_);
  Error MoveOn(Error error) REQUIRES(mutex_);

  const Call call_;
  mutable Mutex mutex_;
  ReportTransient report_ GUARDED_BY(mutex_);
  News news_ GUARDED_BY(mutex_);
  std::optional<NodeId> node_ GUARDED_BY(mutex_);
  std::vector<NodeId> untried_ GUARDED_BY(mutex_);  // The next is last.
  unsigned refusals_ GUARDED_BY(mutex_) = 0;
};

}  // namespace tine
