# B3744: after the upgrade, the gate is red for unchanged failures

**Status:** open

**Found by:** an independent tester of the judge.

**Showed:** 0.7.0 runs a job whose test has two errors, or a failing cocotb test under make. The same job with `--fail-on new` then exits with 1 on each try, since a run that a gate refused is no baseline.

**Cause:** a failure is old only if each of its findings is. A run of earlier rules has only its first line, and cocotb's has another form now.

**Fix:** none. To go by the first line alone would let a new bug behind an old one through (W3105), and that run would then be the baseline. So the gate fails closed, and the changelog has the step: run each job once without `--fail-on new`.

**Test:** `test_an_unchanged_failure_is_old_after_the_upgrade` in `tests/releases/test_gate_after_an_upgrade.py`, which is expected to fail. It marks a bench as of rules 15. The tester's case with cocotb needs a build of 0.7.0, and is left out.

**Cost:** none.

**Breaks:** P150.

**Known issue:** After an upgrade from 0.7.0, `--fail-on new` can be red for unchanged failures; run the job once without it.
