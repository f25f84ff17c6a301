// Checks of SQLite's log that SQLite does not make. After a crash it takes the first frame that is wrong for the end of
// the log, and silently drops every later commit. Until then it believes the log's index, in the `-shm` file.
// https://sqlite.org/walformat.html describes both. `regions` are those of Database::LogIndex.
#pragma once

#include <functional>

#include "base/error.h"
#include "base/hash.h"

namespace tine {

// Of all in the log's index that only a writer changes.
Hash HashOfLogIndex(std::span<const ByteView> regions);

// Gives fewer bytes at the end of the log's file.
using LogReader = std::function<Result<MutableByteView>(std::uint64_t offset, std::size_t size)>;

// kBadInput unless recovery would find every commit that the log's index knows. Nobody may be writing.
Result<> CheckLogIsRecoverable(std::span<const ByteView> regions, const LogReader& read);

}  // namespace tine
