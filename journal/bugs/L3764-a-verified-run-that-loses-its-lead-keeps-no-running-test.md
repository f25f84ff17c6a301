# L3764: a run with `--verify` that lost its lead at a cancel kept nothing of its running tests

**Status:** fixed

**Found by:** an independent tester of the fix of L3002.

**Showed:** The lead was killed and the run cancelled. No test had any text, though some ran on living nodes.

**Cause:** A lead that takes a run over to abort it asked only its own crew for parting looks. That of a verified run may lack the nodes of the last lead's pass.

**Fix:** For such a run it asks every node that computes.

**Test:** `test_a_verified_run_that_loses_its_lead_keeps_its_running_tests` in `tests/durability/test_every_ending.py`.

**Cost:** One request to each node at such an abort, which waits up to 7 s for one that has just failed.
