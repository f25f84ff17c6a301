# L3543: `cancel --task` did not save the test's last readings

**Status:** fixed

**Found by:** an independent tester of clusters under faults.

**Showed:** gdb ended with "its log ends here" before 225 of the 555 lines that the test had kept.

**Cause:** A parting look commits no logged values, and only an abort asked for that first.

**Fix:** A cancel first takes an ordinary look, which commits them.

**Test:** `tests/durability/test_every_ending.py`.

**Cost:** One more round trip in a cancel.
