#pragma once

#include "cluster/node/node.h"

namespace tine {

// What a node serves over HTTP: its own /metrics, and the Site of the whole cluster.
Node::Web NodeSite(NodeId self);

}  // namespace tine
