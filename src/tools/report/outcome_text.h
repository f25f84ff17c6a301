// What a person is told about the end of a run.
#pragma once

#include <string>

#include "runs/run/manifest.h"

namespace tine {

// What happened and where; then, on a line of its own, what to do.
std::string DescribeConflict(const Conflict& conflict);

// Of a run that failed or had a conflict.
std::string DescribeCause(const RunRecord& record);

// Of an aborted run: lines that name the root's children that did not finish, and those that failed and were not
// joined. Empty if there are none.
Result<std::string> DescribeUnfinished(const RunRecord& record, BlobSource& blobs);

// A line with the run's id, status and safety, or the reason why it has no answer.
std::string DescribeOutcome(const Manifest& manifest);

// "42 s", "3 min 5 s", "2 h 10 min".
std::string DescribeDuration(std::chrono::duration<double> time);

// "1 run", "2 runs".
std::string Counted(std::size_t count, std::string_view noun);

// For a table's cell, which must stay on its line and must not steer the terminal.
std::string OneLine(std::string text);

// For UTF-8 that may have been cut short: without any part of a letter at its end.
std::string WholeLetters(std::string text);

}  // namespace tine
