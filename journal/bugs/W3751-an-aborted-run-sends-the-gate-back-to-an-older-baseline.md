# W3751: an aborted run sends the gate back to an older baseline

**Status:** fixed

**Found by:** an independent tester of the judge.

**Showed:** a run has errors A and B. A gate lets A alone through. A run with no gate is aborted. A gate then let B back in, with status 0.

**Cause:** `ChooseFor` gave no baseline if the last run had no gate. The comparison then passed over the unfinished run and each failed gate, even one that was let through.

**Fix:** `ChooseFor` looks past the runs with no gate and no answer, and goes by the gate that came before them.

**Test:** `tests/commands/test_gate_after_other_runs.py`.

**Cost:** none.
