// A run's record as a list of tests: one for each child of the root.
#pragma once

#include <deque>

#include "execute/judge/waivers.h"
#include "runs/run/manifest.h"

namespace tine {

// Where some of a stream's text is.
struct Stretch {
  abi::Stream stream = abi::Stream::kStdout;
  std::uint64_t begin = 0;
  std::uint64_t end = 0;
};

enum class TestVerdict : std::uint8_t { kPassed, kFailed, kTimeout, kRunning, kWaiting, kUnfinished, kWaived };
std::string_view ToString(TestVerdict verdict);

// How a failure compares with its job's last run.
enum class Novelty : std::uint8_t {
  kUnknown,
  kOld,       // The test, or another seed of its section, failed in this way then too.
  kNewTest,   // Only other tests did.
  kNewError,  // None did.
};

struct TestCase {
  TaskId task;
  std::uint32_t count = 1;  // Over 1 only for a very long series of unfinished ones, and in a RunDigest.
  std::optional<std::string> failure;
  std::optional<std::string> error;  // Why it has no verdict, or not all of its output.
  std::vector<Stretch> text;         // Its descendants' too, in program order.

  std::string name;  // Empty if it was given none.
  bool shares_name = false;
  std::optional<std::uint32_t> seed;
  bool is_numbered = false;  // Its name ends in a number that its section's `seeds` gave it.
  bool is_command = false;
  std::optional<std::chrono::nanoseconds> cpu_time;
  bool timed_out = false;
  bool is_left_over = false;       // The run was aborted before its join, so it has no step to replay.
  bool is_reason_partial = false;  // It was forked and has failed, but its text comes only with its join.
  bool is_pending = false;         // It has not ended, and nor has the run.
  std::optional<std::chrono::nanoseconds> running_for;
  Novelty novelty = Novelty::kUnknown;

  // In place of `failure`, if its list expects that.
  struct Waived {
    std::string failure;
    std::string reason;  // The waiver's.
    TINE_FIELDS(failure, reason)
  };
  std::optional<Waived> waived;
  std::shared_ptr<const std::vector<Waiver>> waivers;  // Its list's, or its section's. May be null.
  std::string unneeded_waiver;  // The reason of one that covers it, if it has passed and no test needed that.
  bool is_repeat = false;       // It has passed, but only as a copy of an earlier test of its section.
  Findings findings;            // Of a list's test that has failed, or is waived. See FindingsOf.
  std::string new_error;        // Its first finding that is new, unless that is the one of its reason.

  // With which tests of another run it is compared.
  enum class Peers : std::uint8_t {
    kDrawn,   // Those of its section whose seeds are drawn for each run; or it has no section.
    kListed,  // Those of its section whose seeds are listed.
    kNone,    // Only itself, since two sections with listed seeds have its name.
    kLast = kNone,
  };
  Peers peers = Peers::kDrawn;
  // For a RunDigest.
  TINE_FIELDS(task, count, failure, error, name, shares_name, seed, is_numbered, cpu_time, timed_out, is_left_over,
              is_reason_partial, is_pending, running_for, waived, unneeded_waiver, is_repeat)
  TINE_ADDED_FIELDS(findings, peers)

  // Sets `failure` or `waived`, or clears both. `found` is empty if earlier rules judged it.
  void SetFailure(std::optional<std::string> why, Findings found = {});
  bool is_green() const { return !failure && !error && !waived; }
  bool is_new() const { return novelty > Novelty::kOld; }
  TestVerdict verdict() const;
  std::string reason() const { return waived ? waived->failure : failure.value_or(error.value_or("")); }
  // What it has in common with the other seeds of its section, from night to night: "random-". Or else its name.
  std::string_view section() const;
  // The same for all its peers, in every run of its job.
  std::string identity() const;
  // Its name, or else its id.
  std::string label() const;
  // What to give --task, as a word for the shell.
  std::string task_word() const;
};

// Of any case that has failed or is waived. If it has none of its own, one is made from its reason.
Findings FindingsOf(const TestCase& test);

using TestCases = std::deque<TestCase>;

// In a list's order; with no list, those that were joined come first. A run that has ended is all green only if it is
// ok: if need be, the root is the last case.
Result<TestCases> ListTestCases(const Manifest& manifest, BlobSource& blobs);

// What --task means: an id, or the name of just one task.
Result<TaskId> FindTask(const Manifest& manifest, BlobSource& blobs, const std::string& word);

// Whether a shell, and then `tine`, would take it as one value, just as it is.
bool IsPlainWord(std::string_view text);

// "0.3", or "0.3 to 0.9".
std::string NameChildren(const TaskId& first, std::uint32_t count);

}  // namespace tine
