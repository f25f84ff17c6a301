# L3003: a cancel drops the middle of a long log

**Status:** partly fixed

**Found by:** a reader of the manual's own caveats, as X1. Later testers found L3545, L3548 and L3549.

**Showed:** `tine logs` had shown 300,000 lines, and the cancelled run had under half of them. A waveform that did not fit in 8 MiB was dropped. On a nearly full lead, shown text was left out altogether, and so was a shown file of a test whose other files could not be kept. A log that a page had shown in over 1,024 scattered pieces lost some of those.

**Cause:** Shown text and parting looks were kept in the lead's memory, and so had a limit.

**Fix:** All shown text is sealed on the disk, and no lack of room or number of pieces leaves it out. At an abort, a test's node saves all its files in a pack. A cancel of one test keeps all that was shown, compressed, or is refused.

What is left: of what nobody had read, a cancel of one test keeps only 4 MiB. Its files are in the input log, and [endings.md](../endings.md#a-cancel-of-one-test) says why.

**Test:** `tests/durability/test_shown_log_of_a_test_that_is_not_kept.py`, `tests/durability/test_every_ending.py`, and the seeds of `src/compute/engine/shown_text_test.cc` against a set of intervals. `test_a_cancelled_test_keeps_a_long_log_that_nobody_had_read` is expected to fail.

**Cost:** Shown text takes room on three disks until its test has ended, and each save lists every scattered piece. One run of each, in seconds by the clock, at a load of about 40 on 32 cores:

| A running test's log | `logs`, before | After | `cancel`, before | After |
|---|---|---|---|---|
| 620 bytes, no cluster | 0.33 | 0.23 | 0.27 | 0.23 |
| 620 bytes, three nodes | 0.11 | 0.18 | 0.07 | 0.33 |
| 99 MB, no cluster | 16.2 | 17.4 | 0.48 | 1.66 |
| 99 MB, three nodes | 2.65 | 3.93 | 0.63 | 0.41 |

**Breaks:** P157.

**Known issue:** `tine cancel --task` keeps only 4 MiB of what nobody had read of the test's logs and files; read a long log first, or cancel the whole run.
