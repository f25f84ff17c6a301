#include "tools/replay/altered_log.h"

#include "execute/task/task_fault.h"
#include "runs/run/cancellations.h"
#include "runs/run/task_log.h"

namespace tine {
namespace {

constexpr std::string_view kLogEnds = ", and its log ends here, where the task asks for ";

std::unexpected<Error> ReadsClockElsewhere() {
  return Fail(ErrorKind::kAbort, "since gdb changed it, the task reads the clock where it did not in the run");
}

class Altered final : public TaskLog {
 public:
  Altered(std::unique_ptr<TaskLog> recorded, std::optional<std::chrono::nanoseconds> spare_time,
          std::function<bool()> is_altered)
      : recorded_(std::move(recorded)), spare_time_(spare_time), is_altered_(std::move(is_altered)) {}

  Result<std::chrono::nanoseconds> Now() override {
    if (!is_altered_()) return recorded_->Now();
    if (spare_time_) return *spare_time_;
    if (const auto now = recorded_->Now()) return now;
    return ReadsClockElsewhere();
  }
  Result<ClockReading> LeaseClock(const EndLease& end_lease) override {
    if (!is_altered_()) return recorded_->LeaseClock(end_lease);
    if (spare_time_) return ClockReading{*spare_time_, 0};
    if (const auto reading = recorded_->LeaseClock(end_lease)) return reading;
    return ReadsClockElsewhere();
  }
  Result<std::optional<Bytes>> ReadLive(const std::string& name, std::uint64_t offset, std::uint64_t size) override {
    return recorded_->ReadLive(name, offset, size);
  }
  Result<> UseTool(ToolUse& use) override { return recorded_->UseTool(use); }
  Result<Bytes> ReadStdin(std::uint64_t size) override { return recorded_->ReadStdin(size); }
  Result<std::uint64_t> PollStdin(std::chrono::nanoseconds patience) override { return recorded_->PollStdin(patience); }
  Result<std::uint64_t> PollTimer(const std::function<std::uint64_t()>& decide) override {
    return recorded_->PollTimer(decide);
  }
  Result<std::optional<TimeoutMark>> NextTimeout(const DecideTimeout& decide) override {
    return recorded_->NextTimeout(decide);
  }
  Result<> Commit() override { return {}; }
  Result<LogCursor> Tell() override { return recorded_->Tell(); }
  Result<> Seek(const LogCursor& cursor) override { return recorded_->Seek(cursor); }

 private:
  const std::unique_ptr<TaskLog> recorded_;
  const std::optional<std::chrono::nanoseconds> spare_time_;
  const std::function<bool()> is_altered_;
};

bool ReadsClock(GivenLog::Chain chain) {
  while (const std::optional<LogEntry> entry = chain.Next()) {
    if (entry->request.kind == LogRequest::Kind::kNow) return true;
  }
  return false;
}

}  // namespace

std::unique_ptr<TaskLog> AlteredLog(const TaskId& task, const SavedRun& saved, const GivenLog& given,
                                    std::function<bool()> is_altered) {
  std::optional<std::chrono::nanoseconds> spare_time;
  if (!ReadsClock(given.ChainOf(task))) spare_time = saved.manifest().spec.submit_time;
  const char* why = saved.manifest().record.status == RunStatus::kAborted ? "the run was aborted" : nullptr;
  if (saved.is_going()) why = "the test has not ended";
  if (!task.is_root() && given.chains().contains(CancellationChainOf(task.AncestorAt(1).number()))) {
    why = "the test was cancelled";
  }
  const auto at_end = [is_altered, why](std::string_view asked_for) {
    if (why == nullptr || is_altered()) return;
    throw TaskFault{.reason = fmt::format("{}{}{}", why, kLogEnds, asked_for), .signal = SIGKILL};
  };
  return std::make_unique<Altered>(ReplayingLog(task, given, at_end), spare_time, std::move(is_altered));
}

bool IsEndOfLog(std::string_view reason) { return reason.contains(kLogEnds); }

}  // namespace tine
