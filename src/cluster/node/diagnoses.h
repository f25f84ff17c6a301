#pragma once

#include "cluster/node/catalog.h"

namespace tine {

// Adds it to the run's entry, under that user's name.
Result<Done> KeepDiagnosis(const Catalog& catalog, const User& user, SaveDiagnosis request);

}  // namespace tine
