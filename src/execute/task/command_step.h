#pragma once

#include "execute/task/passed_files.h"
#include "execute/task/test_list.h"

namespace tine {

// The text of a test's earlier parts, in order, by the name of its log.
using EarlierText = std::map<std::string, std::vector<FileRef>>;

// A test's `before` or `after`. It runs, and is judged, just as a test that is a command; but its outputs are all that
// it wrote anywhere, named by their paths without the first slash.
struct CommandStep {
  std::string_view name;
  TestSetup setup;  // With the step as its command.
  PassedFiles earlier;
  LineCounts lines_before;           // Of the test's text.
  std::chrono::nanoseconds spent{};  // Of its timeout.
  EarlierText earlier_text;
};

}  // namespace tine
