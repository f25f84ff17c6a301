#include "cluster/node/computation.h"

#include <spdlog/spdlog.h>

#include "base/memory/account.h"
#include "cluster/node/task_services.h"

namespace tine {

Result<std::shared_ptr<Computation>> Computation::Start(const Catalog& catalog, Engine& engine, const RunEntry& entry,
                                                        bool head_start, LeadLog::Hooks hooks,
                                                        const AwaitTurn& await_turn, const std::stop_token& stop) {
  // The log comes first: results that earlier epochs left may be used only with the entries that they rest on.
  std::unique_ptr<LeadLog> log = TRY(LeadLog::Open(catalog, entry, std::move(hooks), stop));
  TRY(await_turn(stop));
  RunTicket ticket = TicketFor(entry, head_start);
  ticket.job = TRY(FetchJob(catalog, entry, stop));
  std::unique_ptr<LedRun> run = TRY(engine.Lead(std::move(ticket)));
  if (entry.spec.given_log) {
    const Account::Scope scope(run->account());
    TRY(log->LoadGiven(catalog, entry, stop));
  }
  return std::shared_ptr<Computation>(new Computation(catalog.vault, std::move(log), std::move(run), entry.spec));
}

Result<TaskResult> Computation::Compute(const std::stop_token& stop, const TextVisitor& visit) {
  const auto publish = [&](const Transcript& addition) {
    const std::lock_guard lock(mutex_);
    // After an error it stays as it was, rather than go on with a gap. The answer does not depend on it.
    published_whole_ = published_whole_ && published_.Add(addition, visit);
  };
  std::stop_source root_stop;
  const std::stop_callback pass_on(stop, [&] { root_stop.request_stop(); });
  std::optional<TrailKeeper::End> end;
  if (spec_.excerpt) end = {spec_.excerpt->end, root_stop};
  TrailKeeper keeper(*run_, hold_, spec_.trail_bytes, std::move(end));
  Result<TaskResult> root = run_->Compute(root_stop.get_token(), publish, keeper.witness());
  const Result<Trail> trail = keeper.Finish();
  if (!trail) spdlog::warn("a run's trail is lost: {}", trail.error().message);
  trail_ = trail.value_or(Trail());
  if (root_stop.stop_requested() && !stop.stop_requested()) return Fail(ErrorKind::kAbort, "the excerpt is complete");
  return root;
}

Result<RunRecord> Computation::SaveAnswer(const TaskResult& root, const std::stop_token& stop) {
  return RecordBuilder::ForAnswer(root, *run_, results_hold_, stop);
}

Result<> Computation::Rehearse(const TaskResult& root, BlobSink& sink, const std::stop_token& stop) {
  TRY(RecordBuilder::ForAnswer(root, *run_, sink, stop));
  TRY(log_->Save(sink));
  return {};
}

Result<RunRecord> Computation::SaveSalvage(const Error& why, const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  if (spec_.excerpt || !published_whole_) return published_.SoFar(StatusAfter(why), why.message);
  RecordBuilder published = published_;
  lock.unlock();
  ReleaseResults();
  return RecordWithSalvage(std::move(published), why, run_->Gather(stop), vault_.FreeBytes(), hold_);
}

Result<RunRecord> Computation::SoFar(RunStatus status, std::string reason) {
  const std::unique_lock lock(mutex_, std::chrono::seconds(2));
  if (!lock) return Fail(ErrorKind::kUnavailable, "the run's text is being fetched; try again");
  return published_.SoFar(status, std::move(reason));
}

Result<RunRecord> Computation::Show() {
  constexpr std::chrono::seconds kPatience{2};
  constexpr std::chrono::milliseconds kPollInterval{10};
  const Deadline give_up = After(kPatience);
  const auto not_yet = [](std::string why) {
    return RunRecord{.status = RunStatus::kRunning, .reason = std::move(why)};
  };
  Result<RunRecord> record = SoFar(RunStatus::kRunning);
  if (!record) return not_yet(record.error().message);
  for (const LogWriter::Position rests_on = log_->safe(); !log_->MayShow(rests_on); Sleep(kPollInterval, {})) {
    if (Passed(give_up)) return not_yet("etcd has yet to hear how long the run's input log is; try again");
  }
  return record;
}

Result<FileRef> Computation::SaveResults(RunRecord& record, std::chrono::nanoseconds wall_time) {
  const Activity activity = run_->Observe();
  record.SetStats(wall_time, activity.progress.task_cpu, activity.progress.attempts,
                  TRY(WriteFile(results_hold_, Encode(activity.timeline))), activity.profile());
  const FileRef saved = TRY(SavedResults{record, TRY(log_->Save(results_hold_))}.Save(results_hold_));
  TRY(RecordBuilder::CheckIntact(TRY(SavedResults::Load(vault_, saved)).record));
  return saved;
}

}  // namespace tine
