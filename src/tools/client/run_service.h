// What the commands need from whoever runs jobs and keeps runs: this process, or a cluster.
#pragma once

#include <functional>
#include <memory>
#include <stop_token>

#include "base/level.h"
#include "cluster/catalog/node_load.h"
#include "runs/run/manifest.h"
#include "runs/run/run_id.h"
#include "runs/run/task_log.h"
#include "runs/run/test_logs.h"
#include "runs/run/test_request.h"

namespace tine {

class Mirrors;

struct RunProgress {
  std::uint64_t tasks_forked = 0;  // So far, with the root.
  std::uint64_t tasks_done = 0;
  std::uint64_t tasks_running = 0;
  std::uint64_t tasks_retried = 0;
  TimeLeft left;
  TINE_FIELDS(tasks_forked, tasks_done, tasks_running, tasks_retried)
  TINE_ADDED_FIELDS(left)
};

// A client that is waiting for a run. Its functions are called on the thread that waits.
struct Watcher {
  // At least every second or so. It may ask the service about the run.
  std::function<void(const RunProgress&)> on_progress;
  // Text that the root has published, at `offset` in its stream. It may repeat, and it may stop short: the client
  // takes the rest from the record.
  std::function<void(abi::Stream stream, std::uint64_t offset, ByteView text)> on_text;
  // Serves stdin and the --live files, if this is the client that attends the run. A read of stdin can block until the
  // World is closed, so it needs a thread of its own.
  std::shared_ptr<World> world;
  std::stop_token stop;
  // Filled only if the run's tasks are in this process. May be null.
  std::shared_ptr<Mirrors> mirrors;
  // The record that Wait returns may lack the files whose names start otherwise.
  std::string file_prefix;
  // What keeps the run's lead from computing it, and what to do about that. Once for each change.
  std::function<void(const std::string&)> on_wait;
  // For a client that the run may be aborted without. If it is set, the wait outlasts any time for which a cluster's
  // nodes answer but cannot find the run, as without a quorum. It is told why, once for each such time.
  std::function<void(const Error&)> on_outage;
};

// Used by one thread. A run that does not exist is NoSuchRun(). No call hangs on a service that cannot be reached.
class RunService {
 public:
  virtual ~RunService() = default;

  // For a run that is about to be submitted or imported. It must be shown to nobody until that has succeeded, since a
  // cluster that has no trace of such an id takes it for one that it has lost.
  virtual RunId NewId() const { return NewRunId(); }
  // The same, but not random: the next id for an import to try, if it cannot have `taken`.
  virtual RunId IdAfter(RunId taken) const { return IdOfCopy(taken); }

  // kBadInput if it is a cluster that is not yet at that level. `what` needs it, as in "--max-failures".
  virtual Result<> CheckHasLevel(Level /*needed*/, std::string_view /*what*/) { return {}; }
  // The name that it gives the runs of this client, if that is not the one that they were submitted with.
  virtual std::optional<std::string> OwnUser() { return std::nullopt; }

  // Makes sure that the service has one of `spec.Files()`, getting from `source` only what it lacks.
  // `source` may be read again until the next Submit returns.
  virtual Result<> Store(const RunSpec& spec, const FileRef& file, BlobSource& source) = 0;
  // The same for many, which is quicker than one by one.
  virtual Result<> StoreAll(const RunSpec& spec, std::span<const FileRef> files, BlobSource& source) {
    for (const FileRef& file : files) TRY(Store(spec, file, source));
    return {};
  }
  // `spec.Files()` have been stored. Returns the new run's id, which is `run` unless that is not free.
  virtual Result<RunId> Submit(RunId run, const RunSpec& spec) = 0;

  // Adds a finished run that was made elsewhere, whose files `source` has. The service must have no other run of that
  // id. NoSuchRun() if it can never take the id, having removed such a run.
  // `original` is the id that it had there.
  virtual Result<> Import(const Manifest& manifest, BlobSource& source, RunId original) = 0;

  // Returns when the run has finished and, if the service can acknowledge it, that has been done.
  // kCancelled soon after `watcher.stop` is requested.
  virtual Result<Manifest> Wait(RunId run, const Watcher& watcher) = 0;
  // The run as it is now. The record of one that is going on has the text and steps that it has reached, or else a
  // `reason` why they cannot be shown yet.
  virtual Result<Manifest> Describe(RunId run) = 0;
  // For a list's run that was going on when it was described: has the text of test 0.`number` put where OpenBlobs
  // reads. Nothing, if that test has not ended. kUnavailable if the run has since ended, or changed its lead.
  virtual Result<std::optional<TestLogs>> FetchTestLogs(const Manifest& manifest, std::uint32_t number) = 0;
  // Likewise for such a run. kUnavailable is worth another try, with the run described afresh.
  virtual Result<TestReply> AskOfTest(const Manifest& /*manifest*/, const TestRequest& /*request*/) {
    return Fail(ErrorKind::kBadInput, "these runs can only be read");
  }
  // A large job is left out of a cluster's manifests, so that an answer needs no file but its own.
  virtual Result<JobSpec> JobOf(const Manifest& manifest) { return manifest.spec.job; }
  // Reads the files of a manifest that Wait or Describe gave, but for its trail. It must not outlive the service.
  virtual Result<std::shared_ptr<BlobSource>> OpenBlobs(const Manifest& manifest) = 0;
  // The same, but it may be read on another thread while the service, and other such sources, are in use.
  virtual Result<std::shared_ptr<BlobSource>> OpenBlobsForAnotherThread(const Manifest& manifest) = 0;
  // The same for the files of its trail. They have one holder, which is not waited for: they can be done without.
  virtual Result<std::shared_ptr<BlobSource>> OpenTrail(const Manifest& manifest) = 0;
  // The run that was last submitted as an Excerpt of that manifest's, if any. It may be gone, or still going.
  virtual Result<std::optional<RunId>> ExcerptOf(const Manifest& /*manifest*/) { return std::nullopt; }
  // In any order.
  virtual Result<std::vector<RunSummary>> List() = 0;
  // The same, but it may leave out runs that ended before `since`, or finished ones whose ids start otherwise. Of
  // those it counts the `user`'s, or anyone's.
  struct Wanted {
    std::chrono::milliseconds since{};
    std::string user;
    std::string id_prefix;
    std::string night;  // If there is one, it may also leave out those of other nights.
    // If there are any, it may leave out all but each of these jobs' last finished runs before those times.
    std::vector<std::pair<JobKey, std::chrono::milliseconds>> last_before;
    std::string name;  // If there is one, it may also leave out runs of other names.
  };
  struct Listing {
    std::vector<RunSummary> runs;
    std::uint64_t left_out = 0;
  };
  virtual Result<Listing> ListSome(const Wanted& /*wanted*/) { return Listing{TRY(List())}; }
  // The encoded digests that it has of some runs that have just been listed. See report/run_digest.h.
  virtual std::map<RunId, Bytes> ReadDigestsOf(std::span<const RunId> /*runs*/) { return {}; }
  // As it would be listed. A cluster reads none of its files for that.
  virtual Result<RunSummary> Summarise(RunId run) { return TRY(Describe(run)).Summary(); }
  // What a run that has not finished is doing. If there is no timeline, that of its record is the latest.
  virtual Result<Activity> Observe(RunId run) = 0;
  // Empty if there is no cluster.
  virtual Result<std::vector<SurveyedNode>> ListNodes() { return {}; }

  // Keeps it with a finished run, which the caller need only be allowed to read. See AddDiagnosis.
  virtual Result<> Keep(RunId /*run*/, const Diagnosis& /*diagnosis*/) {
    return Fail(ErrorKind::kBadInput, "these runs can only be read");
  }

  // Aborts the run, unless it has finished. If it is repeated, it seeks a cluster that it had given up on.
  virtual Result<> Cancel(RunId run) = 0;
  // Cancels the run and forgets it. Returns the holders that are not known to have heard of that.
  virtual Result<std::vector<NodeId>> Remove(RunId run) = 0;
};

}  // namespace tine
