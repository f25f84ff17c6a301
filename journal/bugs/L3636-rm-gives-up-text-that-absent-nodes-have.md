# L3636: `rm` of a running job gives up text that only absent nodes have

**Status:** open

**Known issue:** If a running job is removed while all holders of its shown text are down, `bin restore` brings it back without that text; `cancel` it first, and let that end.

**Breaks:** P59, P168.

**Found by:** an independent tester of faults.

**Showed:** With the lead and the holders of its text down, `rm` exited with 0. They came back, and the run was restored with no text.

**Cause:** `rm` ends the abort's wait for those nodes, and the run's record then names none of what they have.

**Fix:** none has been tried. Keep those holders named in the record, and finish it when they return.

**Test:** `test_a_run_that_is_removed_while_the_holders_of_its_text_are_down_comes_back_with_it` in `tests/durability/test_aborts_beside_absent_nodes.py`.
