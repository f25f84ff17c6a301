#include "tools/cli/direct_run.h"

#include <csignal>

#include "runs/run/run_id.h"
#include "tools/cli/delivery.h"
#include "tools/cli/exit_code.h"
#include "tools/cli/folder_delivery.h"
#include "tools/cli/job.h"
#include "tools/cli/open_service.h"
#include "tools/client/interruption.h"
#include "tools/client/user_folder.h"
#include "tools/report/outcome_text.h"

namespace tine {
namespace {

void SayWhatTheProgramCouldNot(const Manifest& manifest, const UserFolder& folder, Console& console) {
  const RunRecord& record = manifest.record;
  for (const std::string& line : folder.out_of_reach()) console.Say("tine: " + OneLine(line));
  for (const Warning& warning : record.warnings) {
    if (warning.kind == abi::Warn::Kind::kVariable) console.Say("tine: warning: " + OneLine(warning.text));
    if (warning.kind == abi::Warn::Kind::kCall && record.status == RunStatus::kFailed) {
      console.Say("tine: " + OneLine(warning.text));
    }
  }
  const bool has_exited = record.status == RunStatus::kOk ||
                          (record.status == RunStatus::kFailed && record.reason.starts_with("exit with status "));
  if (has_exited) return;
  console.Say(IsAnswer(record.status) ? fmt::format("tine: run {}: {}", ToString(manifest.id), DescribeCause(record))
                                      : DescribeOutcome(manifest));
}

class DirectRun {
 public:
  Result<int> Run(std::span<char*> words, Console& console) {
    const mode_t creation_mask = umask(0);  // It can only be read by setting it, so before there are threads.
    umask(creation_mask);
    const char* cluster = std::getenv("TINE_CLUSTER");
    const std::unique_ptr<RunService> service = TRY(OpenService(cluster == nullptr ? "" : cluster));
    Job job = TRY(Job::Prepare(
        {.program = words[0], .arguments = {words.begin() + 1, words.end()}, .user_folder = TRY(UserFolder::Paths())},
        *service));
    const auto folder = std::make_shared<UserFolder>(job.world(), creation_mask);
    TRY(job.Store(*service, /*attended=*/true));
    const Interruption interruption;
    const std::stop_callback on_signal(interruption.token(), [&] { Stop(Interruption::signal()); });
    const auto print = [&](abi::Stream stream, std::uint64_t offset, ByteView text) {
      console.PrintJobText(stream, offset, text);
      if (stream == abi::Stream::kStdout && console.has_lost_reader()) Stop(SIGPIPE);
    };
    const RunId run = TRY(job.Submit(*service));
    const auto mirrors = std::make_shared<Mirrors>(".");
    Result<Manifest> ended = service->Wait(run, {.on_text = print,
                                                 .world = folder,
                                                 .stop = stop_.get_token(),
                                                 .mirrors = mirrors,
                                                 .on_outage = SayOutagesOn(console)});
    if (!ended && stop_.stop_requested()) {
      TRY(service->Cancel(run));
      ended = service->Wait(run, {});
    }
    const Manifest manifest = TRY(std::move(ended));
    const RunRecord& record = manifest.record;
    const std::shared_ptr<BlobSource> blobs = TRY(service->OpenBlobs(manifest));
    TRY(console.PrintRestOfJobText(record, *blobs));
    const Result<> delivered = DeliverToUserFolder(manifest, *blobs, *mirrors, *folder, console);
    if (signal_ == 0) SayWhatTheProgramCouldNot(manifest, *folder, console);
    TRY(delivered);
    TRY(console.status());
    if (record.status == RunStatus::kConflict) return std::to_underlying(ExitCode::kConflict);
    if (!IsAnswer(record.status)) return std::to_underlying(ExitCode::kAborted);
    // Linux keeps only the low byte, in which 256 errors would look like none.
    const bool would_pass = record.status != RunStatus::kOk && record.exit_code % 256 == 0;
    return would_pass ? std::to_underlying(ExitCode::kFailed) : record.exit_code;
  }

  // The one that stopped it, or 0.
  int signal() const { return signal_; }

 private:
  void Stop(int signal) {
    signal_ = signal;
    stop_.request_stop();
  }

  std::stop_source stop_;
  std::atomic<int> signal_ = 0;
};

}  // namespace

int RunDirectly(std::span<char*> words) {
  Console console;
  DirectRun run;
  const Result<int> exit_code = run.Run(words, console);
  if (!exit_code) console.Say("tine: " + exit_code.error().message);
  // A shell or make stops only if its command was killed by the signal.
  if (run.signal() != 0) {
    std::signal(run.signal(), SIG_DFL);
    std::raise(run.signal());
  }
  return exit_code ? *exit_code : std::to_underlying(ExitCodeFor(exit_code.error()));
}

}  // namespace tine
