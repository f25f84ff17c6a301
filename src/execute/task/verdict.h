// Whether a test of a list has passed, and if not, why.
#pragma once

#include "execute/task/out_files.h"
#include "execute/task/test_list.h"

namespace tine {

// A test's `logs`. Each stands for that file, those in that folder, or those that match that glob.
struct TestLogs {
  std::vector<std::string> named;  // With its seed filled in.
  std::vector<std::string> found;
  std::vector<std::string> unwritten;  // Those of `named` that stand for no file.
  LineCounts lines_before;             // The text of an earlier step is yet to be put before the test's.

  Result<> Find(OutFiles& files);
  // For a file or a folder that has since been given another name.
  void FollowMove(const std::string& from, const std::string& to);
};

// `files` are those of a test that has ended, with its text. `failure` is what rule 7 has against it. The result is
// nothing if it has passed, or else a reason whose first line stands alone. If a waiver matches that, waivers also
// match every later error.
Result<std::optional<std::string>> JudgeTest(const TestSetup& setup, std::string_view name, const TestLogs& logs,
                                             const std::optional<std::string>& failure, std::uint64_t rules_version,
                                             OutFiles& files, BlobSource& inputs);

}  // namespace tine
