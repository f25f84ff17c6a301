// Checks of SQLite's log that SQLite does not make. After a crash it takes the first frame that is wrong for the end of
// the log, and silently drops every later commit. Until then it believes the log's index.
// https://sqlite.org/walformat.html describes both. `index` is Database::LogIndex.
#pragma once

#include <functional>
#include <map>

#include "base/error.h"
#include "base/hash.h"

namespace tine {

// Gives fewer bytes at the end of the log's file.
using LogReader = std::function<Result<MutableByteView>(std::uint64_t offset, std::size_t size)>;

// kBadInput unless recovery would find every commit that the log's index knows. Nobody may be writing.
Result<> CheckLogIsRecoverable(ByteView index, const LogReader& read);

// What recovery must be shown in place of the log's own headers, if it is to find all that is there.
struct LogSurvey {
  using Headers = std::map<std::uint64_t, Bytes>;  // Of the log and of frames, by offset.

  Headers corrected;  // Each had one wrong byte.
  // The log is broken beyond that, and not just torn at its end: there are commits after the break.
  bool is_broken = false;
  Headers past_break;  // These lead on past it, and leave out the frames that are ruined. Only for a salvage.
  Bytes salt;
  std::size_t frames = 0;  // Before the break or the end.
};
Result<LogSurvey> SurveyLog(const LogReader& read);

// Like CheckLogIsRecoverable, but it lets pass what can be corrected.
Result<> CheckLogIsCorrectable(ByteView index, const LogReader& read);

}  // namespace tine
