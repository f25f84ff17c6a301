#pragma once

#include "runs/run/text_of_task.h"
#include "tools/cli/console.h"
#include "tools/client/run_service.h"

namespace tine {

// Prints the logs of one test of a list, whether or not it has ended. Nothing is printed twice, so it goes on rightly
// when the test starts again or the run changes its lead.
class TestFollower {
 public:
  struct Options {
    std::optional<std::string> file;  // In place of its text.
    bool follows = false;             // Until the test has ended.
    bool json = false;
  };

  TestFollower(RunService& service, TestInList test, Options options, Console& console);

  // `manifest` is the run as it was just now.
  Result<> Print(Manifest manifest);

 private:
  enum class State : std::uint8_t { kDone, kBehind, kUpToDate, kNotRunning };

  struct Log {
    std::uint64_t printed_bytes = 0;
    Bytes last_printed;
    std::string part_of_letter;  // That is yet to go into JSON.
    std::optional<std::uint64_t> first_size;
    bool has_changed = false;  // It no longer begins with what was printed, and so is left alone.
  };

  Result<State> PrintMore(const Manifest& manifest);
  Result<> PrintFromRecord(const Manifest& manifest);
  Result<> PrintRest(const std::string& name, const FileRef& file, BlobSource& blobs);
  Result<State> PrintLook(const Manifest& manifest);
  // `bytes` are at that offset of the log, which is no later than what has been printed.
  void Take(const std::string& name, std::uint64_t offset, ByteView bytes);
  void Write(const std::string& name, Log& log, std::string_view text, bool is_last);
  Result<bool> IsRunning(const Manifest& manifest);
  Error NoSuchFile(std::string_view when) const;

  RunService& service_;
  const TestInList test_;
  const Options options_;
  Console& console_;
  std::vector<std::string> names_;
  std::map<std::string, Log> logs_;
  bool has_looked_ = false;
  bool has_ended_ = false;
};

}  // namespace tine
