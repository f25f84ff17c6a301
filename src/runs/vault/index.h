#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <chrono>

#include "base/mutex.h"
#include "runs/vault/database.h"
#include "runs/vault/uncached_file.h"

namespace tine {

// The vault's database, which says what it holds and where. Thread-safe. A read never waits for a write.
//
// Once `alarm` is raised, it writes nothing. If the alarm is watched, no other process can open it, and a synced write
// succeeds only if a process that opened the files afresh would find it. Watched or not, it adds nothing to a log that
// it has not found to be on the disk itself. A log that has lost its end looks just as a crash leaves one. So if it is
// not watched, or after DistrustLog, a synced write succeeds only once the database's own file has it.
class VaultIndex {
 public:
  static constexpr const char* kFileName = "index.db";

  // Makes the tables if they are not there.
  enum class Formats : bool { kPresent, kAllKnown };
  static Result<std::unique_ptr<VaultIndex>> Open(const std::filesystem::path& file, std::shared_ptr<DiskAlarm> alarm,
                                                  Formats formats = Formats::kPresent);
  // See Vault::Migrate.
  static Result<> Migrate(const std::filesystem::path& file);
  // Only for reading, whatever state it is in. Null if it cannot even be opened. It raises `alarm`.
  static std::unique_ptr<VaultIndex> OpenToSalvage(const std::filesystem::path& file, Leniency leniency,
                                                   std::shared_ptr<DiskAlarm> alarm);
  ~VaultIndex();

  // Each returns what `body(database)` does.
  auto Read(const auto& body) {
    const MutexLock lock(reader_mutex_);
    return body(reader_);
  }
  // If it is watched, this sees only pages that were read from the disk itself since the last DropCaches.
  auto ReadUncached(const auto& body) {
    if (!alarm_->is_watched()) return Read(body);
    Prover& prover = *std::ranges::min_element(provers_, {}, [](const Prover& one) { return one.users.load(); });
    ++prover.users;
    const MutexLock lock(prover.mutex);
    if (prover.is_stale.exchange(false)) prover.database.DropCache();
    auto result = body(prover.database);
    --prover.users;
    return result;
  }
  Result<> Write(Durability durability, const std::function<Result<>(Database&)>& body);
  // Synced before anybody can read it, but left in the log, so it waits for no reader.
  Result<> WriteToLog(const std::function<Result<>(Database&)>& body);
  void DistrustLog() { distrusts_log_ = true; }
  // So that later reads are of the files.
  void DropCaches();

  // For a write that deletes. Even that takes room, so if it fails, it is tried again in room that was set aside.
  Result<> WriteToFreeSpace(Durability durability, const std::function<Result<>(Database&)>& body);
  // Likewise, unsynced. Damage that cannot be recorded would go on counting as a copy, so that raises a watched alarm.
  Result<> RecordDamage(const std::function<Result<>(Database&)>& body);
  // For more than that room may hold. Each call of `step` is a transaction that deletes at most so many rows, and says
  // whether there may be more. They get smaller until they fit. `on_committed` follows each one that is.
  using Step = std::function<Result<bool>(Database&, std::uint64_t most_rows)>;
  Result<> DeleteInSteps(Durability durability, const Step& step, const std::function<void()>& on_committed = [] {});
  // Sets that room aside again, as far as the disk allows. It also has enough to move the log into the database, and to
  // delete the largest manifest: this many bytes more. Only FitReserve makes it smaller.
  void Reserve(std::uint64_t more_bytes = 0) const;
  void FitReserve();

  // Moves all that is in the log into the database's own file, and syncs that. Nobody may be reading.
  Result<> EmptyLog();
  // Until that is done, both files have the rows that were deleted. False if a reader or a full disk is in the way.
  bool EraseDeleted();
  // Lets go of the files, as they are. Every later call fails.
  void Abandon();

  // These raise a watched alarm if they find something wrong, and return what it says.
  // Whether its files are still the ones that have their names, and may be written. It takes microseconds.
  Result<> CheckFiles() const;
  // Reads the log from the disk itself. Returns how many bytes that was.
  Result<std::uint64_t> ScrubLog();
  // Likewise some pages of the database, from `offset`. 0 at its end.
  Result<std::uint64_t> ScrubPages(std::uint64_t offset);

 private:
  struct NamedFile {
    std::filesystem::path path;
    std::uint64_t device = 0;
    std::uint64_t inode = 0;
  };

  struct Prover {
    Mutex mutex;
    Database database GUARDED_BY(mutex);
    std::atomic<bool> is_stale = false;
    std::atomic<unsigned> users = 0;  // Those that wait for it too.
  };

  Result<> StartWatching() REQUIRES(writer_mutex_, reader_mutex_);
  Result<> NoteAllPages();
  Result<> TakeOverLog() REQUIRES(writer_mutex_);
  Result<> Checkpoint(bool waits = true) REQUIRES(writer_mutex_);
  bool HasRoomForCheckpoint() REQUIRES(writer_mutex_);
  // Whether the page read at `offset` is the one that was last written there. It is unsealed.
  bool IsCurrent(std::uint64_t offset, MutableByteView page) const;
  Result<> CommitAndSecure(Durability commit, Durability secured, const std::function<Result<>(Database&)>& body);
  Result<> Commit(Durability durability, const std::function<Result<>(Database&)>& body) REQUIRES(writer_mutex_);
  // By how many bytes a checkpoint would make the database's file grow.
  std::uint64_t PendingGrowth(Database& database) const;
  // Gives up the reserve, and empties the log if there is then room for that.
  Result<> MakeRoom() REQUIRES(writer_mutex_);
  Result<> SecureCommit(Durability durability) REQUIRES(writer_mutex_);
  Result<> CheckCommitIsSafe() REQUIRES(writer_mutex_);
  Result<> CheckLastPage();
  Result<> RecheckPage(std::uint64_t offset);
  // Raises the alarm, unless the error is only a shortage.
  std::unexpected<Error> Noted(const Error& error) const;

  std::filesystem::path file_;
  std::shared_ptr<DiskAlarm> alarm_;
  std::atomic<bool> distrusts_log_ = false;
  std::vector<NamedFile> named_files_;
  // Closed last: closing any descriptor of a file lets go of all the process's locks on it, SQLite's included.
  UncachedIndex uncached_;
  Leniency leniency_;
  IndexLedgers ledgers_;  // Empty unless it is watched.

  Mutex reader_mutex_;
  Database reader_ GUARDED_BY(reader_mutex_);
  Mutex writer_mutex_;
  Database writer_ GUARDED_BY(writer_mutex_);
  bool has_taken_over_log_ GUARDED_BY(writer_mutex_) = false;
  // Each waits for the disk at every page. With one, all of a node's proofs would go no faster than that.
  std::array<Prover, 4> provers_;
};

// A time as the index stores it.
std::uint64_t MillisecondsSince1970(std::chrono::seconds ago = {});

}  // namespace tine
