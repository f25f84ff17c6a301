# NOH7: a task that hung could not be debugged, if it had read the clock

**Status:** a limit

**Found by:** a tester of the clients.

**Showed:** After a `--timeout` or `cancel`, gdb ended the hung task at its first `time()`: the input log lacked it.

**Cause:** Logged values were committed only when something that rests on them left the attempt, and from a hung one nothing does.

**Fix:** Logged values are also committed as they age, and before a join (`EarlyCommits`): after half a second, and then at gaps that double up to 16 s. What a task read in its last moments before the abort can still be missing. Only a commit at every reading would close that, at a round trip to three disks each. So a debugger's replay takes the first missing value for the task's failure: gdb and `--end` stop there, and can go back (`test_debug.py::test_a_hung_task_stops_where_its_log_ends_and_goes_back_from_there`).
At a cancel, a signal or a timeout, every running task now commits first (`Engine::PrepareForAbort`), and the abort waits up to 2 s for that.

**Test:** `tests/debugging/test_hung_tasks.py`. `tests/debugging/test_debug_changes.py::test_tasks_that_hung_after_reading_the_clock_can_be_debugged`, which fails without the fix. `test_a_task_that_read_the_clock_between_two_joins_can_be_debugged` covers a second fix. A wait that came soon after a commit made none, however long it lasted. Now a task commits once it has waited at a join for a second, and does not run a child on its own thread while it has values to commit.
A task also commits before it reads stdin or a live file. On a cluster it does so once its client has left the question unanswered for a second, and an abort waits for that. What remains is a task that is lost with its node or process: `test_a_task_that_is_lost_lacks_its_last_readings`.

**Cost:** A long task that reads the clock makes a few more appends, and is stopped every 50 ms while it has values that are not committed. Not measured. It also waits for each such append: a tester saw one stand still through a 70 s outage of etcd, where it used to compute on and wait only at its end. The fix brought [NOL2](NOL2-a-backup-never-overtook-a-task-that-reads-the-clock.md). An early commit blocks, so such a task stands still while its run's log cannot be saved, as when etcd is away before the run's first append.

**Limits:** P49.
