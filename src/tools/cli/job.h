// From the JOB flags of `run` and `submit` to a submitted run.
#pragma once

#include <sys/stat.h>

#include <filesystem>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "tools/cli/list_images.h"
#include "tools/client/local_file.h"
#include "tools/client/run_service.h"

namespace tine {

struct JobFlags {
  std::filesystem::path program;  // Empty if all its tests are commands.
  std::vector<std::string> arguments;
  std::vector<std::string> inputs;       // NAME=PATH.
  std::vector<std::string> live;         // NAME=PATH.
  std::vector<std::string> environment;  // NAME=VALUE.
  std::optional<std::uint64_t> seed;
  std::optional<std::string> input_log;  // A run.
  std::optional<std::filesystem::path> tests;
  std::vector<std::string> only;  // Globs.
  std::vector<std::string> tags;
  std::optional<double> seed_multiplier;
  std::optional<std::string> failed_in;  // A run.
  std::string name;
  std::string night;
  std::vector<std::string> labels;      // NAME=VALUE.
  std::optional<std::string> baseline;  // A run or a night.
  std::int32_t priority = 0;
  std::optional<double> timeout_seconds;
  std::uint32_t most_failures = 0;
  bool verify = false;
  bool is_gate = false;  // With --fail-on new.
  std::optional<std::uint64_t> trail_bytes;
  std::optional<std::uint64_t> stack_bytes;
  std::vector<std::filesystem::path> destinations;  // Of its files and reports. No command finds those.
  std::vector<std::string> user_folder;             // See JobSpec. The caller serves it.
};

// This account's, for RunSpec::user.
std::string UserName();

// A job that only fails with that error, to stand in its night for one that was refused.
JobFlags RefusalOf(const JobFlags& flags, const Error& error);

// A job whose flags and files have been checked.
class Job {
 public:
  // `saved_runs` has the runs that --input-log and --failed-in name, and must outlive the Job.
  static Result<Job> Prepare(const JobFlags& flags, RunService& saved_runs);

  const std::shared_ptr<World>& world() const { return world_; }
  const RunSpec& spec() const { return spec_; }
  // Every file of the user's that the job is made from, or reads as it runs.
  const std::vector<std::filesystem::path>& source_paths() const { return source_paths_; }
  const std::vector<std::string>& warnings() const { return warnings_; }

  // One of them that only its owner may read. The run is then shared with no group.
  const std::optional<std::filesystem::path>& private_file() const { return private_file_; }

  // Stores what `service` lacks. There is no run yet, so the process may end at any point of this.
  Result<> Store(RunService& service, bool attended);
  // Call it once, after Store.
  Result<RunId> Submit(RunService& service);
  bool is_submitted() const { return is_submitted_; }

 private:
  enum class Use : std::uint8_t { kProgram, kCopied, kLive };

  Result<FileRef> AddFile(const std::filesystem::path& path);
  // For each file whose contents reach the run.
  void CheckPrivacy(const std::filesystem::path& path, Use use);
  Result<> AddProgram(const JobFlags& flags, const std::optional<ListFile>& list, RunService& service);
  Result<> AddTests(ListFile file, const JobFlags& flags, RunService& saved_runs);
  // Takes that run's whole job, with its tests' seeds, but for the program, the arguments, the variables, the inputs
  // and the list.
  Result<> Repeat(RunService& saved_runs, const Manifest& other);
  // Repeats that run, and returns the names of its tests that did not pass.
  Result<std::set<std::string>> TakeFailuresFrom(RunService& saved_runs, const JobFlags& flags);
  Result<> TakeLogFrom(RunService& saved_runs, const std::string& run);

  RunSpec spec_;
  bool is_submitted_ = false;
  std::uint64_t rules_version_ = 0;  // Its program's.
  LocalFiles user_files_;
  std::vector<FileRef> piped_files_;
  std::vector<std::filesystem::path> bases_;  // See IsInClosedFolder.
  std::optional<std::filesystem::path> private_file_;
  std::optional<ListImages> images_;
  std::vector<std::filesystem::path> source_paths_;
  std::vector<std::string> warnings_;
  std::vector<std::pair<FileRef, std::shared_ptr<BlobSource>>> other_files_;  // A given log is the first.
  std::optional<TestList> given_logs_list_;
  std::map<std::string, std::uint32_t> repeated_seeds_;  // By the test's name.
  std::optional<double> repeated_multiplier_;
  std::shared_ptr<World> world_;
};

}  // namespace tine
