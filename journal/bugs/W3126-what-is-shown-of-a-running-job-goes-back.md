# W3126: what is shown of a running job was false, went back or was stale

**Status:** partly fixed

**Found by:** independent testers of the operator's tools, the morning's reports, clusters under faults, and limits.

**Showed:** Six faults.

| | What | Cause | Now |
|---|---|---|---|
| 1 | `logs` printed nothing just after a lead's restart | `Lead::Show` took a lead that had not yet claimed the run for its first | Fixed: it also asks whether the run has progress |
| 2 | Failures behind one long test were never shown or counted, so `--max-failures` never came | The scheduler lists only 100,000 children that wait for their join | It now lists as many more that have failed. Later ones that passed still show as waiting |
| 3 | Without a cluster, a long list's verdicts were half a minute old | The pause between looks was a hundred times what one took | Fixed: it is a second, or four times that |
| 4 | A cancelled test went back to `waiting` after 10,000 more had been joined | The report took any unfinished outcome of a running job for pending | Fixed: one that has a reason is not |
| 5 | A waived test was shown as failed among 31,000 others | Its waiver was looked for in a reason that had been cut | Fixed: the lead now says which waiver a test has |
| 6 | A child that was shown as `passed` failed later, by a conflict at its join | It is judged before its join | Open |

**Cause:** As above.

**Fix:** As above.

**Test:** The simulator's `Onlooker` fails if a lead ever shows less text, or another verdict. 2 to 5 need tens of thousands of tests, and were checked only with the testers' scripts.
`test_a_child_that_is_shown_as_passed_does_not_fail_at_its_join`, in `tests/durability/test_verdicts_stay_shown.py`, is expected to fail.

**Cost:** Without a cluster, looking at a list of tens of thousands of tests that wait for a join can take a fifth of a core.

**Breaks:** P97, P150.

**Known issue:** While a job runs, a forked child that is shown as `passed` may still fail by a conflict at its join, and behind one long test only 100,000 that have passed are shown as that.
