# W9: `replay` and `diff` succeeded though runs differed

**Status:** fixed

**Showed:** Both passed over why the root failed, and `replay --task` over the task's text and files.

**Cause:** No hash covers the first, and no step's digest the others.

**Fix:** `HaveSameOutput` is the one comparison of outcomes, with the reason and who printed what. `replay --task` compares text and files with the record. An ancestor may have sent a stream elsewhere, so one of which the record has nothing is passed over; a whole `replay` covers that. The first version missed this, and second tries, and raised false alarms.

**Test:** `tests/debugging/test_replay.py::test_a_replay_compares_what_no_digest_covers` and `test_diff_compares_why_the_roots_failed`, which fail without the fix. They forge the record, so they need no leak.

**Cost:** `replay --task` reads the task's text and files.
