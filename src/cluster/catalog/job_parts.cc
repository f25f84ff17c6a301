#include "cluster/catalog/job_parts.h"

#include <map>

namespace tine {
namespace {

constexpr std::size_t kMostJobBytesInEntry = 4 << 10;

const Part* FindJobPart(const RunEntry& entry) {
  const auto found = std::ranges::find(entry.parts, PartRole::kJob, &Part::role);
  return found == entry.parts.end() ? nullptr : &*found;
}

Result<FileRef> SaveJob(const JobSpec& job, BlobSink& sink) { return WriteFile(sink, Encode(job)); }

}  // namespace

PartRole GroupOf(const FileRef& input) {
  return static_cast<PartRole>(std::to_underlying(PartRole::kFirstGroup) + input.root.bytes.back() % kInputGroups);
}
static_assert(std::to_underlying(PartRole::kFirstPacks) == std::to_underlying(PartRole::kFirstGroup) + kInputGroups);

FileRef LandmarkOf(PartRole group) { return {1, HashValues("group of inputs", group)}; }

PartRole RoleOf(const FileRef& file, const RunSpec& spec) {
  const bool is_alone = spec.job.inputs.size() + spec.job.test_files.size() <= kInputGroups ||
                        file == spec.job.program || file == spec.job.tests || file == spec.given_log;
  return is_alone ? PartRole::kFile : GroupOf(file);
}

Result<JobParts> JobParts::Of(const RunSpec& spec, std::span<const Part> stored) {
  std::map<FileRef, std::vector<Member>> holders;
  for (const Part& part : stored) holders.emplace(part.file, part.holders);
  JobParts made{.job = spec.job};
  std::map<PartRole, std::vector<FileRef>> groups;
  for (const FileRef& file : Manifest{.spec = spec}.Files()) {
    const PartRole role = RoleOf(file, spec);
    if (role == PartRole::kFile) made.parts.push_back({.file = file, .holders = holders[file]});
    if (role != PartRole::kFile) groups[role].push_back(file);
  }
  for (const auto& [role, files] : groups) {
    Part& group = made.parts.emplace_back(TRY(WriteFile(made.lists, Encode(files))), role, holders[files.front()]);
    for (const FileRef& file : files) group.named_bytes += file.size;
  }
  if (Encode(spec.job).size() > kMostJobBytesInEntry) {
    made.parts.push_back({TRY(SaveJob(spec.job, made.lists)), PartRole::kJob});
    made.job = {.seed = spec.job.seed, .tests = spec.job.tests};
  }
  return made;
}

bool HasJob(const RunEntry& entry, const JobSpec& job) {
  const Part* part = FindJobPart(entry);
  if (part == nullptr) return Encode(entry.spec.job) == Encode(job);
  MemoryBlobs unused;
  return SaveJob(job, unused) == part->file;
}

std::vector<NodeId> JobHolders(const RunEntry& entry) {
  const Part* part = FindJobPart(entry);
  return part == nullptr ? std::vector<NodeId>() : NodesOf(part->holders);
}

Result<JobSpec> LoadJob(const RunEntry& entry, BlobSource& source) {
  if (!IsLeftOut(entry.spec.job)) return entry.spec.job;
  const Part* part = FindJobPart(entry);
  if (part == nullptr) return Fail(ErrorKind::kNotFound, "the job's arguments and list of inputs are lost");
  return Decode<JobSpec>(TRY(FileReader(source, part->file).ReadAll()), "a job");
}

}  // namespace tine
