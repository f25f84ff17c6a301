// What a task gives its parent. Every attempt at a task gives the same result, byte for byte when encoded.
// Bulky parts are Refs to blobs that stay on the node that made them.
#pragma once

#include <chrono>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "abi/calls.h"
#include "data/store/file.h"
#include "data/workspace/contributions.h"
#include "data/workspace/free_log.h"
#include "data/workspace/patch.h"
#include "execute/judge/finding.h"

namespace tine {

struct Conflict {
  TaskId task;   // The child being joined.
  TaskId other;  // Whose write came last, or who first made the file.
  std::uint64_t address = 0;
  std::string symbol;  // "table+24", "heap", or "stack of task 0.3".
  std::string file;    // If not empty, it stands in place of `address` and `symbol`.
  bool function_local_static = false;
  Range freed;  // The allocation that has `address`, if one of the writes is a free of it.
  std::vector<TaskId> freed_by;
  std::string explanation;  // From the program's runtime: what that memory is, and the remedy.
  TINE_FIELDS(task, other, address, symbol, file, function_local_static)
  TINE_ADDED_FIELDS(freed, freed_by, explanation)
};

// "two tasks wrote hits+24".
inline std::string Summarise(const Conflict& conflict) {
  return conflict.file.empty() ? "two tasks wrote " + conflict.symbol : "two tasks made /out/" + conflict.file;
}

// What a test of a list has to tell, besides why it failed. It is in no hash.
struct TestEnd {
  bool timed_out = false;
  std::chrono::nanoseconds cpu_time{};  // It differs between attempts.
  bool is_waived = false;               // See waivers.h.
  bool is_repeat = false;               // It has several seeds, and nothing that they could have changed.
  bool is_command = false;
  bool is_cancelled = false;  // See cancelled_test.h.
  Findings findings;          // From kRulesOfFindings.
  bool may_go_on = false;     // Never stored. For a step: see Judgement.
  TINE_FIELDS(timed_out, cpu_time)
  TINE_ADDED_FIELDS(is_waived, is_repeat, is_command, is_cancelled, findings)
};

struct Step {
  static constexpr std::size_t kMostFailureBytes = 2048;  // Every ancestor holds a copy of every step.

  TaskId task;
  Hash digest;
  std::optional<std::string> failure;  // The start of the reason, if that child failed.
  std::optional<TestEnd> test;
  // The summary, if this join conflicted. The report is in the root's result, which an aborted run never gets.
  std::string conflict;
  bool drew_entropy = false;  // See TaskResult.
  TINE_FIELDS(task, digest, failure)
  TINE_ADDED_FIELDS(test, conflict, drew_entropy)

  std::optional<std::string> WhyNotPassed() const { return conflict.empty() ? failure : "conflict: " + conflict; }
};

// Consecutive bytes that one task wrote to one stream.
struct TextPiece {
  TaskId task;
  abi::Stream stream = abi::Stream::kStdout;
  Payload text;
  TINE_FIELDS(task, stream, text)
};

struct OutputFile {
  TaskId maker;  // Also the origin of its blobs.
  FileRef contents;
  TINE_FIELDS(maker, contents)
};

// By name, and from rules 14. A file that has been appended to is sealed again, by a task that is then its `maker`.
using FirstMakers = std::map<std::string, TaskId>;

// See abi::Warn.
struct Warning {
  static constexpr std::size_t kMostBytes = 512;
  static constexpr std::ptrdiff_t kMostOfAKind = 16;

  TaskId task;  // The first to give it.
  abi::Warn::Kind kind = abi::Warn::Kind::kCall;
  std::string text;
  TINE_FIELDS(task, kind, text)
  bool Valid() const { return text.size() <= kMostBytes; }
};

// What a task called the children of one fork. An empty name is none.
struct ForkNames {
  TaskId parent;
  std::uint32_t first_child = 0;
  std::vector<std::string> names;
  TINE_FIELDS(parent, first_child, names)
  TINE_ADDED_FIELDS()
  bool Valid() const { return !parent.empty() && first_child + names.size() <= TaskId::kSecondTry; }
};

// What a task and the children that it joined have to show, in program order. It is kept whatever the outcome.
struct Transcript {
  std::vector<TextPiece> text;
  std::vector<Step> steps;
  std::vector<Warning> warnings;
  std::vector<ForkNames> names;
  TINE_FIELDS(text, steps)
  TINE_ADDED_FIELDS(warnings, names)
};

enum class Outcome : std::uint8_t {
  kOk,
  kFailed,
  kConflict,
  kNeedsHeap,  // Not an end: the parent will have it run again with one more grant.
  kLast = kNeedsHeap,
};

struct TaskResult {
  Outcome outcome = Outcome::kOk;
  std::int32_t exit_code = 0;  // For a failure that is not an exit, 128 plus the signal that Linux would send.
  std::string reason;          // kFailed.
  // kConflict: the report. Otherwise, a file that this task made a second time, which conflicts at its own join.
  std::optional<Conflict> conflict;
  std::uint64_t wanted_heap_bytes = 0;  // kNeedsHeap.

  Bytes message;                       // For the parent's guest runtime.
  std::vector<Patch> patches;          // kOk: its writes. These share no byte, and come first.
  std::vector<Edit> edits;             // kOk: the rest, in block order.
  std::vector<NetChange> net_changes;  // kOk: parts of the edits, in the same order.
  Contributions contributions;         // kOk.
  RangeSet picks;                      // kOk: see abi::Exit.
  std::vector<Freed> frees;            // kOk: writes that change nothing, in address order. None under rules 10.

  Transcript transcript;
  std::map<std::string, OutputFile> files;     // Made by it or its descendants.
  std::map<std::string, OutputFile> appended;  // For the ends of files that it inherited.
  std::optional<TestEnd> test;
  std::map<std::string, std::uint64_t> told_ends;  // Where some of `appended` must go. See abi::Call::kNoteTold.
  FirstMakers first_makers;                        // Of some of `files`.
  bool drew_entropy = false;                       // Itself, and so the job's seed reached it.
  // From rules 15, if it has any patches, edits or contributions: what stands for those in its join's digest.
  Hash digest;
  // It logged nothing for its `timeout`, but it or such a child of its own passed that. It differs between attempts, so
  // it is the nearest ancestor that logs which is stopped.
  bool overran = false;

  TINE_FIELDS(outcome, exit_code, reason, conflict, wanted_heap_bytes, message, patches, edits, net_changes,
              contributions, picks, transcript, files)
  TINE_ADDED_FIELDS(frees, appended, test, told_ends, first_makers, drew_entropy, digest, overran)

  // Whether it has a write to any byte of `range`. Contributions do not count.
  Result<bool> Writes(Range range, BlobSource& source) const {
    for (const Patch& patch : patches) {
      if (TRY(patch.Touches(range, source))) return true;
    }
    return Touches(edits, range) || !FreesIn(frees, range).empty();
  }
};

}  // namespace tine
