# NOH8: On an aborted run, `debug --out` saved no files, and `debug` of a task that was never forked does not end

**Status:** partly fixed

**Found by:** a tester of the clients

**Showed:** (1) With a trail, `debug --task 0 --out DIR` said "blob ... is not saved here". (2) `debug --task 0.3`, where the root had forked three children and then hung, said nothing and never ended.

**Cause:** (1) The files' makers were dropped, so their blobs were sought only among the run's saved files. (2) The parent is run until it forks the task or ends.

**Fix:** (1) A file that the run has not saved is read from the trail, or made again. (2) `debug` now says what it is waiting for, but still waits. Two bounds were weighed and not built. The record counts joins and not forks, so it cannot tell this task from the one that hung, which must stay debuggable. And a limit by the clock would refuse real tasks, since one host repeats the work of a cluster. A fix needs the forks in the record, which changes its format. (3) An aborted run's record now has how many children its root had forked, abandoned ones too, and a later one is refused at once. (4) At a cancel, a signal or a timeout, every node says how many children each of its tasks has forked, and the record keeps that too, in an added field.

**Test:** `tests/debugging/test_hung_tasks.py`, whose test of a kill is expected to fail; `tests/debugging/test_debug.py::test_out_has_the_childrens_files_though_the_run_saved_none`, `test_a_wait_for_a_fork_that_may_never_come_is_explained` and `test_a_task_that_a_hung_parent_never_forked_is_refused`.

**Cost:** One more line on stderr, for a task of an aborted run that has no step.

**Breaks:** P68.

**Known issue:** `tine debug --task` can wait for ever for a task whose parent hung before forking it; press Ctrl-C, and debug the parent.

**In full:** If a parent hung before forking a task, and had been abandoned or was lost with its node or process, `tine debug --task` of that task waits for ever, after saying that it may. Press Ctrl-C, and debug the parent.
