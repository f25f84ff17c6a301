// From the JOB flags of `run` and `submit` to a submitted run.
#pragma once

#include <filesystem>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "tools/client/run_service.h"

namespace tine {

struct JobFlags {
  std::filesystem::path program;
  std::vector<std::string> arguments;
  std::vector<std::string> inputs;  // NAME=PATH.
  std::vector<std::string> live;    // NAME=PATH.
  std::optional<std::uint64_t> seed;
  std::optional<std::string> input_log;  // A run.
  std::string name;
  std::int32_t priority = 0;
  std::optional<double> timeout_seconds;
  bool verify = false;
  std::optional<std::uint64_t> trail_bytes;
  std::optional<std::uint64_t> stack_bytes;
};

// A job whose flags and files have been checked.
class Job {
 public:
  // `saved_runs` has the run that --input-log names, and must outlive the Job.
  static Result<Job> Prepare(const JobFlags& flags, RunService& saved_runs);

  const std::shared_ptr<World>& world() const { return world_; }

  // Stores what `service` lacks. There is no run yet, so the process may end at any point of this.
  Result<> Store(RunService& service, bool attended);
  // Call it once, after Store.
  Result<RunId> Submit(RunService& service);

 private:
  Result<FileRef> AddFile(const std::filesystem::path& path);
  Result<> TakeLogFrom(RunService& saved_runs, const std::string& run);

  RunSpec spec_;
  std::vector<std::pair<FileRef, std::shared_ptr<BlobSource>>> files_;
  std::shared_ptr<World> world_;
};

}  // namespace tine
