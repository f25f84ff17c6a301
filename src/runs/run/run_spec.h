#pragma once

#include <chrono>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/ids.h"
#include "execute/task/spec.h"

namespace tine {

// The root's fork of one of its children, or its join of that child.
struct Milestone {
  std::uint32_t child = 0;  // k, for 0.k.
  bool joined = false;
  TINE_FIELDS(child, joined)
  TINE_ADDED_FIELDS()
};

// Marks a rerun whose only purpose is its trail. It is stopped at `end`, is in no list, and is removed along with the
// run that it is of, or when that gets another. Only a cluster makes them.
struct Excerpt {
  RunId of{};
  Milestone end;
  TINE_FIELDS(of, end)
  TINE_ADDED_FIELDS()
};

// Where a job came from, so that any command that fetches its files knows what they may replace. It is empty in a run
// of an earlier release. See tools/cli/provenance.h.
struct Provenance {
  std::uint64_t origin = 0;      // A digest of the paths of the program and the list.
  bool has_chosen_name = false;  // The default, such as Vtb, is many jobs'.
  // Digests of the real paths of the earlier outputs that the job is made from, or of folders above those. In order.
  std::vector<std::uint64_t> sources;
  TINE_FIELDS(origin, has_chosen_name, sources)
  TINE_ADDED_FIELDS()
};

// What --label gave, such as the commit.
using Labels = std::map<std::string, std::string>;

// All that a client says when it submits a run. Only `job` and `given_log` can affect the answer.
struct RunSpec {
  static constexpr std::size_t kMaxNameBytes = 256;    // Every list of runs has it.
  static constexpr std::size_t kMaxLabelBytes = 1024;  // Of all its labels, with one byte more for each.

  JobSpec job;
  // With --input-log: the other run's InputLog, from which every logged value is taken. `job.seed` is that run's too.
  std::optional<FileRef> given_log;

  std::string name;
  std::string user;
  std::int32_t priority = 0;  // Among the user's own runs, higher goes first.
  std::uint32_t weight =
      1;  // The user's share of a busy cluster, against others'. The cluster sets it, as it does `user`.
  std::chrono::milliseconds submit_time{};           // Since 1970.
  std::optional<std::chrono::milliseconds> timeout;  // The run is aborted if it has run for this long.

  // The client stays, and serves the root's stdin and the --live files. Otherwise stdin is empty.
  bool attended = false;
  std::vector<std::string> live_names;

  std::optional<std::uint64_t>
      trail_bytes;  // The most that its Trail may take. By default, its processor time decides.
  std::optional<Excerpt> excerpt;
  bool verify = false;              // It has an answer only if a replay on other nodes gives the same.
  std::uint32_t most_failures = 0;  // Unless it is 0, a list's run is aborted once so many of its tests have failed.

  // These only label it, for reports.
  std::string night;
  std::uint32_t test_count = 0;  // 0 unless the job is a list of tests.
  std::string choice;            // The flags that chose among the list's tests, cut to kMaxNameBytes.
  Labels labels;
  std::optional<RunId> baseline;  // What its failures are compared with, in place of its job's last run.
  bool has_waivers = false;
  bool is_gate = false;     // It was run with --fail-on new.
  std::uint64_t place = 0;  // Tells apart the jobs that have one default name. See tools/cli/job_place.h.

  // Whose members may read it, besides its `user` and the administrator. The cluster sets it. Nothing, as in a run of
  // an earlier level, which is in no group.
  std::optional<std::vector<std::string>> groups;
  Provenance provenance;

  TINE_FIELDS(job, given_log, name, user, priority, weight, submit_time, timeout, attended, live_names, trail_bytes,
              excerpt)
  TINE_ADDED_FIELDS(verify, night, test_count, choice, groups, provenance, labels, baseline, has_waivers, most_failures,
                    is_gate, place)

  // What must be stored before the run can start: the program, the inputs and the given log.
  std::vector<FileRef> Files() const;
  Result<> CheckName() const;
};

}  // namespace tine
