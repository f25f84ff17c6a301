// Checks of SQLite's log that SQLite does not make. After a crash it takes the first frame that is wrong for the end of
// the log, and silently drops every later commit. Until then it believes the log's index.
// https://sqlite.org/walformat.html describes both. `index` is Database::LogIndex.
#pragma once

#include <functional>

#include "base/error.h"
#include "base/hash.h"

namespace tine {

// Gives fewer bytes at the end of the log's file.
using LogReader = std::function<Result<MutableByteView>(std::uint64_t offset, std::size_t size)>;

// kBadInput unless recovery would find every commit that the log's index knows. Nobody may be writing.
Result<> CheckLogIsRecoverable(ByteView index, const LogReader& read);

}  // namespace tine
