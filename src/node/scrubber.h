#pragma once

#include <stop_token>

#include "node/catalog.h"

namespace tine {

// First fetches whatever this node should be keeping and lacks, as it will if its disk is empty or old. Then reads all
// that it keeps, over and over but for a small part of the time, and mends what is damaged. Both take from the other
// holders. Returns when `stop` is requested.
void Scrub(const Catalog& catalog, const std::stop_token& stop);

}  // namespace tine
