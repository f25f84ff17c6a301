#include "cluster/node/task_services.h"

#include "base/error_code.h"
#include "base/wakeup.h"
#include "cluster/catalog/job_parts.h"
#include "cluster/catalog/transfer.h"
#include "cluster/node/succession.h"
#include "runs/run/task_log.h"

namespace tine {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kMaxHoldersInTicket = 48;
constexpr auto kRetryPause = 250ms;

// RunTicket::context.
struct TicketContext {
  std::vector<NodeId> holders;  // Of the program and the inputs, when the run was claimed.
  bool log_is_given = false;
  TINE_FIELDS(holders, log_is_given)
};

// One attempt's log. The chain is kept by whichever node leads, and the world is this host's clock and the lead's
// audience.
class AttemptLog : public TaskLog, private LogStore, private World {
 public:
  AttemptLog(Peers& peers, const RunTicket& ticket, RunServices::FindLead find_lead, std::stop_token stop)
      : errand_(peers, stop),
        run_(ticket.run),
        lead_(ticket.lead),
        find_lead_(std::move(find_lead)),
        may_retry_(ticket.level >= kLevelOfLists),
        stop_(std::move(stop)) {}

  void Record(const TaskId& task) { log_ = RecordingLog(task, *this, *this); }
  void Replay(const TaskId& task) { log_ = ReplayingLog(task, *this); }

  Result<std::chrono::nanoseconds> Now() override { return log_->Now(); }
  Result<ClockReading> LeaseClock(const EndLease& end_lease) override { return log_->LeaseClock(end_lease); }
  Result<std::optional<Bytes>> ReadLive(const std::string& name, std::uint64_t offset, std::uint64_t size) override {
    return log_->ReadLive(name, offset, size);
  }
  Result<> UseTool(ToolUse& use) override { return log_->UseTool(use); }
  Result<Bytes> ReadStdin(std::uint64_t size) override { return log_->ReadStdin(size); }
  Result<std::uint64_t> PollStdin(std::chrono::nanoseconds patience) override { return log_->PollStdin(patience); }
  Result<std::uint64_t> PollTimer(const std::function<std::uint64_t()>& decide) override {
    return log_->PollTimer(decide);
  }
  Result<std::optional<TimeoutMark>> NextTimeout(const DecideTimeout& decide) override {
    return log_->NextTimeout(decide);
  }
  Result<std::optional<TimeoutMark>> PeekLastMark() override { return log_->PeekLastMark(); }
  Result<std::optional<Cancellation>> ReadCancellation() override { return log_->ReadCancellation(); }
  Result<> Commit() override { return log_->Commit(); }
  Result<LogCursor> Tell() override { return log_->Tell(); }
  Result<> Seek(const LogCursor& cursor) override { return log_->Seek(cursor); }
  bool has_uncommitted() const override { return log_->has_uncommitted(); }

 private:
  Result<std::vector<LogEntry>> Read(const TaskId& task) override {
    std::vector<LogEntry> chain;
    while (true) {
      Page page = TRY(ReadPage(task, chain.size()));
      std::ranges::move(page.entries, std::back_inserter(chain));
      if (page.last) return chain;
    }
  }

  Result<Page> ReadPage(const TaskId& task, std::size_t first) override {
    ChainPage page = TRY(AskLead(ReadChain{run_, task, first}));
    return Page{std::move(page.entries), page.last};
  }

  Result<> Append(const TaskId& task, const Hash& head, std::span<const LogEntry> entries) override {
    TRY(AskLead(AppendChain{run_, {task, head, {entries.begin(), entries.end()}}}));
    return {};
  }

  Result<LogValue> Sample(const LogRequest& request) override {
    if (request.kind != LogRequest::Kind::kNow) return AskLead(SampleWorld{run_, request});
    return LogValue{.time = std::chrono::system_clock::now().time_since_epoch()};
  }

  void Close() override {}  // `stop_` ends every wait.

  // Any request may be repeated, at any lead: an append is a compare-and-set, and a successor has all that was safe.
  template <class Request>
  Result<typename Request::Reply::value_type> AskLead(const Request& request) {
    for (Deadline answered = After(0s);;) {
      auto reply = errand_.Ask(lead_, request);
      if (reply && *reply) return **std::move(reply);
      if (reply) {
        answered = After(0s);
        lead_ = find_lead_(0s).value_or(lead_);
        // The client is slow or gone, and the run may be aborted for it.
        if constexpr (std::is_same_v<Request, SampleWorld>) TRY(log_->Commit());
        continue;
      }
      if (reply.error().kind == ErrorKind::kAbort) return std::unexpected(reply.error());
      if (!Sleep(kRetryPause, stop_)) return Fail(ErrorKind::kCancelled, "stopped");
      const bool is_final = !may_retry_ || reply.error().code == ErrorCode::kLoggedFirst;
      if (const std::optional<NodeId> lead = is_final ? std::nullopt : find_lead_(After(0s) - answered)) {
        lead_ = *lead;
        continue;
      }
      if (reply.error().kind == ErrorKind::kUnavailable) {
        return Fail(ErrorKind::kUnavailable, ErrorCode::kLeadOutOfReach, "the run's lead is out of reach: {}",
                    reply.error().message);
      }
      return Fail(ErrorKind::kUnavailable, "{}", reply.error().message);
    }
  }

  Errand errand_;
  const RunId run_;
  NodeId lead_;
  const RunServices::FindLead find_lead_;
  const bool may_retry_;  // A lead of an earlier level does not say which of its errors are final.
  const std::stop_token stop_;
  std::unique_ptr<TaskLog> log_;
};

}  // namespace

RunTicket TicketFor(const RunEntry& entry, bool head_start) {
  TicketContext context{entry.Holders(), entry.spec.given_log.has_value()};
  context.holders.resize(std::min(context.holders.size(), kMaxHoldersInTicket));
  return {.run = entry.id,
          .epoch = entry.epoch,
          .lead = entry.lead.node,
          .resumed = entry.epoch > Epoch{1},
          .user = entry.spec.user,
          .weight = std::max(entry.spec.weight, 1U),
          .priority = entry.spec.priority,
          .head_start = head_start || entry.epoch > Epoch{1},
          .job = entry.spec.job,
          .context = Encode(context),
          .level = entry.level,
          .nodes = entry.verification.transform(&Verification::nodes),
          .name = entry.spec.name};
}

Result<JobSpec> FetchJob(const Catalog& catalog, const RunEntry& entry, const std::stop_token& stop) {
  Errand errand(catalog.peers, stop);
  const auto fetch = [&](const RunEntry& latest) {
    RemoteBlobs source(errand, catalog.peers.view()->LiveFirst(JobHolders(latest), latest.Holders()));
    return LoadJob(latest, source);
  };
  if (Result<JobSpec> job = fetch(entry)) return job;
  // Repair may have moved the file since.
  while (Sleep(kRetryPause, stop)) {
    const Result<StoredEntry> current = catalog.table.Read(entry.id);
    if (!current) continue;
    if (current->revision == 0 || current->entry.stage != RunStage::kOpen) break;
    Result<JobSpec> job = fetch(current->entry);
    if (job) return job;
    if (job.error().kind == ErrorKind::kNotFound) {
      return Fail(ErrorKind::kAbort, "every copy of the job's arguments and list of inputs is lost; run the job again");
    }
  }
  return Fail(ErrorKind::kCancelled, "stopped");
}

void TaskServices::SetListedTools(const ClusterConfig& cluster) {
  const MutexLock lock(tools_mutex_);
  if (cluster.generation < tools_generation_) return;
  tools_ = cluster.tools;
  tools_generation_ = cluster.generation;
}

Result<> TaskServices::ConfirmListedTools(RunId run, const std::stop_token& stop) {
  constexpr std::size_t kMostRuns = 4096;
  do {
    if (const MutexLock lock(tools_mutex_); confirmed_for_.contains(run)) return {};
    if (const Result<ClusterConfig> cluster = records_.read_config()) {
      SetListedTools(*cluster);
      const MutexLock lock(tools_mutex_);
      if (confirmed_for_.size() == kMostRuns) confirmed_for_.clear();
      confirmed_for_.insert(run);
      return {};
    }
  } while (Sleep(kRetryPause, stop));
  return Fail(ErrorKind::kCancelled, "stopped");
}

ListedTools TaskServices::listed_tools() const {
  const MutexLock lock(tools_mutex_);
  return tools_;
}

Result<Blob> TaskServices::FindSaved(const RunTicket& /*ticket*/, const Hash& hash) {
  if (peers_.health().StandingOf(peers_.self()) != health::Standing::kOk) {
    return Fail(ErrorKind::kNotFound, "this node is not healthy, so its own disk is the last place to look");
  }
  return records_.find_here(hash);
}

Result<Blob> TaskServices::FetchSaved(const RunTicket& ticket, const Hash& hash, const std::stop_token& stop) {
  Errand errand(peers_, stop);
  const auto fetch = [&](std::vector<NodeId> holders) {
    return RemoteBlobs(errand, peers_.view()->LiveFirst(std::move(holders))).Get({hash});
  };
  if (Result<Blob> blob = fetch(TRY(Decode<TicketContext>(ticket.context, "ticket")).holders)) return blob;
  // Repair may have moved the file since.
  while (Sleep(kRetryPause, stop)) {
    const Result<std::vector<NodeId>> holders = records_.find_holders(ticket.run);
    if (!holders) continue;
    Result<Blob> blob = fetch(*holders);
    if (blob) return blob;
    if (blob.error().kind == ErrorKind::kNotFound) {
      return Fail(ErrorKind::kAbort, "every copy of the program or of an input is lost; run the job again");
    }
  }
  return Fail(ErrorKind::kCancelled, "stopped");
}

Result<std::unique_ptr<TaskLog>> TaskServices::OpenLog(const RunTicket& ticket, const TaskId& task, FindLead find_lead,
                                                       std::stop_token stop) {
  auto log = std::make_unique<AttemptLog>(peers_, ticket, std::move(find_lead), std::move(stop));
  if (TRY(Decode<TicketContext>(ticket.context, "ticket")).log_is_given) {
    log->Replay(task);
  } else {
    log->Record(task);
  }
  return log;
}

void TaskServices::DoubtLead(const RunTicket& ticket) {
  Succession::Raise(peers_, {ticket.run, ticket.epoch, ticket.lead});
}

}  // namespace tine
