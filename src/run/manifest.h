#pragma once

#include <vector>

#include "base/ids.h"
#include "run/record.h"
#include "run/run_spec.h"

namespace tine {

// One line of `tine ls`.
struct RunSummary {
  RunId id{};
  std::string name;
  std::string user;
  std::chrono::milliseconds submit_time{};
  RunStatus status = RunStatus::kQueued;
  bool acknowledged = false;
  TINE_FIELDS(id, name, user, submit_time, status, acknowledged)
};

// A run that describes itself: with the files that it names, this is all that `wait` or a replay needs.
struct Manifest {
  RunId id{};
  Epoch epoch{};  // Of the lead that wrote it.
  RunSpec spec;
  RunRecord record;
  FileRef input_log;  // Written by InputLog::Save, or `spec.given_log`. An empty file is an empty log.
  bool acknowledged = false;
  std::vector<NodeId> replicas;
  TINE_FIELDS(id, epoch, spec, record, input_log, acknowledged, replicas)

  // Every file that it names, other than empty ones, once each.
  std::vector<FileRef> Files() const;
  RunSummary Summary() const { return {id, spec.name, spec.user, spec.submit_time, record.status, acknowledged}; }
};

}  // namespace tine
