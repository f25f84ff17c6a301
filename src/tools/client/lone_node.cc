#include "tools/client/lone_node.h"

#include "runs/run/cancellations.h"

namespace tine {

Result<Blob> LoneNode::FindSaved(const RunTicket& /*ticket*/, const Hash& hash) {
  Result<Blob> blob = vault_.Get({hash});
  Result<Blob> of_cancelled_test = blob ? blob : shown_folder_.Get({hash});
  return of_cancelled_test ? of_cancelled_test : blob;
}

Result<Blob> LoneNode::FetchSaved(const RunTicket& ticket, const Hash& hash, const std::stop_token& /*stop*/) {
  Result<Blob> blob = FindSaved(ticket, hash);
  if (blob) return blob;
  return Fail(ErrorKind::kAbort, "cannot read the stored program or an input ({}); run it again", blob.error().message);
}

Result<std::unique_ptr<TaskLog>> LoneNode::OpenLog(const RunTicket& /*ticket*/, const TaskId& task,
                                                   FindLead /*find_lead*/, std::stop_token /*stop*/) {
  return given_log_ ? RerunLog(task, *given_log_) : RecordingLog(task, *this, world_);
}

Result<FileRef> LoneNode::SaveLog() {
  const std::lock_guard lock(mutex_);
  return recorded_.Save(vault_);
}

Result<Bytes> LoneNode::SaveLogOfTest(std::uint32_t test) {
  const std::lock_guard lock(mutex_);
  return tine::SaveLogOfTest(recorded_, test);
}

std::optional<Cancellation> LoneNode::FindCancellation(std::uint32_t test) {
  const std::lock_guard lock(mutex_);
  return tine::FindCancellation(recorded_, test);
}

Result<std::vector<LogEntry>> LoneNode::Read(const TaskId& task) {
  const std::lock_guard lock(mutex_);
  const std::span<const LogEntry> chain = recorded_.Chain(task);
  return std::vector(chain.begin(), chain.end());
}

Result<> LoneNode::Append(const TaskId& task, const Hash& head, std::span<const LogEntry> entries) {
  const std::lock_guard lock(mutex_);
  TRY(recorded_.CheckRoomFor(task, head, entries));
  if (recorded_.Append(task, head, entries)) return {};
  return Fail(ErrorKind::kUnavailable, "another attempt at task {} logged first", task.ToString());
}

}  // namespace tine
