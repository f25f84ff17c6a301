#include "runs/run/given_log.h"

namespace tine {

std::optional<LogEntry> GivenLog::Chain::Next() {
  LogEntry entry;
  if (left_ == 0 || !decoder_.Get(entry)) return std::nullopt;
  --left_;
  return entry;
}

Result<GivenLog> GivenLog::Load(BlobSource& source, const FileRef& file) {
  GivenLog log;
  log.bytes_ = Blob(TRY(FileReader(source, file).ReadAll()));
  if (log.bytes_.bytes().empty()) return log;
  const auto malformed = Fail(ErrorKind::kBadInput, "malformed input log");
  Chain rest;
  rest.decoder_ = Decoder(TRY(InputLog::WithoutVersion(log.bytes_.bytes())));
  std::size_t tasks = 0;
  if (!rest.decoder_.Get(tasks)) return malformed;
  for (; tasks > 0; --tasks) {
    TaskId task;
    if (!rest.decoder_.Get(task) || !rest.decoder_.Get(rest.left_)) return malformed;
    log.chains_.emplace(std::move(task), rest);
    Hash head;
    while (const std::optional<LogEntry> entry = rest.Next()) head = ExtendChain(head, {&*entry, 1});
    Hash saved_head;
    if (rest.left_ != 0 || !rest.decoder_.Get(saved_head) || saved_head != head) return malformed;
  }
  if (!rest.decoder_.done()) return malformed;
  return log;
}

GivenLog::Chain GivenLog::ChainOf(const TaskId& task) const {
  const auto found = chains_.find(task);
  return found == chains_.end() ? Chain() : found->second;
}

}  // namespace tine
