// What a run has to show. docs/formats/run.md describes how it is stored and hashed.
#pragma once

#include <chrono>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/profile/profile.h"
#include "execute/task/result.h"
#include "runs/run/pack.h"

namespace tine {

enum class RunStatus : std::uint8_t {
  kQueued,
  kRunning,
  kOk,
  kFailed,
  kConflict,
  kAborted,
  kRefused,
  kLast = kRefused
};

std::string_view ToString(RunStatus status);
inline bool IsFinished(RunStatus status) { return status > RunStatus::kRunning; }
// Ok, failed or conflict: what every run of the same job and input log would give.
inline bool IsAnswer(RunStatus status) { return IsFinished(status) && status < RunStatus::kAborted; }
// Of a run that this error has ended.
inline RunStatus StatusAfter(const Error& error) {
  return error.kind == ErrorKind::kBadInput ? RunStatus::kRefused : RunStatus::kAborted;
}

// These differ from run to run, and are in no hash.
struct RunStats {
  std::chrono::nanoseconds wall_time{};
  std::chrono::nanoseconds task_cpu_time{};
  std::uint64_t tasks = 0;
  std::uint64_t attempts = 0;
  FileRef timeline;  // An encoded Timeline, as the last lead saw it.
  Profile profile;
  TINE_FIELDS(wall_time, task_cpu_time, tasks, attempts, timeline, profile)
  TINE_ADDED_FIELDS()
};

// What went wrong first.
struct Cause {
  TaskId task;  // Empty if no task is to blame.
  std::string reason;
  bool is_command = false;  // Which `tine debug` is best asked to open at its end.
  TINE_FIELDS(task, reason)
  TINE_ADDED_FIELDS(is_command)
};

// What a list of runs shows of one's record.
struct Gist {
  static constexpr std::size_t kMostReasonBytes = 300;

  std::optional<Cause> cause;  // With only the first line of its reason.
  std::uint64_t tasks = 0;
  std::uint64_t failed_tasks = 0;
  std::chrono::nanoseconds wall_time{};
  bool has_names = false;  // From ForkOptions::name.
  TINE_FIELDS(cause, tasks, failed_tasks, wall_time)
  TINE_ADDED_FIELDS(has_names)
  bool Valid() const { return !cause || cause->reason.size() <= kMostReasonBytes; }
};

// The next `size` bytes of `stream` were written by `task`.
struct TextSpan {
  TaskId task;
  abi::Stream stream = abi::Stream::kStdout;
  std::uint64_t size = 0;
  TINE_FIELDS(task, stream, size)
};

// Consecutive children of an aborted run's root, of which its steps do not tell, or not all.
struct Leftover {
  enum class Verdict : std::uint8_t { kUnfinished, kPassed, kFailed, kLast = kFailed };

  std::uint32_t first = 0;  // k, for 0.k.
  std::uint32_t count = 0;
  Verdict verdict = Verdict::kUnfinished;
  std::string reason;  // Why it failed; or, if it is unfinished and yet had ended, why its text and files are missing.
  std::optional<TestEnd> test;
  TINE_FIELDS(first, count, verdict, reason)
  TINE_ADDED_FIELDS(test)
  bool Valid() const { return count > 0 && std::uint64_t{first} + count <= TaskId::kSecondTry; }
};

// See kept_checkpoints.h.
struct KeptCheckpoints {
  TaskId task;
  FileRef pack;
  FileRef list;  // In the pack: an encoded CheckpointList.
  TINE_FIELDS(task, pack, list)
  TINE_ADDED_FIELDS()
};

// Made by RecordBuilder. A run that has no answer shows the text and steps that it has reached. If it was aborted, it
// also has the text and files of every child of the root that had ended.
struct RunRecord {
  RunStatus status = RunStatus::kQueued;
  std::int32_t exit_code = 0;
  std::string reason;  // Why the root failed, or why the run was aborted or refused.
  std::optional<Conflict> conflict;
  // If it failed: the task whose failure climbed to the root or, if the root chose to exit, the first that failed.
  Cause cause;

  FileRef stdout_text;
  FileRef stderr_text;
  FileRef text_spans;  // Encoded TextSpans, one after another.
  FileRef steps;       // Encoded Steps, one after another.
  std::uint64_t step_count = 0;
  std::uint64_t failed_step_count = 0;
  std::map<std::string, FileRef> files;

  std::optional<Hash> output_hash;  // Only an answer has these two.
  std::optional<Hash> steps_hash;
  RunStats stats;
  std::vector<Warning> warnings;
  FileRef names;  // Encoded ForkNames, one after another.
  FileRef tests;  // On a cluster, the job's list: a holder of only the results needs it to report them.

  FileRef leftovers;  // Encoded Leftovers, one after another, in order.
  std::uint64_t failed_leftover_count = 0;
  std::optional<std::uint32_t> children_forked;      // By an aborted run's root, if that is known.
  std::map<TaskId, std::uint32_t> forked_by_others;  // Likewise, by each other task that was under way.

  // See outputs.h. For each of `files` in order, unless none is packed: 0, or its pack's place in `packs`, from 1.
  std::vector<Pack> packs;
  std::vector<std::uint32_t> pack_numbers;
  // Likewise: the task that makes the file again. Empty if that is not known, or if its pack never expires.
  std::vector<TaskId> makers;
  // Each is in one of `packs`. They differ from run to run, and are in no hash.
  std::vector<KeptCheckpoints> checkpoints;
  bool root_drew_entropy = false;  // Only an answer says. Each step says so of its own task.

  TINE_FIELDS(status, exit_code, reason, conflict, cause, stdout_text, stderr_text, text_spans, steps, step_count,
              failed_step_count, files, output_hash, steps_hash, stats)
  TINE_ADDED_FIELDS(warnings, leftovers, failed_leftover_count, packs, pack_numbers, makers, names, tests, checkpoints,
                    children_forked, forked_by_others, root_drew_entropy)

  // The tasks are the root and those that were joined. A node that was lost takes its own counts with it.
  void SetStats(std::chrono::nanoseconds wall_time, std::chrono::nanoseconds task_cpu_time, std::uint64_t attempts,
                const FileRef& timeline, Profile profile) {
    stats = {wall_time, task_cpu_time,     step_count + 1, std::max(attempts, step_count + 1),
             timeline,  std::move(profile)};
  }

  using NamedFile = decltype(files)::value_type;
  // For the file at that place in `files`.
  std::uint32_t PackNumberAt(std::size_t place) const { return place < pack_numbers.size() ? pack_numbers[place] : 0; }
  bool Valid() const;

  // What is stored: every file named above, with packs in place of the files that they have.
  std::vector<FileRef> Files(bool files_expired = false) const;
  Gist gist() const;
};

// Whether two runs ended alike, and show the same text and files. The output hash leaves out why the root failed, and
// an aborted run has none.
bool HaveSameOutput(const RunRecord& one, const RunRecord& other);

Result<std::vector<Step>> ReadSteps(const RunRecord& record, BlobSource& source);
// The same, one at a time, which takes less memory.
Result<> VisitSteps(const RunRecord& record, BlobSource& source, const std::function<void(Step)>& visit);

Result<std::vector<Leftover>> ReadLeftovers(const RunRecord& record, BlobSource& source);

// That of a child of an aborted run's root which had ended, and was kept whole, but was not joined.
Result<std::optional<Leftover>> FindUnjoined(const RunRecord& record, const TaskId& task, BlobSource& source);

// How far a reader has come in each stream.
struct TextPosition {
  std::uint64_t stdout_bytes = 0;
  std::uint64_t stderr_bytes = 0;
  std::uint64_t& operator[](abi::Stream stream) { return stream == abi::Stream::kStdout ? stdout_bytes : stderr_bytes; }
};

// Visits both streams' text after `from`, interleaved in program order, that `subtree` or its descendants wrote. One
// span may come in several parts.
using TextVisitor = std::function<Result<>(const TaskId& task, abi::Stream stream, ByteView text)>;
Result<> ReadText(const RunRecord& record, BlobSource& source, const TextVisitor& visit, TextPosition from = {},
                  const TaskId& subtree = {});

}  // namespace tine
