// What the judge is given: one part of a test that has ended, which is its bench, its command or one of its steps.
#pragma once

#include <map>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "data/store/file.h"
#include "execute/judge/finding.h"
#include "execute/judge/text_logs.h"
#include "execute/judge/text_order.h"
#include "execute/judge/waivers.h"

namespace tine {

// The files that the part has left, with its text.
class JudgedFiles {
 public:
  virtual ~JudgedFiles() = default;

  // Nothing, if there is no such file.
  virtual Result<std::optional<std::uint64_t>> Size(const std::string& name) = 0;
  // The bytes from `offset` to the end of its chunk.
  virtual Result<Blob> ReadSome(const std::string& name, std::uint64_t offset) = 0;
  virtual Result<std::vector<std::string>> Names() = 0;
  virtual Result<FileRef> Seal(const std::string& name) = 0;
  // It has the files that `expect` names.
  virtual BlobSource& inputs() = 0;

  // Up to `size` bytes.
  Result<std::string> ReadPart(const std::string& name, std::uint64_t offset, std::size_t size);
};

struct JudgedPart {
  // What its kernel or its runtime has seen against a pass. An error that names the subject has told of it already. If
  // it is the lack of something, the sentence is its own subject.
  struct Objection {
    std::string subject;
    std::string sentence;
  };

  std::uint64_t OldBytesOf(const std::string& log) const {
    const auto found = old_bytes.find(log);
    return found == old_bytes.end() ? 0 : found->second;
  }

  std::string_view test;  // Its name.
  Finding::Part part = Finding::Part::kMain;
  bool is_command = false;  // As a step is too.
  // Why it did not exit with 0, in the words of its runtime or its kernel.
  std::optional<std::string> failure;
  bool timed_out = false;
  // Each part has been judged by itself already, so only `pass`, `logs` and `expect` are left.
  bool are_lines_judged = false;

  std::optional<std::string> pass, fail, excuse;
  std::span<const Waiver> waivers;
  std::map<std::string, FileRef> expect;
  std::vector<std::string> logs;                      // The files to search, with its text first.
  std::vector<std::string> unwritten_logs;            // Of those that `logs` names.
  std::map<std::string, std::uint64_t> lines_before;  // By log: the text of earlier parts, which is to be put first.
  // By log: its start that `before` wrote, or that the test was given. That is no evidence.
  std::map<std::string, std::uint64_t> old_bytes;
  TextOrder order;
  // An error then tells of an exit only if it came last of both streams.
  // Saved runs without this must keep their verdicts.
  bool has_strict_endings = false;

  std::vector<Objection> objections;
  bool has_own_evidence = false;  // Its test has a `pass` or an `expect`, whichever part is to meet that.
};

}  // namespace tine
