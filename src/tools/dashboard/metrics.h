#pragma once

#include "cluster/catalog/messages.h"
#include "net/node_status.h"
#include "tools/dashboard/http.h"

namespace tine {

// One node's own, in Prometheus's text format. But for `usage`, they need neither etcd nor any other node.
HttpResponse Metrics(const NodeStatus& status, const NodeLoad& load, const ShowUsage::Reply& usage);

}  // namespace tine
