#pragma once

#include <vector>

#include "base/ids.h"
#include "runs/run/diagnosis.h"
#include "runs/run/record.h"
#include "runs/run/run_spec.h"

namespace tine {

// Runs have the same one if they have one user, one name, one place and one choice of tests.
enum class JobKey : std::uint64_t {};

// One line of `tine ls`.
struct RunSummary {
  RunId id{};
  std::string name;
  std::string user;
  std::int32_t priority = 0;
  std::chrono::milliseconds submit_time{};
  RunStatus status = RunStatus::kQueued;
  bool acknowledged = false;
  Gist gist;
  std::string night;
  std::uint32_t test_count = 0;
  std::string choice;
  std::optional<std::vector<std::string>> groups;
  std::chrono::milliseconds start_time{};  // When `gist.wall_time` began, if a cluster ran it. Otherwise zero.
  Labels labels;
  std::optional<RunId> baseline;
  bool has_waivers = false;
  std::vector<Diagnosis> diagnoses;
  bool is_gate = false;
  std::uint64_t place = 0;
  std::uint64_t origin = 0;  // Its provenance's, if it has a `place`.
  TINE_FIELDS(id, name, user, priority, submit_time, status, acknowledged, gist)
  TINE_ADDED_FIELDS(night, test_count, choice, groups, start_time, labels, baseline, has_waivers, diagnoses, is_gate,
                    place, origin)

  static RunSummary Of(RunId id, const RunSpec& spec, RunStatus status, bool acknowledged, Gist gist);
  JobKey job_key() const;
  bool has_named_tests() const { return test_count > 0 || gist.has_names; }
  // Of one that has ended.
  std::chrono::milliseconds end_time() const {
    const auto took = std::chrono::floor<std::chrono::milliseconds>(gist.wall_time);
    return std::min(std::max(submit_time, start_time), std::chrono::milliseconds::max() / 2) + std::max(took, {});
  }
};

// In a cluster, a run's files are spread over several nodes. This is what one of them keeps.
struct Share {
  std::vector<FileRef> files;     // None is empty, and none comes twice.
  Bytes entry;                    // The cluster's description of the run, which says where the rest is.
  std::vector<FileRef> progress;  // Those of `files` that only an open run's progress needs.
  TINE_FIELDS(files, entry)
  TINE_ADDED_FIELDS(progress)
};

// What a run keeps so that one task or step can be reached without running all the rest. It is only a cache: there is
// one copy, and any part of it may be missing. docs/formats/trail.md describes it.
struct Trail {
  FileRef journal;  // The root's events.
  FileRef index;
  FileRef blobs;
  TINE_FIELDS(journal, index, blobs)
  TINE_ADDED_FIELDS()

  // Those that are not empty.
  std::vector<FileRef> Files() const;
  std::uint64_t size_bytes() const { return journal.size + index.size + blobs.size; }
};

// In TINE_HOME: where a run that has not ended keeps its tasks that have, in case its process dies.
struct Unfinished {
  FileRef progress;            // A SavedProgress.
  std::vector<FileRef> files;  // All that this needs.
  std::string nodes_folder;    // Or else, with --nodes, their folder's name in the scratch folder.
  TINE_FIELDS(progress, files, nodes_folder)
  TINE_ADDED_FIELDS()
  bool Valid() const { return !nodes_folder.contains('/') && !nodes_folder.starts_with('.'); }
};

// A run that describes itself: with the files that it names, this is all that `wait` or a replay needs.
struct Manifest {
  RunId id{};
  Epoch epoch{};  // Of the lead that wrote it.
  RunSpec spec;
  RunRecord record;
  FileRef input_log;  // Written by InputLog::Save, or `spec.given_log`. An empty file is an empty log.
  Trail trail;
  bool acknowledged = false;
  // Together they have its result and its files. If there are only three, each has them all.
  std::vector<NodeId> replicas;
  std::optional<Share> share;  // In a node's vault, this stands in place of all the above but `id`.
  // Never stored. The cluster has let go of the packs of its tasks that passed, so Files leaves those out.
  bool files_expired = false;
  std::optional<Unfinished> unfinished;
  std::chrono::milliseconds start_time{};  // Never stored. On a cluster, when its first lead began it.
  std::vector<NodeId> input_replicas;      // Never stored. Together they have its program and its inputs.
  std::vector<Diagnosis> diagnoses;
  TINE_FIELDS(id, epoch, spec, record, input_log, trail, acknowledged, replicas, share)
  TINE_ADDED_FIELDS(unfinished, diagnoses)

  // Every file that it names, other than empty ones, once each.
  std::vector<FileRef> Files() const;
  RunSummary Summary() const;
};

}  // namespace tine
