// SQLite believes whatever it reads. This layer under it (a "VFS") ends each page of a database, and of its log, with a
// Checksum. SQLite sees zeros there. One wrong byte in a page is undone as it is read, and more are an error.
// The same goes for the headers in the log, when it is recovered.
#pragma once

#include "base/checksum.h"
#include "runs/vault/disk_alarm.h"
#include "runs/vault/page_ledger.h"
#include "runs/vault/uncached_file.h"

struct sqlite3;

namespace tine {

inline constexpr std::size_t kIndexPageBytes = 4096;
inline constexpr std::size_t kLogHeaderBytes = 32;
inline constexpr std::size_t kLogFrameBytes = 24 + kIndexPageBytes;  // A header, and a page.

// Who may have a database open. Processes that share one map its `-shm` file, and die if that is cut short or cannot be
// read. A process that has it alone locks it, and keeps the log's index in its own memory.
enum class Sharing : std::uint8_t { kManyProcesses, kOneProcess };

// The name to give to sqlite3_open_v2.
const char* CheckedPagesVfs(Sharing sharing);

// For a connection just opened with that. From now on, damage and failures of its disk raise `alarm`, even those that
// SQLite keeps to itself, as it does in a checkpoint.
void AttachAlarm(sqlite3* connection, DiskAlarm& alarm);

// From now on, the pages that it writes are noted, and one that it reads is damaged unless it is as noted. Every
// connection that writes must have the same ledgers.
void AttachLedgers(sqlite3* connection, IndexLedgers& ledgers);

struct UncachedIndex {
  UncachedFile database;
  UncachedFile log;
};
// From now on, it reads pages from these, which must outlive it.
void AttachUncached(sqlite3* connection, const UncachedIndex& files);

// For a connection that only reads, and whose every row is checked. What it sees may be no state that ever was.
struct Leniency {
  Bytes spare_first_page;         // That of an empty index. It names the tables, which are always in the same places.
  bool reads_past_break = false;  // In the log. Otherwise that is taken for its end.
};
// It must outlive the connection, which has yet to read anything.
void AttachLeniency(sqlite3* connection, const Leniency& leniency);

// What a ledger notes of a page as it is stored.
std::uint64_t StoredChecksum(ByteView page);

// Makes a page as it is stored into what SQLite wrote, unless it is kDamaged.
Checksum::Finding UnsealPage(MutableByteView page);
// The reverse.
void SealPage(MutableByteView page);

}  // namespace tine
