#pragma once

#include <compare>
#include <cstdint>
#include <filesystem>
#include <optional>
#include <vector>

#include "base/error.h"
#include "base/fields.h"

namespace tine::etcd {

// Of the last entry in a Raft log. Of two logs, the greater has every committed entry that the lesser has.
struct LogPosition {
  std::uint64_t term = 0;
  std::uint64_t index = 0;
  TINE_FIELDS(term, index)
  auto operator<=>(const LogPosition&) const = default;
};

// From the folder of etcd's write-ahead log, since etcd cannot be asked without letting it vote. It may be running.
// Reading stops at the first record that is cut or damaged, so the answer may be too low, and is never too high.
LogPosition ReadLogPosition(const std::filesystem::path& folder);

// Where the records of its newest file end; but nothing unless all are sound, and only zeros follow the last. etcd
// itself takes some damage for the log's end, and silently drops the rest. It must not be running.
std::optional<std::int64_t> FindEndOfWholeLog(const std::filesystem::path& folder);

// Adds and syncs the record that etcd would, had it heard of a later term: `by` more than its own, or `at_least`.
// Returns that term. It must not be running. Like etcd, this drops a last write that a power cut has torn; with any
// other damage it fails, and changes nothing.
Result<std::uint64_t> RaiseTermInLog(const std::filesystem::path& folder, std::uint64_t by, std::uint64_t at_least);

// Oldest first.
std::vector<std::filesystem::path> ListLogFiles(const std::filesystem::path& folder);

}  // namespace tine::etcd
