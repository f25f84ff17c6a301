#pragma once

#include "cluster/catalog/node_load.h"
#include "net/node_status.h"
#include "tools/dashboard/http.h"

namespace tine {

// One node's own, in Prometheus's text format. They need neither etcd nor any other node.
HttpResponse Metrics(const NodeStatus& status, const NodeLoad& load);

}  // namespace tine
