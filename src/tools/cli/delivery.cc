#include "tools/cli/delivery.h"

#include "base/quoted.h"
#include "tools/cli/cause_text.h"
#include "tools/cli/open_service.h"
#include "tools/cli/output_files.h"
#include "tools/cli/user_file.h"
#include "tools/report/json.h"
#include "tools/report/junit.h"
#include "tools/report/outcome_text.h"

namespace tine {
namespace {

namespace fs = std::filesystem;

Result<> WriteUserText(const fs::path& path, const std::string& text) {
  return WriteUserFile(path, [&](std::ostream& file) -> Result<> {
    file << text;
    return {};
  });
}

Result<> WriteFiles(const Manifest& manifest, const std::string& cluster, const Destinations& destinations,
                    BlobSource& blobs, const OpenSource& open_another, Console& console) {
  if (!destinations.junit_file.empty()) {
    TRY(WriteUserFile(destinations.junit_file,
                      [&](std::ostream& xml) { return WriteJunitReport(manifest, ClusterFlag(cluster), blobs, xml); }));
  }
  if (!destinations.out_folder.empty()) {
    const std::vector<Output> outputs = ChooseOutputs(manifest.record, destinations.only);
    if (outputs.empty() && !destinations.only.empty()) {
      return Fail(ErrorKind::kNotFound, "none of the run's {} files matches --only {}", manifest.record.files.size(),
                  Quoted(destinations.only));
    }
    TRY(WriteOutputs(destinations.out_folder, outputs, blobs, console, open_another));
  }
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
  TRY(MakeUserFolder(destinations.out_folder));
  for (const fs::path& file : {destinations.result_file, destinations.junit_file}) {
    TRY(MakeUserFolder(file.parent_path()));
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
  const Result<> written = WriteFiles(
      manifest, cluster, destinations, *blobs, [&] { return service.OpenBlobsForAnotherThread(manifest); }, console);
  if (went_wrong && !destinations.no_backtrace) console.Say(LocateCause(service, manifest, cluster, memory_bytes));
  console.Say(console.Paint(abi::Stream::kStderr, record.status, DescribeOutcome(manifest)));
  TRY(written);
  TRY(console.status());
  return ExitCodeFor(record.status);
}

}  // namespace tine
