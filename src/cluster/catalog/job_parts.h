// How a job is kept, so that its entry is small however many arguments and inputs it has. See docs/formats/catalog.md.
#pragma once

#include "cluster/catalog/run_entry.h"
#include "data/store/memory_blobs.h"

namespace tine {

// A job with more inputs than this keeps them in as many groups.
inline constexpr unsigned kInputGroups = 64;

// An entry has this in place of very many names of live files. Only the client can then say which there are.
inline constexpr const char* kAnyLiveName = "";

// By the file's hash alone, and a group's place goes by its number alone. So runs that share an input share its copies.
PartRole GroupOf(const FileRef& input);
// The file whose place in the cluster the group has. There is no such file.
FileRef LandmarkOf(PartRole group);
// That of the part in which a run keeps one of `spec.Files()`.
PartRole RoleOf(const FileRef& file, const RunSpec& spec);

struct JobParts {
  // `stored` says where the client has put `spec.Files()`, which become the parts' first holders.
  static Result<JobParts> Of(const RunSpec& spec, std::span<const Part> stored = {});

  JobSpec job;  // For the entry. If it is large, it has only its seed and `tests`, and a part has all of it.
  std::vector<Part> parts;
  MemoryBlobs lists;  // The files of those parts that are the job's, or groups.
};

// All but its seed and `tests` is in a part. No job that can be run has an empty program.
inline bool IsLeftOut(const JobSpec& job) { return job.program.size == 0; }
// Whether the run is of that job.
bool HasJob(const RunEntry& entry, const JobSpec& job);
// Where to look first, for LoadJob.
std::vector<NodeId> JobHolders(const RunEntry& entry);
// All of the run's job. It reads `source` only for a large one. kNotFound if that is lost, or has been given up.
Result<JobSpec> LoadJob(const RunEntry& entry, BlobSource& source);

}  // namespace tine
