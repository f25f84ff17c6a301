#pragma once

#include "execute/task/command_step.h"
#include "execute/task/output_modes.h"
#include "execute/task/passed_links.h"
#include "execute/task/step_record.h"
#include "execute/task/test_part.h"

namespace tine {

// Runs the `before` and the `after` of a bench, within the bench's own attempt. See docs/steps.md.
//
// What `before` writes in the working folder becomes files of the bench's own, as if that had written them. So they go
// with its checkpoints, its forks and its outputs, and this class keeps nothing between its two calls.
class TestSteps {
 public:
  struct Usage {
    std::chrono::nanoseconds processor_time{};
    std::uint64_t peak_bytes = 0;
  };

  // For a test, and not one of its descendants.
  TestSteps(const RunContext& context, const TaskSpec& task, TaskBlobs& blobs, TaskHost& host, OutFiles& files,
            TestPart& test, std::stop_token stop);

  // After TestPart::Start. Gives the reason if `before` has failed, and the bench must then not run.
  Result<std::optional<std::string>> Begin();
  // In place of TestPart::Conclude. `spent` is the test's processor time so far.
  Result<> Conclude(TaskResult& result, std::chrono::nanoseconds spent);

  const Usage& usage() const { return usage_; }  // Of the steps that this object has run.

 private:
  // Its files and text have the test as their origin.
  Result<StepRecord> Run(CommandStep step, const CommandSetup& command);
  // In a replay: does what running and saving `before` would, from what the run has kept of it.
  Result<std::optional<StepRecord>> RestoreKept();
  // Applies it to the test's own files and warnings.
  Result<> Adopt(const StepRecord& step);

  Result<std::optional<StepFailure>> RunAfter(const StepRecord& before, PassedFiles earlier,
                                              std::chrono::nanoseconds spent);
  // Takes back the copies that the bench was lent. Sets `misuse` if one did not behave as its link would have.
  Result<PassedFiles> FilesForAfter(const StepRecord& before, std::optional<std::string>& misuse);
  LinksToFiles LentLinks(const StepRecord& before) const;
  // As for a command: a link to a file that the test wrote is judged and delivered as a copy.
  Result<> CopyLinkedFiles(const PassedFiles& passed);
  // See LinkedFolders.
  Result<> CopyFilesOfLinkedFolders(const StepRecord& after);
  TestLogs::EarlierFiles LogsOfBefore(const StepRecord& before) const;
  Result<> DropUnlistedOutputs();
  OutputModes ModesOfOutputs() const;
  bool keeps_trees() const { return context_.program->descriptor().rules_version >= kRulesOfWholeTrees; }
  Result<> PutTextFirst(const StepRecord& before, TaskResult& result);

  const RunContext& context_;
  const TaskSpec& task_;
  TaskBlobs& blobs_;
  TaskHost& host_;
  OutFiles& files_;
  TestPart& test_;
  const std::stop_token stop_;
  const WorkingFolder folder_;
  Usage usage_;
  // These two are for Conclude.
  std::string names_;                           // The abi::PassedNames of the parts that have run.
  std::map<std::string, std::string> copies_;   // What CopyFilesOfLinkedFolders has made, and of which output.
  std::set<std::string> written_since_before_;  // By their paths.
  LineCounts lines_;                            // Of the text of the parts that have run.
};

}  // namespace tine
