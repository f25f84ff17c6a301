// Brings a test of a list, and its files, before the judge.
#pragma once

#include "execute/judge/judge.h"
#include "execute/task/out_files.h"
#include "execute/task/test_list.h"

namespace tine {

using ByteCounts = std::map<std::string, std::uint64_t>;  // By the name of a file.

// A test's `logs`. Each stands for that file, those in that folder, or those that match that glob.
struct TestLogs {
  // A file as `before` left it.
  struct Earlier {
    OutputFile file;
    bool was_written_since = false;
  };
  using EarlierFiles = std::map<std::string, Earlier>;

  std::vector<std::string> named;  // With its seed filled in.
  std::vector<std::string> found;
  std::vector<std::string> unwritten;  // Those of `named` that stand for no file.
  LineCounts lines_before;             // The text of an earlier step is yet to be put before the test's.
  EarlierFiles of_before;
  ByteCounts given_bytes;  // See CommandOutcome.
  // The input that a bench opened as that log without emptying it, or null.
  std::function<const FileRef*(const std::string& log)> find_kept;

  Result<> Find(OutFiles& files);
  // For a file or a folder that has since been given another name.
  void FollowMove(const std::string& from, const std::string& to);
};

// `files` are those of a part that has ended, with its text. `part` says which it is, how it ended, and its waivers;
// the rest is filled in from `setup` and `logs`. `meanwhile` is called before each read, and must leave `files` as they
// were.
Result<Judgement> JudgeTest(JudgedPart part, const TestSetup& setup, const TestLogs& logs, std::uint64_t rules_version,
                            OutFiles& files, BlobSource& inputs, const std::function<Result<>()>& meanwhile);

}  // namespace tine
