# NRK1: idle nodes leave before the others have saved their tasks

**Status:** open

**Found by:** reading the test of `cluster down` for what it assumes about timing.

**Showed:** five nodes got SIGTERM while two tests that read the clock were held up for 2.6 s. Neither was saved, in two tries of two, though their nodes waited 10 s.

**Cause:** a checkpoint must first commit the task's logged values, which takes its lead and the log's holders. A node that has nothing to save [stays for 2 s](../preemption.md), whatever the others are doing.
It should stay until none is saving, but only a client can ask that.

**Test:** `tests/progress/test_long_tasks.py::test_a_test_that_is_slow_to_stop_is_saved_though_all_nodes_are_stopping` is expected to fail.

**Breaks:** P100.

**Known issue:** When a whole cluster is stopped on busy hosts, a task that reads the clock may have to repeat its work since its last checkpoint.

**In full:** When all nodes stop at once, a task that reads the clock, or logs other values, is not saved if a busy host or disk holds it up for 2 s. It goes on from its last checkpoint, as after a crash.
