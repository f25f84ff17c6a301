#include "tools/dashboard/node_site.h"

#include "tools/client/cluster_service.h"
#include "tools/dashboard/metrics.h"
#include "tools/dashboard/site.h"

namespace tine {

Node::Web NodeSite(NodeId self) {
  return [self, site = std::make_shared<Site>()](Node& node, BlockingStream& stream) {
    const auto& user = std::get<std::string>(stream.peer());
    // An error is the client's own, or its going away.
    std::ignore = ServeHttp(AsHttpStream(stream), [&](std::string_view path) {
      if (path == "/metrics") return Metrics(node.status(), node.load());
      return site->Get(path, {user, ToString(self)},
                       *ClusterFromInside(self, std::bind_front(&Node::Ask, &node, user)));
    });
  };
}

}  // namespace tine
