# H3571: waivers cost their number times the tests, and times the errors

**Status:** fixed

**Found by:** an independent tester of limits. It is the part of H3306 that is about waivers.

**Showed:** 5,000 sections with 300 waivers for `*` took 986 MiB in `tine run`, and the run was aborted on nodes of 256 MiB. With many waivers, judging a noisy test outlasted its timeout.

**Cause:** each section had a copy of every waiver that covered it, and each error line was tried against each waiver in turn.

**Fix:** from rules 16 the list has its waivers once. After 200 searches, a test's waivers are joined into one `RE2::Set`. That list now takes 37 MiB, and the noisy test 0.4 s of processor time.

**Test:** `test_a_list_has_each_waiver_once` and `test_a_noisy_test_needs_each_of_many_waivers` in `tests/commands/test_findings.py`. The second checks the answers, and no test asserts the time.

**Cost:** the limit of 1,000 waivers is for the whole list, with its included files. A program of earlier rules still has a copy in each section.
