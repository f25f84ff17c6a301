// A saved test as a job of its own, whose parts may come from several saved runs.
#pragma once

#include "execute/task/test_list.h"
#include "tools/client/run_service.h"
#include "tools/report/test_cases.h"

namespace tine {

// A run's job and its tests' verdicts. A failure that was waived is a failure here.
struct SavedJob {
  static Result<std::shared_ptr<const SavedJob>> Read(RunService& service, RunId run);

  // What --task means. kBadInput unless it is one of `tests`.
  Result<TestCase> Find(const std::string& word) const;
  // kBadInput if it has none, since a forked task cannot run without its parent.
  Result<> CheckHasList() const;
  // Those that have the name of another run's test, or else are seeds of its section. The one of that name is first.
  std::vector<const TestCase*> CounterpartsOf(const TestCase& test) const;

  Manifest manifest;  // With all of its job.
  std::optional<TestList> list;
  TestCases tests;  // With no list, the root is the last, and stands for the whole job.
};

// SavedJob then gives that failure to each of its tests.
bool HasFailedBoot(const RunSummary& run);

// For RunSpec::choice, in a run of only that test.
std::string ChoiceOf(const TestCase& test);

// It has three parts. The *program* is a bench's executable, or a command's images and kernel. The *seeds* are the
// run's, the test's and a shared boot's. The *inputs* are all the rest: files, arguments, variables, and the list's
// keys. A run with no list cannot be taken apart, so this is then its whole job.
class RerunJob {
 public:
  // `test` is one of the run's.
  static RerunJob Of(std::shared_ptr<const SavedJob> run, const TestCase& test);

  // These two are kBadInput if that run has nothing of the kind.
  Result<> TakeProgramOf(std::shared_ptr<const SavedJob> other);
  Result<> TakeInputsOf(std::shared_ptr<const SavedJob> other);
  void DropArguments();
  // They follow the others, and a plusarg among them wins over any other of its name.
  void AddArguments(std::span<const std::string> given);
  void SetVariables(const std::map<std::string, std::string>& variables);

  // The new run takes every logged value from the first, and so is aborted if it asks for any other.
  Result<> TakeInputLog(RunService& service);
  // Whether the test read text from stdin, or a live file. Only the input log has those.
  Result<bool> NeedsInputLog(RunService& service) const;

  // Submits `spec`, with this job, to `service`. What that lacks is read from `keeper`, which has the saved runs.
  // The new run has only the groups that all of those have.
  Result<RunId> Submit(RunService& keeper, RunService& service, RunSpec spec) const;

  // Equal if two would do the same.
  Hash Digest() const;
  bool is_command() const { return list_ && setup().command; }
  const JobSpec& job() const { return job_; }
  const std::optional<TestList>& list() const { return list_; }
  const TestSetup& setup() const { return list_->setups.front(); }  // It needs a list.
  FileSet Files() const;                                            // Those in its working folder.

 private:
  Result<RerunJob> CounterpartIn(std::shared_ptr<const SavedJob> other) const;
  void CopyProgram(const RerunJob& from);
  Result<> CheckRulesOfProgram(BlobSource& source) const;

  TestCase test_;
  JobSpec job_;                   // Without its list.
  std::optional<TestList> list_;  // Of one test, whose setup is the first.
  std::optional<Bytes> log_;
  std::vector<std::shared_ptr<const SavedJob>> sources_;  // The test's own run is the first.
};

}  // namespace tine
