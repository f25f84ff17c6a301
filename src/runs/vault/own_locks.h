#pragma once

namespace tine {

// SQLite takes POSIX locks, which a process loses when it closes any descriptor of the file, as it does when it has
// read a vault's index as a job's input. After this, only SQLite's own closing of a file drops them. Other processes
// see the same locks as before. Call it before any database is opened; later calls do nothing.
void GiveSqliteItsOwnLocks();

}  // namespace tine
