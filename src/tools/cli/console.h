#pragma once

#include <chrono>
#include <string_view>

#include "data/store/file.h"
#include "data/store/memory_blobs.h"
#include "tools/client/run_service.h"

namespace tine {

// Stdout and stderr, as shared by a job's text, Tine's messages, and on a terminal the progress line.
class Console {
 public:
  Console();
  ~Console() { EraseProgress(); }

  // Prints whatever part of the text, which is at `offset` in the job's stream, comes next. So nothing is repeated.
  void PrintJobText(abi::Stream stream, std::uint64_t offset, ByteView text);
  // Prints what the record has beyond that. Once only. kAbort if the run has an answer, and what has been printed is
  // not its text: a lead that finds every copy of the input log spoilt can take other values than the one before it.
  Result<> PrintRestOfJobText(const RunRecord& record, BlobSource& blobs);
  // From now on those two print nothing, since stdout is for JSON.
  void WithholdJobText() { withholds_job_text_ = true; }
  void Print(abi::Stream stream, std::string_view text);
  // A line of our own, on stderr.
  void Say(std::string_view message);
  void ShowProgress(const RunProgress& progress);
  // `text` in the colour of `status`, if the stream is a terminal and NO_COLOR is not set.
  std::string Paint(abi::Stream stream, RunStatus status, const std::string& text) const;

  // An error if some of stdout was lost, other than because its reader had had enough.
  Result<> status() const { return status_; }
  bool has_lost_reader() const { return has_lost_reader_; }

 private:
  using Clock = std::chrono::steady_clock;

  void EraseProgress();

  const bool stdout_is_terminal_;
  const bool stderr_is_terminal_;
  TextPosition printed_;
  HashingSink hasher_;
  FileWriter printed_stdout_{hasher_};
  FileWriter printed_stderr_{hasher_};
  bool in_mid_line_ = false;  // Where stderr goes.
  Result<> status_;
  bool has_lost_reader_ = false;
  bool withholds_job_text_ = false;

  const Clock::time_point start_ = Clock::now();
  Clock::time_point last_progress_ = start_;
  bool progress_is_shown_ = false;
};

}  // namespace tine
