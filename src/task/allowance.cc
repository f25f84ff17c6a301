#include "task/allowance.h"

#include <algorithm>

namespace tine {
namespace {

// However small the node, a task can have a few million steps.
constexpr std::uint64_t kLeastLimitBytes = 256 << 20;

}  // namespace

Allowance::Allowance(std::uint64_t node_budget_bytes)
    : limit_bytes_(std::max(kLeastLimitBytes, node_budget_bytes / 2)) {}

Result<> Allowance::Check(std::uint64_t bytes) const {
  if (taken_bytes_ + bytes <= limit_bytes_) return {};
  return Fail(ErrorKind::kAbort,
              "one task's forks, steps and text take more than {} MiB of its node's memory; fork fewer, larger "
              "tasks, or raise --memory",
              limit_bytes_ >> 20);
}

Result<> Allowance::Take(std::uint64_t bytes) {
  TRY(Check(bytes));
  taken_bytes_ += bytes;
  return {};
}

Result<> Allowance::TakeFor(const TaskResult& child) {
  std::uint64_t bytes = sizeof(Step) + std::min(child.reason.size(), Step::kMostFailureBytes);
  for (const Step& step : child.transcript.steps) bytes += sizeof step + (step.failure ? step.failure->size() : 0);
  for (const TextPiece& piece : child.transcript.text) {
    const Bytes* text = std::get_if<Bytes>(&piece.text.value);
    bytes += sizeof piece + (text != nullptr ? text->size() : 0);
  }
  for (const auto& file : child.files) bytes += sizeof file + file.first.size();
  return Take(bytes);
}

}  // namespace tine
