// The tables of a vault's index, and how one of an earlier format gets them. docs/formats/vault.md explains each table.
#pragma once

#include <filesystem>

#include "runs/vault/database.h"

namespace tine {

// 0 if it has no tables yet.
Result<std::uint64_t> FormatOf(Database& database);
// Whether this release can open an index of that format, if need be after MigrateTables.
bool IsKnownFormat(std::uint64_t format);
// An error unless it is the present format. Its code is kOlderFormat if MigrateTables is all that it takes.
Result<> CheckFormat(std::uint64_t format, const std::filesystem::path& vault);

Result<> CreateTables(Database& database);
// Call it in a transaction. The format's number changes along with the tables, so a crash leaves the old or the new.
Result<> MigrateTables(Database& database);

}  // namespace tine
