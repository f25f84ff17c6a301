# B3744: after the upgrade, the gate is red for unchanged failures

**Status:** fixed

**Found by:** an independent tester of the judge.

**Showed:** 0.7.0 runs a job whose test has two errors, or a failing cocotb test under make. The same job with `--fail-on new` then exits with 1 on each try, since a run that a gate refused is no baseline.

**Cause:** a failure is old only if each of its findings is. A run of earlier rules has only its first line, and cocotb's has another form now.

**Fix:** when a failure seems new beside a test that has only a reason, the client judges that test's saved text and logs again by today's rules, with the ending that its reason gives. To go by the first line alone would let a new bug behind an old one through (W3105). If the files have expired, or a finding came only from the kernel, the gate still fails closed.

**Test:** `tests/releases/test_gate_after_an_upgrade.py`, which marks a bench as of rules 15. The tester's case with cocotb needs a build of 0.7.0, and is left out.

**Cost:** the logs of such tests are read once for each comparison, until all of their peers' findings are found. It ends with the first night on the new release.
