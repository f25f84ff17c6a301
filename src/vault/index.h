#pragma once

#include <chrono>
#include <mutex>

#include "base/fd.h"
#include "vault/database.h"

namespace tine {

// The vault's database, which says what it holds and where. Thread-safe. A read never waits for a write.
class VaultIndex {
 public:
  // Makes the tables if they are not there.
  static Result<std::unique_ptr<VaultIndex>> Open(const std::filesystem::path& folder);
  static bool IsDamaged(const std::filesystem::path& folder);

  // Each returns what `body(database)` does.
  auto Read(const auto& body) {
    const std::lock_guard lock(reader_mutex_);
    return body(reader_);
  }
  Result<> Write(Database::Durability durability, const std::function<Result<>(Database&)>& body) {
    const std::lock_guard lock(writer_mutex_);
    return writer_.Transact(durability, [&] { return body(writer_); });
  }

  // For a write that deletes. Even that takes room, so if it fails, it is tried again in room that was set aside.
  Result<> WriteToFreeSpace(Database::Durability durability, const std::function<Result<>(Database&)>& body);
  // Sets that room aside again, as far as the disk allows.
  void Reserve() const;

 private:
  std::filesystem::path reserve_;
  std::mutex reader_mutex_;
  Database reader_;
  std::mutex writer_mutex_;
  Database writer_;
};

// A time as the index stores it.
std::uint64_t MillisecondsSince1970(std::chrono::seconds ago = {});

}  // namespace tine
