#pragma once

#include <chrono>
#include <optional>
#include <string>
#include <vector>

#include "task/spec.h"

namespace tine {

// All that a client says when it submits a run. Only `job` and `given_log` can affect the answer.
struct RunSpec {
  JobSpec job;
  // With --input-log: the other run's InputLog, from which every logged value is taken. `job.seed` is that run's too.
  std::optional<FileRef> given_log;

  std::string name;
  std::string user;
  std::chrono::milliseconds submit_time{};           // Since 1970.
  std::optional<std::chrono::milliseconds> timeout;  // The run is aborted if it has run for this long.

  // The client stays, and serves the root's stdin and the --live files. Otherwise stdin is empty.
  bool attended = false;
  std::vector<std::string> live_names;

  std::optional<std::uint64_t>
      trail_bytes;  // The most that its Trail may take. By default, its processor time decides.

  TINE_FIELDS(job, given_log, name, user, submit_time, timeout, attended, live_names, trail_bytes)

  // What must be stored before the run can start: the program, the inputs and the given log.
  std::vector<FileRef> Files() const;
};

// True if `name`, put after a folder's path, stays inside that folder.
bool IsPlainRelativeName(std::string_view name);

}  // namespace tine
