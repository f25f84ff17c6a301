// The names that a run's tasks gave their children, with ForkOptions::name. A list has its tests' names itself.
#pragma once

#include "runs/run/record.h"

namespace tine {

// A run has those of its root's children from their fork on, and deeper ones once the root has joined their ancestor.
Result<std::vector<ForkNames>> ReadForkNames(const RunRecord& record, BlobSource& source);

// The same, by TaskId::Name. Several tasks may have one name.
Result<std::map<TaskId, std::string>> ReadTaskNames(const RunRecord& record, BlobSource& source);

}  // namespace tine
