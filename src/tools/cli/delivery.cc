#include "tools/cli/delivery.h"

#include <fmt/format.h>

#include <climits>

#include "base/quoted.h"
#include "base/relative_name.h"
#include "tools/cli/cause_text.h"
#include "tools/cli/open_service.h"
#include "tools/cli/user_file.h"
#include "tools/report/json.h"
#include "tools/report/junit.h"
#include "tools/report/outcome_text.h"

namespace tine {
namespace {

namespace fs = std::filesystem;

Result<> MakeFolder(const fs::path& folder) {
  std::error_code error;
  if (!folder.empty()) fs::create_directories(folder, error);
  if (error) return Fail(ErrorKind::kBadInput, "cannot make the folder {}: {}", folder.native(), error.message());
  return {};
}

Result<> WriteUserText(const fs::path& path, const std::string& text) {
  return WriteUserFile(path, [&](std::ostream& file) -> Result<> {
    file << text;
    return {};
  });
}

// A part that no Linux file system would take keeps both its ends, around a hash of the whole.
fs::path WithShortParts(const fs::path& name) {
  constexpr std::size_t kStartBytes = 180;
  constexpr std::size_t kEndBytes = 40;
  fs::path shortened;
  for (const std::string part : name) {
    shortened /= part.size() <= NAME_MAX
                     ? part
                     : fmt::format("{}~{:.16}~{}", part.substr(0, kStartBytes), HashBytes(AsBytes(part)).Hex(),
                                   part.substr(part.size() - kEndBytes));
  }
  return shortened;
}

// The outer error is the source's, and the inner one this host's.
Result<Result<>> WriteOutput(const fs::path& path, const FileReader& contents) {
  if (const Result<> made = MakeFolder(path.parent_path()); !made) {
    // kBadInput would say that no run was made.
    return Result<Result<>>(std::in_place, Fail(ErrorKind::kUnavailable, "{}", made.error().message));
  }
  Result<> read;
  const Result<> written = WriteUnsyncedUserFile(path, [&](std::ostream& file) {
    const Result<> copied = contents.ForEachChunk([&](ByteView chunk) -> Result<> {
      if (!(file << AsText(chunk))) return FailWithErrno("cannot write " + path.native());
      return {};
    });
    if (file) read = copied;
    return copied;
  });
  TRY(read);
  return Result<Result<>>(std::in_place, written);
}

Result<> WriteFiles(const Manifest& manifest, const std::string& cluster, const Destinations& destinations,
                    BlobSource& blobs, Console& console) {
  if (!destinations.junit_file.empty()) {
    TRY(WriteUserFile(destinations.junit_file,
                      [&](std::ostream& xml) { return WriteJunitReport(manifest, ClusterFlag(cluster), blobs, xml); }));
  }
  if (!destinations.out_folder.empty())
    TRY(WriteOutputs(destinations.out_folder, manifest.record.files, blobs, console));
  // Last, so that a script which finds a result can rely on the rest, even if the cluster was lost on the way.
  if (!destinations.result_file.empty()) TRY(WriteUserText(destinations.result_file, Dump(ResultJson(manifest), 2)));
  return {};
}

ExitCode ExitCodeFor(RunStatus status) {
  switch (status) {
    case RunStatus::kOk:
      return ExitCode::kOk;
    case RunStatus::kFailed:
      return ExitCode::kFailed;
    case RunStatus::kConflict:
      return ExitCode::kConflict;
    default:
      return ExitCode::kAborted;
  }
}

}  // namespace

Result<> DiscardEarlierReports(const Destinations& destinations) {
  TRY(DiscardUserFile(destinations.result_file));
  return DiscardUserFile(destinations.junit_file);
}

Result<> PrepareDestinations(const Destinations& destinations) {
  TRY(MakeFolder(destinations.out_folder));
  for (const fs::path& file : {destinations.result_file, destinations.junit_file}) {
    TRY(MakeFolder(file.parent_path()));
    if (std::error_code ignored; fs::is_directory(file, ignored)) {
      return Fail(ErrorKind::kBadInput, "{} is a folder; name a file", file.native());
    }
  }
  return {};
}

Watcher WatchOn(Console& console) {
  return {.on_progress = std::bind_front(&Console::ShowProgress, &console),
          .on_text = std::bind_front(&Console::PrintJobText, &console)};
}

Result<> SayWhatIsUnfinished(const RunRecord& record, BlobSource& blobs, Console& console) {
  if (const std::string text = TRY(DescribeUnfinished(record, blobs)); !text.empty()) console.Say(text);
  return {};
}

Result<ExitCode> Deliver(RunService& service, const std::string& cluster, const Manifest& manifest,
                         const Destinations& destinations, Console& console,
                         std::optional<std::uint64_t> memory_bytes) {
  const RunRecord& record = manifest.record;
  const std::shared_ptr<BlobSource> blobs = TRY(service.OpenBlobs(manifest));
  TRY(console.PrintRestOfJobText(record, *blobs));
  for (const Warning& warning : record.warnings) {
    console.Say(fmt::format("tine: warning: task {}: {}", warning.task.ToString(), OneLine(warning.text)));
  }
  const bool went_wrong = IsAnswer(record.status) && record.status != RunStatus::kOk;
  if (went_wrong) console.Say(DescribeCause(record));
  TRY(SayWhatIsUnfinished(record, *blobs, console));
  // Before the search for the cause, so that whoever waits for them need not wait longer.
  const Result<> written = WriteFiles(manifest, cluster, destinations, *blobs, console);
  if (went_wrong && !destinations.no_backtrace) console.Say(LocateCause(service, manifest, cluster, memory_bytes));
  console.Say(console.Paint(abi::Stream::kStderr, record.status, DescribeOutcome(manifest)));
  TRY(written);
  TRY(console.status());
  return ExitCodeFor(record.status);
}

Result<> WriteOutputs(const fs::path& folder, const std::map<std::string, FileRef>& outputs, BlobSource& blobs,
                      Console& console, const std::map<std::string, TaskId>& origins) {
  std::vector<FileRef> files;
  for (const auto& [name, file] : outputs) {
    if (!IsPlainRelativeName(name)) {
      return Fail(ErrorKind::kBadInput, "the run has a file with the unsafe name {}", Quoted(name));
    }
    files.push_back(file);
  }
  std::vector<fs::path> written;
  Result<> first_failure;
  for (std::size_t next = 0; const auto& [name, file] : outputs) {
    PrefetchFiles(blobs, files, next++);
    const fs::path shortened = WithShortParts(name);
    if (shortened.native() != name) {
      console.Say(fmt::format("tine: the name {} is too long for Linux, so that file is saved as {}", Quoted(name),
                              Quoted(shortened.native())));
    }
    const TaskId origin = origins.contains(name) ? origins.at(name) : TaskId();
    const Result<> outcome = TRY(WriteOutput(folder / shortened, FileReader(blobs, file, origin)));
    if (outcome) written.push_back(folder / shortened);
    if (first_failure) first_failure = outcome;
  }
  TRY(SyncUserFiles(written, folder));
  return first_failure;
}

}  // namespace tine
