#include "runs/run/manifest.h"

#include <algorithm>

namespace tine {

RunSummary RunSummary::Of(RunId id, const RunSpec& spec, RunStatus status, bool acknowledged, Gist gist) {
  return {.id = id,
          .name = spec.name,
          .user = spec.user,
          .priority = spec.priority,
          .submit_time = spec.submit_time,
          .status = status,
          .acknowledged = acknowledged,
          .gist = std::move(gist),
          .night = spec.night,
          .test_count = spec.test_count,
          .choice = spec.choice,
          .groups = spec.groups,
          .labels = spec.labels,
          .baseline = spec.baseline,
          .has_waivers = spec.has_waivers,
          .is_gate = spec.is_gate,
          .place = spec.place,
          .origin = spec.place == 0 ? 0 : spec.provenance.origin};
}

JobKey RunSummary::job_key() const { return JobKey{std::hash<Hash>()(HashValues("job", user, name, choice)) ^ place}; }

std::vector<FileRef> Trail::Files() const {
  std::vector files = {journal, index, blobs};
  std::erase(files, FileRef());
  return files;
}

RunSummary Manifest::Summary() const {
  RunSummary run = RunSummary::Of(id, spec, record.status, acknowledged, record.gist());
  run.diagnoses = diagnoses;
  return run;
}

std::vector<FileRef> Manifest::Files() const {
  if (share) return share->files;
  std::vector<FileRef> files = record.Files(files_expired);
  std::ranges::copy(spec.Files(), std::back_inserter(files));
  std::ranges::copy(trail.Files(), std::back_inserter(files));
  files.push_back(input_log);
  if (unfinished) std::ranges::copy(unfinished->files, std::back_inserter(files));
  std::erase_if(files, [](const FileRef& file) { return file.size == 0; });
  std::ranges::sort(files, {}, [](const FileRef& file) { return file.Fields(); });
  files.erase(std::unique(files.begin(), files.end()), files.end());
  return files;
}

}  // namespace tine
