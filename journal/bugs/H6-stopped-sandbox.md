# H6: one stopped sandbox blocked every later join

**Status:** fixed

**Showed:** After SIGSTOP for one sandbox, its job never ended, on a healthy node.

**Cause:** Nothing looked whether a sandbox that has the turn gets any processor time.

**Fix:** `TurnWatch` does, four times a second. After 10 s with none the sandbox is killed, and the attempt fails without waiting for it to die. That holds for the root too, and with no cluster.

**Test:** `tests/progress/test_waits.py::test_a_task_whose_sandbox_is_stopped_runs_again`, which fails at 04c87ab.

**Cost:** Two uncontended locks for each turn of a sandbox. A debugger that is attached to a node's sandbox by hand has 10 s.
