# W3723: `tine ls` shows a diagnosis with no cause in place of one with a cause

**Status:** fixed

**Found by:** an independent tester of [L3006](L3006-diagnoses-are-lost.md)'s fix.

**Showed:** The administrator, and a user who had imported the run, were told that the job had no earlier run, though its cause was kept too.

**Cause:** Only a node chose the best diagnosis, and only for ordinary users. The report took the first or the last.

**Fix:** The report takes the first that has a cause.

**Test:** `tests/isolation/test_best_diagnosis.py`.

**Cost:** None.
