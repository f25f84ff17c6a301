#pragma once

#include "cluster/node/catalog.h"

namespace tine {

// Leaves those that the reader may see of the diagnoses of a run of `owner`'s: the best about each task. The
// administrator, whose backups must have them all, is left the others too, after those.
void ShowOnlyReadable(const User& reader, const std::string& owner, std::vector<Diagnosis>& diagnoses);

// After those runs have been given to other users or groups. It reads every run's entry.
Result<> NoteReadersInDiagnoses(const Catalog& catalog, const std::map<RunId, Ownership>& owners);

// Adds it to the run's entry, and to its holders' copies of that, under that user's name.
Result<Done> KeepDiagnosis(const Catalog& catalog, const User& user, SaveDiagnosis request);

}  // namespace tine
