// What a submission records of its job's paths, so that `wait --out` knows what `run --out` knows.
#pragma once

#include <filesystem>
#include <span>

#include "runs/run/run_spec.h"
#include "tools/cli/job.h"

namespace tine {

// `sources` are all the files and packed folders that the job is made from. Only files that a receipt names are
// recorded, since no other could be removed. If they are very many, their folders stand for them. Those that are
// `piped` have no paths, so their contents are recorded.
Provenance ProvenanceOf(const JobFlags& flags, std::span<const std::filesystem::path> sources,
                        std::span<const FileRef> piped);

// Whether the job is made from that file.
bool IsSource(const Provenance& provenance, const std::filesystem::path& path, const FileRef& contents);

}  // namespace tine
