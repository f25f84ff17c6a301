#include "execute/task/staged_joins.h"

namespace tine {
namespace {

bool MayHaveRivalIn(OutFiles& files, const TaskId& child, const TaskResult& result) {
  const Result<std::optional<Conflict>> conflict = files.Check(child, result);
  return !conflict || conflict->has_value();
}

}  // namespace

Hash HashOfJoin(const TaskId& child, bool conflicted, const TaskResult& result) {
  const auto hash_with = [&](const auto&... writes) {
    return HashValues("join", child, conflicted, result.outcome, result.reason, result.message, writes...);
  };
  const Hash hash =
      result.digest.empty() ? hash_with(result.patches, result.edits, result.contributions) : hash_with(result.digest);
  return result.frees.empty() ? hash : HashValues("frees", hash, result.frees);
}

bool StagedJoins::Add(std::span<const std::shared_ptr<const TaskResult>> results) {
  closed_ = results.empty();
  for (const auto& result : results) {
    const TaskId child = parent_.fork.ChildId(end());
    closed_ = !Admits(child, *result);
    if (closed_) break;
    results_.push_back(result);
    hashes_.push_back(HashOfJoin(child, /*conflicted=*/false, *result));
    files_.Join(result->files);
    // An error belongs to this child's turn, which may never come.
    if (!edits_.Add(result->edits)) return false;
  }
  return true;
}

bool StagedJoins::MayClashWith(const TaskId& child, const TaskResult& result) {
  return !result.patches.empty() || !result.frees.empty() || edits_.Overlaps(result.edits) ||
         MayHaveRivalIn(files_, child, result);
}

bool StagedJoins::Admits(const TaskId& child, const TaskResult& result) {
  const bool is_plain = result.outcome == Outcome::kOk || (result.outcome == Outcome::kFailed && result.edits.empty());
  return is_plain && result.told_ends.empty() && result.first_makers.empty() && result.picks.ranges.empty() &&
         !MayClashWith(child, result) && !parent_.history.MayClash(parent_.point, result.edits) &&
         !MayHaveRivalIn(parent_.files, child, result);
}

}  // namespace tine
