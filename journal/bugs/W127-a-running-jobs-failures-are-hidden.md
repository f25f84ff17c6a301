# W127: a running job's failures are hidden, by `ls --failed` and by the page

**Status:** open

**Found by:** an independent tester of reports and of the page

**Showed:**

1. With six tests failed and a seventh running, `ls --failed` printed nothing, and exited with 0.
2. With 12 tests failed and none passed, the page's bar was 71% green.
3. After the lead was killed, the page said "failed tasks 0" for 2 to 8 s, with no banner, in 3 of 6 kills.
4. With the cluster stopped, or two of three nodes killed, Nodes kept its green `up` badges and "running 3", and the header named a dead node.

**Cause:** (from reading the code) `List` drops every run whose summary has no cause, which only a run that has ended has. `outcome`, in page/run.js, colours every task that is done as `ok`. The last two were not traced.

**Test:** `tests/commands/test_what_the_morning_shows.py::test_ls_failed_lists_the_failures_of_a_job_that_still_runs`, which is expected to fail. It shows the first.

**Known issue:** While a job runs, `ls --failed` leaves out its failed tests, and the page draws them green. When nodes are lost, the page can show old or zero counts as current. Use `tine tests RUN` and `tine cluster status`.
