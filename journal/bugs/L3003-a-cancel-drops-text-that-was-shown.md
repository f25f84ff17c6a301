# L3003: a cancel drops the middle of a long log

**Status:** fixed

**Found by:** a reader of the manual's own caveats, as X1. Later testers found L3545, L3548 and L3549.

**Showed:** `tine logs` had shown 300,000 lines, and the cancelled run had under half of them. A waveform that did not fit in 8 MiB was dropped. On a nearly full lead, shown text was left out altogether, and so was a shown file of a test whose other files could not be kept. A log that a page had shown in over 1,024 scattered pieces lost some of those.

**Cause:** Shown text and parting looks were kept in the lead's memory, and so had a limit.

**Fix:** All shown text is sealed on the disk, and no lack of room or number of pieces leaves it out. At an abort, a test's node saves all its files in a pack.
At a cancel of one test the lead saves them with the run's progress, and the input log has only their hashes. [endings.md](../endings.md#a-cancel-of-one-test) has the options.

**Test:** `tests/durability/test_random_endings.py`, whose oracle is a plain run; `tests/durability/test_every_ending.py` and `tests/durability/test_shown_log_of_a_test_that_is_not_kept.py`; and the seeds of `src/compute/engine/shown_text_test.cc` against a set of intervals.

**Cost:** Shown text takes room on three disks until its test has ended, and a cancelled test's files take it twice until the run has. A cancel of a running test waits for two saves of the run's progress, and is refused while too few nodes can take those. [endings.md](../endings.md#what-it-costs) has the times.
