#include "cluster/catalog/verification.h"

#include <algorithm>

#include "base/check.h"

namespace tine {
namespace {

struct Stretch {
  std::uint32_t mark = 0;
  std::uint64_t first_step = 0;
  std::uint64_t last_step = 0;
  TaskId first_task;
  TaskId last_task;
};

// Of the length that suits a run of `step_count` steps, and no more of them than such a run has, and one.
Result<std::vector<Stretch>> CutSteps(const RunRecord& record, BlobSource& source, std::uint64_t step_count) {
  const std::uint64_t length =
      std::max<std::uint64_t>(1, (step_count + AnswerDigest::kMostMarks - 1) / AnswerDigest::kMostMarks);
  std::vector<Stretch> stretches;
  std::uint64_t number = 0;
  TRY(VisitSteps(record, source, [&](Step step) {
    if (number > step_count) return;
    if (number++ % length == 0) stretches.push_back({.first_step = number, .first_task = step.task});
    Stretch& stretch = stretches.back();
    stretch.mark = static_cast<std::uint32_t>(std::hash<Hash>()(HashValues("mark", stretch.mark, step)));
    stretch.last_step = number;
    stretch.last_task = std::move(step.task);
  }));
  return stretches;
}

// The output hash leaves out why the root failed, and who wrote which text.
Hash HashOfWhole(const RunRecord& record) {
  return HashValues("answer", record.status, record.output_hash, record.steps_hash, record.reason, record.text_spans);
}

}  // namespace

Result<AnswerDigest> AnswerDigest::Of(const RunRecord& record, BlobSource& source) {
  AnswerDigest digest{.status = record.status,
                      .whole = HashOfWhole(record),
                      .exit_code = record.exit_code,
                      .stdout_text = record.stdout_text.root,
                      .stderr_text = record.stderr_text.root,
                      .steps_hash = record.steps_hash.value_or(Hash()),
                      .step_count = record.step_count};
  for (const Stretch& stretch : TRY(CutSteps(record, source, record.step_count))) digest.marks.push_back(stretch.mark);
  return digest;
}

Result<std::optional<std::string>> AnswerDigest::Compare(const RunRecord& second, BlobSource& source) const {
  if (HashOfWhole(second) == whole) return std::nullopt;
  if (second.steps_hash != steps_hash) {
    const std::vector<Stretch> stretches = TRY(CutSteps(second, source, step_count));
    const auto other = std::ranges::mismatch(stretches, marks, {}, &Stretch::mark).in1;
    if (other == stretches.end())
      return fmt::format("it had {} steps, and its replay {}", step_count, second.step_count);
    if (other->first_step == other->last_step) {
      return fmt::format("step {} (task {}) differed", other->first_step, other->first_task.ToString());
    }
    return fmt::format("one of steps {} (task {}) to {} (task {}) differed", other->first_step,
                       other->first_task.ToString(), other->last_step, other->last_task.ToString());
  }
  if (second.status != status || second.exit_code != exit_code) {
    return fmt::format("it ended {} with exit code {}, and its replay {} with {}", ToString(status), exit_code,
                       ToString(second.status), second.exit_code);
  }
  return fmt::format("every step matched, but {} differed", second.stdout_text.root != stdout_text ? "its stdout"
                                                            : second.stderr_text.root != stderr_text
                                                                ? "its stderr"
                                                                : "its files or its report");
}

Verification Verification::Begin(RunId run, std::span<const NodeId> nodes, NodeId lead) {
  CHECK(nodes.size() >= 2);
  std::vector<PlacementKey> keys;
  keys.reserve(nodes.size());
  for (const NodeId node : nodes) keys.push_back(NodeSubset::KeyOf(run, node));
  std::ranges::sort(keys);
  const NodeSubset upper{.boundary = keys[keys.size() / 2]};
  return {.first_nodes = upper.Contains(run, lead) ? upper : upper.Complement()};
}

}  // namespace tine
