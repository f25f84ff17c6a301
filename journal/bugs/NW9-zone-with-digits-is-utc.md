# NW9: the path of a missing time zone gave UTC if it had a digit

**Status:** fixed

**Showed:** `TZ=/usr/share/zoneinfo/Etc/GMT+5` was five hours out, with no error.

**Cause:** NR2's fix took anything with a digit for a rule.

**Fix:** A slash before any comma makes it a path, and that fails the task.

**Test:** `tests/programs/library/path_of_a_missing_time_zone_fails.cc`, which fails without the fix.

**Cost:** none.
