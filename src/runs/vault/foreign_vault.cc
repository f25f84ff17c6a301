#include "runs/vault/foreign_vault.h"

#include <fmt/format.h>
#include <sqlite3.h>

namespace tine {

std::vector<RunId> GlimpseRunsIn(const std::filesystem::path& vault_folder) {
  const std::string index = vault_folder / "index.db";
  std::string uri = "file:";
  for (const unsigned char byte : index) uri += fmt::format("%{:02x}", byte);
  uri += "?immutable=1";
  std::vector<RunId> runs;
  sqlite3* connection = nullptr;
  sqlite3_stmt* query = nullptr;
  if (sqlite3_open_v2(uri.c_str(), &connection, SQLITE_OPEN_READONLY | SQLITE_OPEN_URI, nullptr) == SQLITE_OK &&
      sqlite3_prepare_v2(connection, "SELECT run FROM manifests", -1, &query, nullptr) == SQLITE_OK) {
    while (sqlite3_step(query) == SQLITE_ROW) runs.push_back(static_cast<RunId>(sqlite3_column_int64(query, 0)));
  }
  sqlite3_finalize(query);
  sqlite3_close(connection);
  return runs;
}

}  // namespace tine
