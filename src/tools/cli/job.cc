#include "tools/cli/job.h"

#include <pwd.h>
#include <unistd.h>

#include <random>

#include "execute/program/program.h"
#include "net/deadline.h"
#include "runs/run/run_id.h"
#include "tools/cli/named_paths.h"
#include "tools/cli/open_service.h"
#include "tools/client/local_file.h"
#include "tools/client/local_world.h"

namespace tine {
namespace {

namespace fs = std::filesystem;

// A program that was built for other rules passes: refusing it is up to whoever would run it.
Result<> CheckProgram(const fs::path& path, const FileRef& file, BlobSource& source) {
  const Result<> verdict = Program::Check(TRY(FileReader(source, file).ReadAll()));
  if (verdict || verdict.error().kind == ErrorKind::kAbort) return {};
  return Fail(ErrorKind::kBadInput, "{}: {}", path.native(), verdict.error().message);
}

Result<> CheckCouldBeProgram(const fs::path& path) {
  std::error_code error;
  const std::uintmax_t size = fs::file_size(path, error);
  if (!error && size <= kMostBytesReadAtOnce) return {};
  return Fail(ErrorKind::kBadInput, "{}: {}; name a program that was built with `tine c++`", path.native(),
              error ? error.message() : "too large");
}

std::string UserName() {
  const passwd* user = getpwuid(geteuid());
  return user != nullptr ? user->pw_name : std::to_string(geteuid());
}

// Small enough that a reader of JSON, for which every number is a double, gets it right.
std::uint64_t FreshSeed() {
  std::random_device entropy;
  return std::uniform_int_distribution<std::uint64_t>(0, (1ULL << 53) - 1)(entropy);
}

}  // namespace

Result<Job> Job::Prepare(const JobFlags& flags, RunService& saved_runs) {
  const auto inputs = TRY(ListInputs(flags.inputs));
  const auto live_files = TRY(ParseLiveFiles(flags.live));
  Job job;
  RunSpec& spec = job.spec_;
  spec.name = flags.name.empty() ? flags.program.filename().string() : flags.name;
  TRY(spec.CheckName());
  spec.user = UserName();
  spec.priority = flags.priority;
  spec.trail_bytes = flags.trail_bytes;
  spec.verify = flags.verify;
  spec.job.arguments = flags.arguments;
  spec.job.seed = flags.seed ? *flags.seed : FreshSeed();
  if (flags.timeout_seconds) {
    spec.timeout = std::chrono::ceil<std::chrono::milliseconds>(std::chrono::duration<double>(*flags.timeout_seconds));
  }

  TRY(CheckCouldBeProgram(flags.program));
  spec.job.program = TRY(job.AddFile(flags.program));
  TRY(CheckProgram(flags.program, spec.job.program, *job.files_.back().second));
  if (flags.input_log) {
    // Its live files are in the log, and may be long gone.
    TRY(job.TakeLogFrom(saved_runs, *flags.input_log));
    job.world_ = TRY(OpenLocalWorld({}));
  } else {
    for (const auto& [name, path] : live_files) spec.live_names.push_back(name);
    job.world_ = TRY(OpenLocalWorld(live_files));
  }
  if (flags.stack_bytes) {
    if (*flags.stack_bytes < abi::kMiB || *flags.stack_bytes > abi::kMostStackBytes) {
      return Fail(ErrorKind::kBadInput, "--stack must be from 1M to {}M", abi::kMostStackBytes / abi::kMiB);
    }
    spec.job.stack_bytes = (*flags.stack_bytes + abi::kMiB - 1) / abi::kMiB * abi::kMiB;
  }
  for (const auto& [name, path] : inputs) spec.job.inputs[name] = TRY(job.AddFile(path));
  return job;
}

Result<> Job::Store(RunService& service, bool attended) {
  if (!attended && !spec_.live_names.empty()) {
    return Fail(ErrorKind::kBadInput, "a --live file needs a client that stays to serve it; use `tine run`");
  }
  for (const auto& [file, source] : files_) TRY(service.Store(spec_, file, *source));
  spec_.attended = attended;
  return {};
}

Result<RunId> Job::Submit(RunService& service) {
  spec_.submit_time = WallClock();
  const RunId run = TRY(service.Submit(service.NewId(), spec_));
  files_.clear();
  return run;
}

Result<FileRef> Job::AddFile(const fs::path& path) {
  auto file = std::make_shared<LocalFile>(TRY(LocalFile::Open(path)));
  return files_.emplace_back(file->ref(), file).first;
}

Result<> Job::TakeLogFrom(RunService& saved_runs, const std::string& run) {
  const Manifest other = TRY(saved_runs.Describe(TRY(ResolveRun(saved_runs, run))));
  if (!IsFinished(other.record.status)) {
    return Fail(ErrorKind::kBadInput, "run {0} has not finished its input log; `tine wait {0}` first",
                ToString(other.id));
  }
  spec_.job.seed = other.spec.job.seed;
  spec_.job.stack_bytes = other.spec.job.stack_bytes;
  spec_.given_log = other.input_log;
  files_.emplace_back(other.input_log, TRY(saved_runs.OpenBlobs(other)));
  return {};
}

}  // namespace tine
