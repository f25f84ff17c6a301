# NU2: a crowd that watched one run took a gigabyte

**Status:** fixed

**Showed:** 300 connections of one user watched a run that had printed 3.8 MB. A node of 128 MiB took 970.

**Cause:** Each watcher was given its own copy of the text, all in one tick. NZ1's pacing covers only reads of blobs, and S10's bound only replies that have reached their connection.

**Fix:** Watchers that are answered together share 2 MiB of each stream. One that is answered alone, for a question or after the end, gets 4 KiB. They ask again for the rest, or get it from the record.

**Test:** `tests/bounds/test_greedy_requests.py::test_a_crowd_that_watches_one_run_shares_its_text`, which fails without it.

**Cost:** with many watchers of one run, text is shown more slowly.
