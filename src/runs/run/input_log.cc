#include "runs/run/input_log.h"

#include "base/format_versions.h"
#include "base/memory/account.h"

namespace tine {
namespace {

constexpr std::uint64_t kMostHeaderBytes = 16;

std::uint64_t MostBytesOf(const TaskId& task, const Hash& head, std::span<const LogEntry> entries) {
  std::uint64_t bytes = head.empty() ? Encode(task, SIZE_MAX, head).size() : 0;
  for (const LogEntry& entry : entries) bytes += Encode(entry).size();
  return bytes;
}

std::unexpected<Error> TooLarge() {
  return Fail(ErrorKind::kAbort,
              "the input log would pass {} GiB, and no replay could read it; give large files with --input",
              kMostBytesReadAtOnce >> 30);
}

}  // namespace

Hash ExtendChain(Hash head, std::span<const LogEntry> entries) {
  for (const LogEntry& entry : entries) head = HashValues("log entry", head, entry);
  return head;
}

std::span<const LogEntry> InputLog::Chain(const TaskId& task) const {
  const auto found = chains_.find(task);
  if (found == chains_.end()) return {};
  return found->second.entries;
}

std::vector<TaskId> InputLog::ListChains() const {
  std::vector<TaskId> tasks;
  tasks.reserve(chains_.size());
  for (const auto& [task, chain] : chains_) tasks.push_back(task);
  return tasks;
}

bool InputLog::Append(const TaskId& task, const Hash& head, std::span<const LogEntry> entries) {
  const auto found = chains_.find(task);
  const Hash current = found == chains_.end() ? Hash() : found->second.head;
  const Hash extended = ExtendChain(head, entries);
  if (extended == current) return true;
  if (head != current) return false;
  TaskChain& chain = chains_[task];
  chain.entries.insert(chain.entries.end(), entries.begin(), entries.end());
  chain.head = extended;
  appended_bytes_ += MostBytesOf(task, head, entries);
  return true;
}

Result<> InputLog::CheckRoomFor(const TaskId& task, const Hash& head, std::span<const LogEntry> entries) const {
  const auto found = chains_.find(task);
  if (found != chains_.end() && found->second.head != head) return {};  // It would add nothing.
  if (kMostHeaderBytes + appended_bytes_ + MostBytesOf(task, head, entries) > kMostBytesReadAtOnce) return TooLarge();
  return {};
}

void InputLog::Rename(const std::function<std::optional<TaskId>(const TaskId&)>& new_name) {
  for (auto& [task, chain] : std::exchange(chains_, {})) {
    if (const std::optional<TaskId> name = new_name(task)) chains_.emplace(*name, std::move(chain));
  }
}

Result<> InputLog::Check(const TaskId& task) const {
  const auto found = chains_.find(task);
  if (found == chains_.end() || found->second.Valid()) return {};
  return Fail(ErrorKind::kUnavailable, "a value that task {} logged has changed in memory; check that host's memory",
              task.ToString());
}

Result<FileRef> InputLog::Save(BlobSink& sink) const {
  if (chains_.empty()) return FileRef();
  // Encode(kInputLogFormat, *this), an entry at a time: the log may already be as large as the node has room for.
  FileWriter file(sink);
  TRY(file.Append(Encode(kInputLogFormat, chains_.size())));
  for (const auto& [task, chain] : chains_) {
    TRY(file.Append(Encode(task, chain.entries.size())));
    for (const LogEntry& entry : chain.entries) TRY(file.Append(Encode(entry)));
    TRY(file.Append(Encode(chain.head)));
    TRY(Check(task));
  }
  return std::move(file).Finish();
}

Result<InputLog> InputLog::Load(BlobSource& source, const FileRef& file) {
  const Bytes bytes = TRY(FileReader(source, file).ReadAll());
  if (bytes.empty()) return InputLog();
  // An entry at a time, since it may take seven times as much memory as its bytes do.
  const auto malformed = Fail(ErrorKind::kBadInput, "malformed input log");
  Decoder decoder(TRY(WithoutVersion(bytes)));
  TRY(MakeRoom(bytes.size()));
  InputLog log;
  std::size_t tasks = 0;
  if (!decoder.Get(tasks)) return malformed;
  for (; tasks > 0; --tasks) {
    TaskId task;
    std::size_t count = 0;
    if (!decoder.Get(task) || !decoder.Get(count) || count > bytes.size()) return malformed;
    TaskChain chain;
    while (chain.entries.size() < count) {
      const bool grows = chain.entries.size() == chain.entries.capacity();
      TRY(MakeRoom(grows ? 2 * chain.entries.size() * sizeof(LogEntry) : 0));
      if (!decoder.Get(chain.entries.emplace_back())) return malformed;
    }
    if (!decoder.Get(chain.head) || !chain.Valid()) return malformed;
    if (!log.chains_.emplace(std::move(task), std::move(chain)).second) return malformed;
  }
  if (!decoder.done()) return malformed;
  return log;
}

Result<ByteView> InputLog::WithoutVersion(ByteView bytes) {
  if (bytes[0] != kInputLogFormat) {
    return Fail(ErrorKind::kBadInput, "the input log has format {}; use the version of Tine that wrote it", bytes[0]);
  }
  return bytes.subspan(1);
}

}  // namespace tine
