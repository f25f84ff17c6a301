# W127: a running job's failures are hidden, by `ls --failed` and by the page

**Status:** fixed

**Found by:** an independent tester of reports and of the page

**Showed:**

1. With six tests failed and a seventh running, `ls --failed` printed nothing, and exited with 0.
2. With 12 tests failed and none passed, the page's bar was 71% green.
3. After the lead was killed, the page said "failed tasks 0" for 2 to 8 s, with no banner, in 3 of 6 kills.
4. With the cluster stopped, or two of three nodes killed, Nodes kept its green `up` badges and "running 3", and the header named a dead node.

**Cause:** `List` drops every run whose summary has no cause, which only a run that has ended has. `outcome`, in page/run.js, colours every task that is done as `ok`.
`Observe` gave an empty answer for a lead that gave none, and the page drew that, and the empty record, as zeros. After an error it kept its last drawing. A node with no quorum served its last list of live nodes,
and the relay dropped a live node's error for a dead one's silence.

**Fix:** `ls`, `tests` and the page all read a run through `ReadLiveRun`, which says when its state is unknown. `--failed` chooses runs after reading them, keeps those that it could not read,
and then exits with 4. The page's list of runs has running jobs' failures, and counts the runs that it has not read. Only a test that passed is green. After an error, or 5 s with no answer, the page is marked as old
and nodes are `unknown`. A node that is not ready gives the reason that `cluster status` gives.

A verdict that a lost lead alone knew of is really waiting or running again. All three reports say that the lead has changed.

**Test:** `tests/commands/test_what_the_morning_shows.py` and, in Chromium, `tests/commands/test_page_under_trouble.py`.

**Cost:** `ls --failed` can exit with 4. A running job with no child under way is asked about twice. Nodes shows no load while the node that serves it is not ready. Not measured.
