#include "execute/task/inline_results.h"

#include <algorithm>
#include <ranges>

#include "execute/task/runner.h"
#include "execute/task/task_memory.h"

namespace tine {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kMostKeptBytes = 16 << 20;
constexpr std::chrono::nanoseconds kSavedByEachTask = 500us;
// So tries that keep losing a long task's first milliseconds add a few per cent to what such tasks cost.
constexpr std::chrono::nanoseconds kCreditForNotTrying = 250us;
constexpr std::chrono::nanoseconds kMostCredit = 200ms;

std::size_t BytesOf(const std::unique_ptr<InlineResult>& result) {
  if (!result) return sizeof(InlineResults::Known::value_type);
  const Transcript& transcript = result->rest.transcript;
  return sizeof(InlineResult) + (result->lines.size() * sizeof(ResultLine)) + result->rest.message.size() +
         (transcript.steps.size() * sizeof(Step)) + (transcript.text.size() * Payload::kMostInlineBytes);
}

}  // namespace

Result<std::optional<TaskResult>> InlineResult::ToTaskResult(const TaskSpec& task, const Workspace& workspace) const {
  std::map<BlockIndex, std::vector<WrittenLine>> by_block;
  for (const auto& [block, line] : lines) by_block[block].push_back(line);
  WriteSet writes(workspace, task.fork->snapshot, task.fork->keep, task.fork->reducers, task.fork->count);
  writes.Drop({});
  for (auto& [block, some] : by_block) {
    if (some.size() > WriteSet::kMostLines) return std::nullopt;
    std::ranges::sort(some, {}, &WrittenLine::offset);
    TRY(writes.FinishLines(block, some));
  }
  TaskResult result = rest;
  PutIntoResult(TRY(std::move(writes).Finish()), rest.digest, result);
  result.frees = rest.frees;
  return result;
}

std::shared_ptr<InlineResults> MakeInlineResults() { return std::make_shared<InlineResults>(); }

void InlineResults::Keep(Known known) {
  const MutexLock lock(mutex_);
  // Those that other nodes have run, or that nobody joins, are never taken.
  if (size_bytes_ > kMostKeptBytes) {
    known_.clear();
    size_bytes_ = 0;
  }
  while (!known.empty()) {
    const auto inserted = known_.insert(known.extract(known.begin()));
    if (inserted.inserted) size_bytes_ += BytesOf(inserted.position->second);
  }
  is_empty_ = known_.empty();
}

InlineResults::Known InlineResults::TakeWithin(const TaskId& task) {
  Known taken;
  const MutexLock lock(mutex_);
  for (auto at = known_.lower_bound(task); at != known_.end() && task.Contains(at->first);) {
    size_bytes_ -= BytesOf(at->second);
    taken.insert(known_.extract(at++));
  }
  is_empty_ = known_.empty();
  return taken;
}

std::unique_ptr<InlineResult> InlineResults::TakeResultOf(const TaskId& task) {
  if (is_empty_) return nullptr;
  const MutexLock lock(mutex_);
  const auto found = known_.find(task);
  if (found == known_.end() || !found->second) return nullptr;
  size_bytes_ -= BytesOf(found->second);
  return std::move(known_.extract(found).mapped());
}

bool InlineResults::IsWorthTrying() {
  const MutexLock lock(mutex_);
  if (credit_.count() < 0) credit_ += kCreditForNotTrying;
  return credit_.count() >= 0;
}

void InlineResults::OnTried(std::size_t tasks_ended, std::chrono::nanoseconds lost) {
  const MutexLock lock(mutex_);
  credit_ = std::min(credit_ + (static_cast<std::int64_t>(tasks_ended) * kSavedByEachTask) - lost, kMostCredit);
}

}  // namespace tine
