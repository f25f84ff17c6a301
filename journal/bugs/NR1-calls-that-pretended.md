# NR1: a dozen system calls pretended to succeed, or gave another answer than Linux

**Status:** fixed

**Showed:** A second `flock` succeeded. A refused write moved an appending descriptor, and `pwrite` did not append. `fcntl` forgot flags and accepted
any command. `seekdir` did not go back. A rename changed `st_ino`, and a new file of the old name took it. `sbrk` gave old bytes. Signal handlers,
masks and `umask` were forgotten. `logl` ignored a new rounding mode. A child lost the x87's exception flags. `pread` and `pwrite` on the standard
streams ignored their offset. `copy_file(update_existing)` never updated. `fts_read` and `posix_fallocate` failed.

**Cause:** Each was a short cut in `guest/linux`, or in `logl`'s cache.

**Fix:** Each now answers as Linux does. Files have no times, so that copy fails the task. The missing locale `C.UTF-8` is a plain error, as on a host
without it, and is left.

**Test:** `tests/programs/library/calls_answer_as_linux_does.cc`, `tests/programs/files/copy_that_depends_on_times_fails.cc`, which fail at 04c87ab.

**Cost:** Locks of an open file description (`F_OFD_SETLK`) are refused; they had been ignored. A copy with `update_existing` fails the task.
