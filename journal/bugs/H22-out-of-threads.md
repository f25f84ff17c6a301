# H22: a node that was out of threads hung for good

**Status:** fixed

**Showed:** at a limit of 256 threads, a job that forked 200 deep hung its lead, despite `--timeout` and `cancel`.

**Cause:** each waiting parent keeps a thread and a sandbox. They took the last that the host allowed, and all that needed another waited for it without end.

**Fix:** every eighth live sandbox starts only once the node has shown, by starting them, that 40 more threads are allowed; so 24 are always left for its own work. Otherwise the attempt fails with a reason, and is tried elsewhere or aborts the job. Starting a sandbox no longer waits for a thread. The budget's watcher now waits for its thread, where it would have ended the node.

**Test:** `tests/bounds/test_host.py::test_a_job_that_forks_too_deep_for_the_limit_on_threads_is_aborted`, which fails at 04c87ab.

**Cost:** 40 threads are started and ended for one sandbox in eight, on a node that has seven or more.
