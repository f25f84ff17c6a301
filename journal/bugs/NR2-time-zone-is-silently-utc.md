# NR2: `TZ=Europe/Berlin` gave UTC

**Status:** fixed

**Showed:** Local times were an hour out, with no error.

**Cause:** A task has no zone files, and glibc then uses UTC.

**Fix:** A zone that needs such a file fails the task, and the reason gives the remedy.

**Test:** `tests/programs/library/time_zone_that_needs_a_file_fails.cc`, which fails at 04c87ab.

**Cost:** Such a program fails where it had wrong times.
