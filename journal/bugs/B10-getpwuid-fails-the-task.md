# B10: `getpwuid` failed the task

**Status:** fixed

**Showed:** It failed for a socket that the program never asked for, and so did `Tcl_CreateInterp`.

**Cause:** glibc first tries the socket of its cache daemon.

**Fix:** That attempt finds no daemon, and the lookup finds nobody. The buffers of lookups of services and protocols are now private, as those of
users were.

**Test:** `tests/programs/library/there_are_no_users_or_groups.cc`, which fails at 04c87ab.

**Cost:** none.
