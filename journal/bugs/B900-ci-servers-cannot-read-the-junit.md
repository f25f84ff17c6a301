# B900: CI servers cannot read the JUnit report

**Status:** fixed

**Found by:** an independent tester, who used Tine as a verification lead would.

**Showed:** GitLab would show no reason for a failure, and nothing of a bad night. Jenkins's xUnit plugin would skip every list's report.

**Cause:** The reason was only in an attribute, the file had no bound, and cases had properties.

**Fix:** See [junit.md](../junit.md).

**Test:** `tests/commands/test_junit.py`.
