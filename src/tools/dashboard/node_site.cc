#include "tools/dashboard/node_site.h"

#include <list>

#include "cluster/catalog/courier.h"
#include "tools/client/cluster_service.h"
#include "tools/dashboard/metrics.h"
#include "tools/dashboard/site.h"

namespace tine {
namespace {

// A Site remembers what it has read, so no two users share one. Thread-safe.
class SitesByUser {
 public:
  std::shared_ptr<Site> Of(const User& user) {
    constexpr std::size_t kMostKept = 8;
    const MutexLock lock(mutex_);
    const auto found = std::ranges::find(sites_, user, &Kept::first);
    if (found == sites_.end()) {
      sites_.emplace_front(user, std::make_shared<Site>());
    } else {
      sites_.splice(sites_.begin(), sites_, found);
    }
    if (sites_.size() > kMostKept) sites_.pop_back();
    return sites_.front().second;
  }

 private:
  using Kept = std::pair<User, std::shared_ptr<Site>>;
  Mutex mutex_;
  std::list<Kept> sites_ GUARDED_BY(mutex_);  // The last to be used comes first.
};

// Nothing if the cluster cannot tell in time: the node's own metrics matter most just then.
ShowUsage::Reply AskForUsage(Node& node, const User& user) {
  if (!node.speaks_for_cluster() || !node.status().ready) return {};
  const Bytes reply = node.Ask(user, EncodeRequest(UserRequest(ShowUsage())), After(std::chrono::seconds(2)));
  return DecodeReply<ShowUsage::Reply>(reply).value_or(ShowUsage::Reply());
}

// As `tine cluster status` puts it.
Error WhyNotReady(NodeId self, const NodeStatus& status) {
  std::string message = fmt::format("{} is up, but not ready", ToString(self));
  for (const std::string& reason : {status.waiting, status.trouble}) {
    if (!reason.empty()) message += "; " + reason;
  }
  return Fail(ErrorKind::kUnavailable, "{}", message).error();
}

}  // namespace

Node::Web NodeSite(NodeId self) {
  return [self, sites = std::make_shared<SitesByUser>()](Node& node, BlockingStream& stream) {
    const User& user = stream.user();
    // An error is the client's own, or its going away.
    std::ignore = ServeHttp(AsHttpStream(stream), [&](std::string_view path) {
      if (const Result<> valid = node.CheckNotRevoked(user); !valid) return HttpResponse::For(valid.error());
      if (path == "/metrics") return Metrics(node.status(), node.load(), AskForUsage(node, user));
      const auto ask = [&](ByteView request) { return node.Ask(user, request); };
      HttpResponse page = sites->Of(user)->Get(path, {user.name, ToString(self)}, *ClusterFromInside(self, ask));
      if (page.status != 503 && path != "/api/nodes") return page;
      // Without etcd, its list of live nodes is old.
      const NodeStatus status = node.status();
      return status.ready ? page : HttpResponse::For(WhyNotReady(self, status));
    });
  };
}

}  // namespace tine
