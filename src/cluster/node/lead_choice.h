#pragma once

#include "cluster/node/peers.h"

namespace tine {

// Who should lead a new run: of the few best ranked nodes, the one with fewest to lead for its speed. One that is
// slow to say is passed over. `view` has a live node. It blocks for a moment.
Member ChooseLead(Peers& peers, const ClusterView& view, RunId run);

}  // namespace tine
