# L3636: `rm` of a running job gives up text that only absent nodes have

**Status:** fixed

**Found by:** an independent tester of faults.

**Showed:** With the lead and the holders of its text down, `rm` exited with 0. They came back, and the run was restored with no text.

**Cause:** `rm` ends the abort's wait for those nodes, and the run's record then names none of what they have.

**Fix:** A run waits for those nodes even in the bin. Only a purge, or their removal, ends that wait.

**Test:** `test_a_run_that_is_removed_while_the_holders_of_its_text_are_down_comes_back_with_it` in `tests/durability/test_aborts_beside_absent_nodes.py`.

**Cost:** Such a run keeps a lead, though no slot, until then.
