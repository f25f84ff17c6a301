# W3105: `--fail-on new` was green for a new bug, and red for an old one in another folder

**Status:** fixed for the cases below; W3570 is left

**Found by:** independent testers of the morning's reports, of real projects, and of what the manual admits (X14).

**Showed:** the gate exited with 0 for a new error in a test that timed out, before or behind an old error, in a cocotb test that had failed before, behind make's last line, and on a second try.
It exited with 1 for an old error whose source was in another checkout.

**Cause:** it compared the first lines of two reasons. A timeout's was cut short, and cocotb's and make's named no cause. The default baseline was the last run, even one that the gate had refused.

**Fix:** a failure is old only if each of its [findings](../findings.md) is. A cocotb failure has its exception and line. An exit has the test's own last words and its lines that speak of trouble, or else a digest of its text.
Signatures leave out folders. A gate goes by the last run that was let through. W3570 is a related bug, for a failure that Tine does not know to be one.

**Test:** `tests/commands/test_findings.py` and `tests/commands/test_baselines.py`.

**Cost:** a gate with no `--baseline` asks for its job's last run as it submits. An exit that names no cause counts as new whenever its text gains or loses a kind of line.
