#pragma once

#include <stop_token>

#include "cluster/node/catalog.h"

namespace tine {

// A holder's side of repair. See MendRuns.
MendRuns::Reply Mend(const Catalog& catalog, const MendRuns& request, const std::stop_token& stop);

}  // namespace tine
