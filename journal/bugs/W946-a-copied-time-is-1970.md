# W946: a file to which a bench copies another's time looks oldest to `after`

**Status:** fixed

**Found by:** an independent tester, who compared 18 kinds of change to a file with Linux.

**Showed:** A bench gave a file the time that `stat` gave for another, as `cp -p` does. `after` found it older than all others, so `make` could keep a stale target.

**Cause:** A bench reads the start of 1970 as the time of each file whose time it has not set. That was passed on as a true date.

**Fix:** A test with `after` fails by name if its bench leaves a file to which it gave that time.

**Rejected:** to date the file as new, which is wrong for a target. To give `stat` true times would change what every bench sees.

**Test:** `test_a_bench_that_copies_a_files_time_fails_by_name_if_it_has_an_after`.

**Cost:** A bench that means a time in 1970 fails too, since any in that year may have been computed from a file's.
