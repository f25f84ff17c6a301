#include "cli/delivery.h"

#include <fmt/format.h>

#include <fstream>

#include "base/quoted.h"
#include "base/relative_name.h"
#include "cli/cause_text.h"
#include "report/json.h"
#include "report/junit.h"
#include "report/outcome_text.h"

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

Result<> WriteOutput(const fs::path& folder, const std::string& name, const FileRef& contents, BlobSource& blobs) {
  if (!IsPlainRelativeName(name)) {
    return Fail(ErrorKind::kBadInput, "the run has a file with the unsafe name {}", Quoted(name));
  }
  const fs::path path = folder / name;
  TRY(MakeFolder(path.parent_path()));
  return WriteUserFile(path, [&](std::ostream& file) {
    return FileReader(blobs, contents).ForEachChunk([&](ByteView chunk) -> Result<> {
      if (!(file << AsText(chunk))) return FailWithErrno("cannot write " + path.native());
      return {};
    });
  });
}

Result<> WriteFiles(const Manifest& manifest, const Destinations& destinations, BlobSource& blobs) {
  if (!destinations.junit_file.empty()) TRY(WriteUserText(destinations.junit_file, TRY(JunitReport(manifest, blobs))));
  if (!destinations.out_folder.empty()) TRY(WriteOutputs(destinations.out_folder, manifest.record.files, blobs));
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

Result<ExitCode> Deliver(RunService& service, const std::string& cluster, const Manifest& manifest,
                         const Destinations& destinations, Console& console,
                         std::optional<std::uint64_t> memory_bytes) {
  const RunRecord& record = manifest.record;
  const std::shared_ptr<BlobSource> blobs = TRY(service.OpenBlobs(manifest));
  TRY(console.PrintRestOfJobText(record, *blobs));
  const bool went_wrong = IsAnswer(record.status) && record.status != RunStatus::kOk;
  if (went_wrong) console.Say(DescribeCause(record));
  const Result<> written = WriteFiles(manifest, destinations, *blobs);  // Whoever waits for them need not wait longer.
  if (went_wrong && !destinations.no_backtrace) console.Say(LocateCause(service, manifest, cluster, memory_bytes));
  console.Say(console.Paint(abi::Stream::kStderr, record.status, DescribeOutcome(manifest)));
  TRY(written);
  TRY(console.status());
  return ExitCodeFor(record.status);
}

Result<> WriteOutputs(const fs::path& folder, const std::map<std::string, FileRef>& outputs, BlobSource& blobs) {
  std::vector<FileRef> files;
  for (const auto& [name, file] : outputs) files.push_back(file);
  for (std::size_t next = 0; const auto& [name, file] : outputs) {
    PrefetchFiles(blobs, files, next++);
    TRY(WriteOutput(folder, name, file, blobs));
  }
  return {};
}

Result<> WriteUserFile(const fs::path& path, const std::function<Result<>(std::ostream&)>& fill) {
  std::ofstream file(path, std::ios::binary);
  if (file) TRY(fill(file));
  if (file) file.close();
  if (!file) return FailWithErrno("cannot write " + path.native());
  return {};
}

}  // namespace tine
