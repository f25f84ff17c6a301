#include "runs/run/cancellations.h"

#include <ranges>
#include <set>

#include "data/store/memory_blobs.h"

namespace tine {
namespace {

std::vector<std::uint32_t> CancelledAmong(const auto& chains) {
  std::vector<std::uint32_t> tests;
  for (const TaskId& task : chains) {
    if (task.empty() || task.depth() != 2) continue;
    if (const std::uint32_t test = task.Parent().number(); task == CancellationChainOf(test)) tests.push_back(test);
  }
  return tests;
}

}  // namespace

LogEntry EntryOf(const Cancellation& cancellation) {
  return {{.kind = LogRequest::Kind::kCancel}, {.bytes = Encode(cancellation)}};
}

Result<Cancellation> CancellationIn(const LogEntry& entry) {
  const bool is_one = entry.request.kind == LogRequest::Kind::kCancel && entry.value.bytes;
  return Decode<Cancellation>(is_one ? ByteView(*entry.value.bytes) : ByteView(), "cancellation of a test");
}

std::optional<Cancellation> FindCancellation(const InputLog& log, std::uint32_t test) {
  const std::span<const LogEntry> chain = log.Chain(CancellationChainOf(test));
  if (chain.empty()) return std::nullopt;
  Result<Cancellation> cancellation = CancellationIn(chain.front());
  return cancellation ? std::optional(*std::move(cancellation)) : std::nullopt;
}

std::vector<std::uint32_t> ListCancelledTests(const InputLog& log) { return CancelledAmong(log.ListChains()); }

std::vector<std::uint32_t> ListCancelledTests(const GivenLog& log) {
  return CancelledAmong(log.chains() | std::views::keys);
}

Result<std::vector<FileRef>> AddFilesOfCancelled(BlobSource& source, const FileRef& log, JobSpec& job) {
  std::vector<FileRef> added;
  if (!job.tests) return added;
  const GivenLog given = TRY(GivenLog::Load(source, log));
  std::set<FileRef> known(job.test_files.begin(), job.test_files.end());
  for (const std::uint32_t test : ListCancelledTests(given)) {
    const std::optional<LogEntry> entry = given.ChainOf(CancellationChainOf(test)).Next();
    for (const auto& [name, file] : entry ? TRY(CancellationIn(*entry)).files : decltype(Cancellation::files)()) {
      if (file.size > 0 && known.insert(file).second) added.push_back(file);
    }
  }
  job.test_files.insert(job.test_files.end(), added.begin(), added.end());
  return added;
}

void KeepCancelledToFilesOf(const JobSpec& job, InputLog& log) {
  const std::set<FileRef> known(job.test_files.begin(), job.test_files.end());
  const auto is_foreign = [&](const auto& file) { return file.second.size > 0 && !known.contains(file.second); };
  for (const std::uint32_t test : ListCancelledTests(log)) {
    std::optional<Cancellation> cancellation = FindCancellation(log, test);
    if (!cancellation || std::erase_if(cancellation->files, is_foreign) == 0) continue;
    const TaskId chain = CancellationChainOf(test);
    log.Rename([&](const TaskId& task) { return task == chain ? std::nullopt : std::optional(task); });
    const LogEntry entry = EntryOf(*cancellation);
    CHECK(log.Append(chain, Hash(), {&entry, 1}));
  }
}

Result<Bytes> SaveLogOfTest(const InputLog& log, std::uint32_t test) {
  constexpr std::uint64_t kMostBytes = 48 << 20;
  const TaskId top = TaskId::Root().Child(test);
  InputLog part;
  std::uint64_t size_bytes = 0;
  for (const TaskId& task : log.ListChains()) {
    if (!task.is_root() && !top.Contains(task)) continue;
    for (const LogEntry& entry : log.Chain(task)) size_bytes += Encode(entry).size();
    if (size_bytes > kMostBytes) {
      return Fail(ErrorKind::kBadInput,
                  "that test has logged over {} MiB, so it can be looked at only once its run ends", kMostBytes >> 20);
    }
    std::ignore = part.Append(task, Hash(), log.Chain(task));
  }
  MemoryBlobs blobs;
  return FileReader(blobs, TRY(part.Save(blobs))).ReadAll();
}

}  // namespace tine
