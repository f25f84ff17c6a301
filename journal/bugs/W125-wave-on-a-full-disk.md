# W125: on a full disk, `wave` wrote false times or hung

**Status:** fixed

**Found by:** an independent reader of the code.

**Showed:** With little room in /tmp, an FST had invented times, and the exit code was 0. With little room for the output, the command never returned.

**Cause:** The FST library checks no write, and keeps its tables in `tmpfile()`s. We looked for failed writes by reading the file's names back, which proves nothing of the rest, and loops on a broken file.

**Fix:** The library is compiled with our own `tmpfile`, `fopen` and `fclose`. Its scratch files are in memory, and any stream that had an error fails the command. Nothing is read back.

**Test:** `test_a_waveform_is_whole_or_refused_when_a_disk_is_full` in `tests/debugging/test_blame_and_ends.py`, which fails without the fix.

**Cost:** Memory for the names, one value of each signal, and one block's times; not measured.
