// A run with --verify is computed twice under one entry: first by half of the nodes, and then by the other half, each
// under leads of its own. The halves are fixed before anything is computed, so no node that works on the second pass
// can have a result of the first, whichever leads die. The input log is all that the passes share. There is no I/O here
// but the reading of steps. See journal/verifying.md.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "compute/schedule/ticket.h"
#include "runs/run/record.h"

namespace tine {

// What is kept of an answer, to compare another with.
struct AnswerDigest {
  static constexpr std::uint64_t kMostMarks = 256;

  RunStatus status = RunStatus::kOk;
  Hash whole;  // Equal answers are those for which this is equal. The rest only says where two differ.
  std::int32_t exit_code = 0;
  Hash stdout_text;
  Hash stderr_text;
  Hash steps_hash;
  std::uint64_t step_count = 0;
  std::vector<std::uint32_t> marks;  // A short hash of each stretch of steps, all but the last of equal length.
  TINE_FIELDS(status, whole, exit_code, stdout_text, stderr_text, steps_hash, step_count, marks)
  TINE_ADDED_FIELDS()

  // `source` has the record's steps.
  static Result<AnswerDigest> Of(const RunRecord& record, BlobSource& source);
  // In words, what differs in `second`. Nothing if it is the same answer.
  Result<std::optional<std::string>> Compare(const RunRecord& second, BlobSource& source) const;
};

struct Verification {
  NodeSubset first_nodes;
  std::optional<AnswerDigest> first_answer;  // Once the first pass has ended.
  TINE_FIELDS(first_nodes, first_answer)
  TINE_ADDED_FIELDS()

  // Halves `nodes`, which are two or more. The first pass goes to the half that has `lead`.
  static Verification Begin(RunId run, std::span<const NodeId> nodes, NodeId lead);
  // Those of the present pass.
  NodeSubset nodes() const { return first_answer ? first_nodes.Complement() : first_nodes; }
};

}  // namespace tine
