# W3751: an aborted run sends the gate back to an older baseline

**Status:** open

**Found by:** an independent tester of the judge.

**Showed:** a run has errors A and B. A gate lets A alone through. A run with no gate is aborted. A gate then let B back in, with status 0.

**Cause:** `ChooseFor` gave no baseline if the last run had no gate. The comparison then passed over the unfinished run and each failed gate, even one that was let through.

**Fix:** none yet.

**Test:** `tests/commands/test_gate_after_other_runs.py`, which is expected to fail.

**Cost:** none.

**Breaks:** P150.

**Known issue:** After an aborted run, `--fail-on new` can go by an older run, and let a mended bug back in; give `--baseline`.
