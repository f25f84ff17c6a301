#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <tuple>
#include <unordered_map>
#include <vector>

#include "base/hash.h"
#include "runs/vault/checked_pages.h"
#include "runs/vault/durability.h"

struct sqlite3;
struct sqlite3_stmt;

namespace tine {

std::unexpected<Error> DiskIsFull(const std::filesystem::path& folder);

// One connection to an SQLite database whose pages are checked. Not thread-safe.
// `sql` is always a literal, and is compiled once. Arguments are integers, bytes or Hashes; columns the first two.
class Database {
 public:
  static constexpr int kBusyTimeoutMs = 60'000;

  // Damage, and failures of the disk, raise `alarm`.
  static Result<Database> Open(const std::filesystem::path& file,
                               std::shared_ptr<DiskAlarm> alarm = std::make_shared<DiskAlarm>(),
                               Sharing sharing = Sharing::kManyProcesses);
  // Writes nothing more, not even a checkpoint. Every later call fails.
  void Abandon();

  // So that the next statement reads the files.
  void DropCache();
  // See AttachLedgers. They must outlive it.
  void Keep(IndexLedgers& ledgers);
  // See AttachUncached and AttachLeniency.
  void ReadFrom(const UncachedIndex& files);
  void Allow(const Leniency& leniency);
  // It copies all the pages, so the database should be small.
  Result<Bytes> FirstPage();
  // The start of the log's index, as SQLite has it in memory; or nothing.
  ByteView LogIndex() const;

  // Any number of statements, compiled each time.
  Result<> RunScript(const char* sql);

  template <class... Columns>
  Result<std::vector<std::tuple<Columns...>>> Rows(const char* sql, const auto&... arguments) {
    sqlite3_stmt* statement = TRY(Prepare(sql));
    [[maybe_unused]] int position = 0;
    (Bind(statement, ++position, arguments), ...);
    std::vector<std::tuple<Columns...>> rows;
    while (TRY(Step(statement))) {
      [[maybe_unused]] int column = 0;
      std::apply([&](auto&... values) { (Read(statement, column++, values), ...); }, rows.emplace_back());
    }
    return rows;
  }
  Result<bool> Any(const char* sql, const auto&... arguments) { return !TRY(Rows(sql, arguments...)).empty(); }
  Result<> Run(const char* sql, const auto&... arguments) {
    TRY(Rows(sql, arguments...));
    return {};
  }
  // Returns how many rows it changed.
  Result<std::uint64_t> Change(const char* sql, const auto&... arguments) {
    TRY(Rows(sql, arguments...));
    return std::get<0>(TRY(Rows<std::uint64_t>("SELECT changes()")).at(0));
  }

  // Runs `body` while no other connection, in any process, can write. An error undoes its changes.
  Result<> Transact(Durability durability, const std::function<Result<>()>& body);

 private:
  struct Closer {
    void operator()(sqlite3* connection) const;
    void operator()(sqlite3_stmt* statement) const;
  };

  Result<sqlite3_stmt*> Prepare(const char* sql);
  // False after the last row.
  Result<bool> Step(sqlite3_stmt* statement);
  std::unexpected<Error> LastError() const;

  static void Bind(sqlite3_stmt* statement, int position, std::uint64_t number);
  static void Bind(sqlite3_stmt* statement, int position, ByteView bytes);
  static void Bind(sqlite3_stmt* statement, int position, const Hash& hash) {
    Bind(statement, position, ByteView(hash.bytes));
  }
  static void Read(sqlite3_stmt* statement, int column, std::uint64_t& number);
  static void Read(sqlite3_stmt* statement, int column, Bytes& bytes);

  std::filesystem::path file_;
  std::shared_ptr<DiskAlarm> alarm_;
  std::unique_ptr<sqlite3, Closer> connection_;
  std::unordered_map<const char*, std::unique_ptr<sqlite3_stmt, Closer>> statements_;
};

}  // namespace tine
