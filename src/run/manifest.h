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

// In a cluster, a run's files are spread over several nodes. This is what one of them keeps.
struct Share {
  std::vector<FileRef> files;  // None is empty, and none comes twice.
  Bytes entry;                 // The cluster's description of the run, which says where the rest is.
  TINE_FIELDS(files, entry)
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
  std::optional<Share> share;  // In a node's vault, this stands in place of all the above but `id`.
  TINE_FIELDS(id, epoch, spec, record, input_log, acknowledged, replicas, share)

  // Every file that it names, other than empty ones, once each.
  std::vector<FileRef> Files() const;
  RunSummary Summary() const { return {id, spec.name, spec.user, spec.submit_time, record.status, acknowledged}; }
};

}  // namespace tine
