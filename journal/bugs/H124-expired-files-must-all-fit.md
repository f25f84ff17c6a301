# H124: all of a run's expired files had to fit on the client's host at once

**Status:** fixed

**Found by:** an independent tester of backups and retention.

**Showed:** 300 tests of 4 MiB each could not be exported or fetched with a `TMPDIR` of 500 MiB.

**Cause:** One replay made them all, thousands of files ahead of the reader, and kept all that it made.

**Fix:** It runs at most sixteen tasks for each core ahead. If it fills the disk all the same, it is dropped and a new one goes on from there, with fewer ahead if it had not come far.

**Test:** `tests/durability/test_expired_files.py::test_a_host_backs_up_more_expired_files_than_it_could_hold`.

**Cost:** each new replay runs again what had been made ahead, and any shared boot. One test's files must still fit, and an export's compressed ones.
