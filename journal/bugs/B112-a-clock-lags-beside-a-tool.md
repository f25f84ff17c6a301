# B112: a task's clock falls behind while its tool is confirmed

**Status:** fixed

**Found by:** the author of the second fix of W101.

**Showed:** a task read a line from a tool that then slept, and forked. After the join its clock was seconds behind its child's.

**Cause:** before a tool's reply is logged, Tine waits to see that the tool is not dying: up to 0.2 s of its work, or 3 s of its sleep. That wait fired alarms and failed sound tests, so the second fix of W101 took it off the task's clock.

**Fix:** the clock is true again. A task that has tools asks for that time as a logged value, and puts its timers off by it.

**Test:** `tests/semantics/test_clock_beside_a_tool.py`.

**Cost:** one more logged value at each wait of a task that has both a tool and a timer. The timers of a program that was built under earlier rules count the wait.
