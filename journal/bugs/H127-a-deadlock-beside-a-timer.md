# H127: A deadlock with a tool is not timed out beside a timer

**Status:** open

**Found by:** an independent tester of the second fix of H103.

**Showed:** A test with a `timeout` read from a tool that waited for input. It was not stopped if the tool was a script with a trap on `EXIT`, if the tool had a time limit of an hour, or if the task had a timer.

**Cause:** A wait that time may end is not charged. bash catches `SIGALRM` for such a trap, which was taken for an alarm.

**Fix:** A process that catches the other fatal signals too, and waits for a child, counts as blocked. With a true timer nobody knows whether it will end the wait, and charging it gave sound tests a false `timeout`.

**Test:** `tests/semantics/test_timed_waits_are_no_deadlock.py`, where the case with a periodic timer is expected to fail.

**Cost:** None.

**A tool's own limit** was found wanting by a later tester, and is not fixed. `HandlesAlarms` sees only a `SIGALRM` that is caught, and under `timeout 3 cat`, `cat` outlived the limit. Both cases of `tests/semantics/test_tools_own_time_limit.py` are expected to fail.

**Breaks:** P98.

**Known issue:** A test that deadlocks with a tool outlasts its `timeout` while either has a timer set, a tool's `timeout` command ends no child, and a wait that only a tool's `alarm` ends can time out a sound test; give the job a `--timeout`, and use no timers in tools.

**In full:** A test that is in a deadlock with a tool is not stopped by its `timeout` while either has a timer set. Give the job a `--timeout`. Within a tool, the `timeout` command does not end its child, and a wait that only an uncaught `alarm` ends counts against the test's `timeout`.
