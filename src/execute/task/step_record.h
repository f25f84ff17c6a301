// What a step of a test left. A test keeps that of its `before` among its scratch files, and so in its checkpoints; and
// then among its outputs, so that a replay of its bench need not run the step again. See docs/formats/run.md.
#pragma once

#include "execute/task/out_files.h"
#include "execute/task/result.h"

namespace tine {

// Such an output is never delivered.
inline bool IsKeptForReplay(std::string_view output) { return output.contains("/.tine-before/"); }
inline std::string NameOfBeforeRecord(const std::string& test) { return test + "/.tine-before/record"; }

struct StepFailure {
  std::string reason;
  std::int32_t exit_code = 1;
  bool timed_out = false;
  Findings findings;  // Empty if its reason says all.
  bool may_go_on = false;
  TINE_FIELDS(reason, exit_code, timed_out)
  TINE_ADDED_FIELDS(findings, may_go_on)
};

struct StepRecord {
  std::map<std::string, FileRef> files;  // By absolute path.
  std::string names;                     // See PassedFiles.
  FileRef stdout_text;
  FileRef stderr_text;
  std::vector<Warning> warnings;
  bool has_seed = false;  // The test's seed reached it.
  std::optional<StepFailure> failure;
  TINE_FIELDS(files, names, stdout_text, stderr_text, warnings, has_seed, failure)
  TINE_ADDED_FIELDS()
};

Result<StepRecord> DecodeStepRecord(ByteView bytes);

// Copies it to scratch files of the test's, with the contents that it names, which have that origin. From then on the
// test is their origin.
Result<> SaveBefore(const StepRecord& before, OutFiles& test, BlobSource& blobs, const TaskId& origin);
// Nothing, if the test has no `before`.
Result<std::optional<StepRecord>> LoadBefore(OutFiles& test, TaskBlobs& blobs);
// Quicker than that. It also serves the test's descendants.
Result<bool> BeforeHadSeed(OutFiles& test);

// Adds it to the outputs of the test that has ended, with each of its contents that none of those has.
Result<> KeepBefore(const StepRecord& before, const std::string& test, std::map<std::string, OutputFile>& outputs,
                    TaskBlobs& blobs);

// Makes `name` a file of the task's own, with just those contents.
Result<> CopyInto(OutFiles& files, const std::string& name, const OutputFile& from, BlobSource& blobs);

}  // namespace tine
