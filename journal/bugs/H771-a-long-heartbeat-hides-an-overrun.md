# H771: a long `TINE_HEARTBEAT_US` hides an overrun

**Status:** fixed

**Found by:** an independent tester of [inline forks](../inline-forks.md). No release has it, and it needed that variable.

**Showed:** With a heartbeat of 100 s, a test with `timeout = 1` passed, though its grandchild spent about 3 s in prebuilt code. With the usual heartbeat it timed out.

**Cause:** Nobody times an inline task. So nothing ran inline under a `timeout` of less than a second, which is ten of the longest usual heartbeats. That took no account of a fixed one.

**Fix:** The bound is ten of the longest heartbeat that is in force.

**Test:** `tests/semantics/test_long_loops.py::test_a_long_heartbeat_hides_no_overrun`.
