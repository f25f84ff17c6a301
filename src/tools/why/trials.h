// Runs variants of a failed test, several at once, and says of each whether it fails in the same way.
#pragma once

#include <deque>

#include "tools/why/bisection.h"
#include "tools/why/rerun_job.h"

namespace tine {

// As `tine rerun` takes it.
struct Variant {
  RunId run{};
  TaskId task;
  std::optional<RunId> program_of;
  std::optional<RunId> inputs_of;
};

// Of two first errors, but for their numbers. One at another line may be the same, which has moved: see moved_error.h.
enum class Likeness : std::uint8_t { kNone, kAtOtherLine, kSame };
struct ErrorPair {
  Likeness likeness = Likeness::kNone;
  std::array<std::string, 2> sentences;  // Unless that is kNone.
};
ErrorPair CompareErrors(const TestCase& one, const TestCase& other);
// Whether it has passed; or, if the question is about a new error behind older ones, has only those.
bool CountsAsPassed(const TestCase& test, const TestCase& failure);

struct Trial {
  Variant variant;
  TrialVerdict verdict = TrialVerdict::kUnclear;
  std::string error;             // Its first, or why it has no verdict.
  std::optional<RunId> run;      // It lasts as long as the Trials.
  std::optional<TestCase> test;  // In that run, if it has a verdict.
  Likeness likeness = Likeness::kNone;

  bool passes() const { return verdict == TrialVerdict::kPasses; }
  bool fails() const { return verdict == TrialVerdict::kFails; }
};

// "passes", "fails in the same way", and so on.
std::string DescribeVerdict(const Trial& trial);

// Each trial is a process of `tine rerun`, since without a cluster a process can host only one run.
class Trials {
 public:
  struct Options {
    std::vector<std::string> command;  // `tine rerun`, with any flags that all need.
    std::stop_token stop;
    std::function<void(const Trial&)> on_trial;  // Once for each, as it has its verdict.
  };

  // `service` must outlive it.
  Trials(RunService& service, RunId run, TestCase failure, Options options)
      : service_(service), run_(run), failure_(std::move(failure)), options_(std::move(options)) {}
  Trials(const Trials&) = delete;
  ~Trials();

  // Each is read once.
  Result<std::shared_ptr<const SavedJob>> Saved(RunId run);
  Result<RerunJob> JobOf(const Variant& variant);
  // A trial that takes longer is unclear.
  void set_timeout(std::chrono::milliseconds timeout) { timeout_ = timeout; }

  // In order. Variants with equal jobs share one trial, whenever that was made. One that cannot be made is unclear.
  Result<std::vector<const Trial*>> Run(std::span<const Variant> variants);
  Result<const Trial*> Run(const Variant& variant) { return TRY(Run({&variant, 1})).front(); }
  // Runs each that has passed or failed again, and some that many times in all. Gives one that then did otherwise, or
  // null.
  Result<const Trial*> FindUnsteady(std::size_t count);
  const std::deque<Trial>& all() const { return trials_; }

 private:
  Result<> RunTogether(std::span<Trial* const> trials);
  std::vector<std::string> CommandFor(const Variant& variant);
  Result<> Judge(Trial& trial, const std::string& said);

  RunService& service_;
  const RunId run_;  // Of the failure.
  const TestCase failure_;
  const Options options_;
  std::optional<std::chrono::milliseconds> timeout_;
  std::map<RunId, std::shared_ptr<const SavedJob>> saved_;
  std::deque<Trial> trials_;
  std::map<Hash, Trial*> by_digest_;
};

}  // namespace tine
