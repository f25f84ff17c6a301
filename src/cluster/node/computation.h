#pragma once

#include <mutex>

#include "cluster/node/lead_log.h"
#include "compute/engine/engine.h"
#include "compute/trail/keeper.h"
#include "runs/run/record_builder.h"

namespace tine {

// One epoch's computing of a run, on its lead: the engine's run, the input log, and the transcript so far. What it
// writes to the vault is not pinned, but is held for as long as this lives. Thread-safe.
class Computation {
 public:
  // Blocks until the run may use this node's memory and vault.
  using AwaitTurn = std::function<Result<>(const std::stop_token&)>;

  static Result<std::shared_ptr<Computation>> Start(const Catalog& catalog, Engine& engine, const RunEntry& entry,
                                                    bool head_start, LeadLog::Hooks hooks, const AwaitTurn& await_turn,
                                                    const std::stop_token& stop);

  // Blocks until the root ends, showing its text to `visit` as it comes. The errors are LedRun::Compute's. An
  // excerpt that comes to its end is kAbort.
  Result<TaskResult> Compute(const std::stop_token& stop, const TextVisitor& visit);
  // Writes the files of the root's answer.
  Result<RunRecord> SaveAnswer(const TaskResult& root, const std::stop_token& stop);
  // Puts in `sink` what SaveAnswer and SaveResults would write, but for a few small blobs.
  Result<> Rehearse(const TaskResult& root, BlobSink& sink, const std::stop_token& stop);
  // Lets the vault free what those two have written.
  void ReleaseResults() { results_hold_.Release(); }
  // Writes all that a run which is being aborted has to show.
  Result<RunRecord> SaveSalvage(const Error& why, const std::stop_token& stop);
  // What the root has published.
  Result<RunRecord> SoFar(RunStatus status, std::string reason = {});
  // The same for a client, once LeadLog::MayShow it. If that takes long, a record that has only a reason.
  Result<RunRecord> Show();
  // Closes the log, fills in the record's stats, and writes the file that stands for the run's results.
  Result<FileRef> SaveResults(RunRecord& record, std::chrono::nanoseconds wall_time);

  // Once Compute has returned.
  const Trail& trail() const { return trail_; }
  LedRun& run() { return *run_; }
  LeadLog& log() { return *log_; }

 private:
  Computation(Vault& vault, std::unique_ptr<LeadLog> log, std::unique_ptr<LedRun> run, RunSpec spec)
      : vault_(vault),
        hold_(vault),
        results_hold_(vault),
        spec_(std::move(spec)),
        log_(std::move(log)),
        run_(std::move(run)),
        published_(*run_, hold_) {}

  Vault& vault_;
  Hold hold_;  // The trail, and what has been published.
  Hold results_hold_;
  const RunSpec spec_;
  const std::unique_ptr<LeadLog> log_;
  const std::unique_ptr<LedRun> run_;

  std::timed_mutex mutex_;  // Publishing holds it while it writes to the vault.
  RecordBuilder published_;
  bool published_whole_ = true;
  Trail trail_;
};

}  // namespace tine
