// A test's stdout and stderr. While it runs they are two scratch files that it cannot name. So they go the way of its
// other files, and never through its run's lead.
#pragma once

#include "execute/task/out_files.h"

namespace tine {

class TestText {
 public:
  static constexpr std::uint64_t kMostBytes = 1ULL << 30;
  static constexpr const char* kOwnSuffix = ".own";
  static constexpr std::string_view kStartOfGap = "\n[tine: ";

  explicit TestText(OutFiles& files) : files_(files) {}

  static std::string ScratchFileOf(abi::Stream stream);

  // Once it is too long, no more is added.
  Result<> Add(abi::Stream stream, ByteView text);
  Result<std::pair<std::uint64_t, std::uint64_t>> Sizes();  // Of stdout and stderr.
  Result<bool> IsTooLong();
  static std::string DescribeLimit();
  // What stands in a log for bytes that are left out.
  static std::string DescribeGap(std::uint64_t size_bytes);

  // Makes them the outputs kStdoutLog and kStderrLog. If the test has made a file of either name, that gets another,
  // and the result has both names.
  Result<std::vector<std::pair<std::string, std::string>>> MakeOutputs();
  // Undoes that, given its result.
  void TakeBackOutputs(std::span<const std::pair<std::string, std::string>> moved);
  // The same, unless it has been done. For an attempt that has failed somewhere.
  void TakeBackAnyOutputs();
  // After MakeOutputs, for text that was too long. Whole, a few such would fill the disks that the rest of the night
  // needs.
  Result<> CutMiddles();

 private:
  Result<> CutMiddle(const std::string& log);

  OutFiles& files_;
  std::optional<std::vector<std::pair<std::string, std::string>>> moved_;  // While they are outputs.
};

}  // namespace tine
