# B112: a task's clock falls behind while its tool is confirmed

**Status:** open

**Found by:** the author of the second fix of W101.

**Showed:** a task read a line from a tool that then slept, and forked. After the join its clock was seconds behind its child's.

**Cause:** before a tool's reply is logged, Tine waits to see that the tool is not dying: up to 0.2 s of its work, or 3 s of its sleep. That wait fired alarms and failed sound tests, so the task's clock now leaves it out.
That is kept, since a false verdict is worse. Only timers need to leave it out.

**Test:** `tests/semantics/test_clock_beside_a_tool.py`, which is expected to fail.

**Known issue:** A task's clock can fall up to 3 s behind the host's each time that a tool replies and then sleeps or works on.
