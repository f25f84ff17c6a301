# W3612: a tool that exits at an outside signal can fail its test

**Status:** open

**Found by:** a developer, from what L3002 had left.

**Showed:** A tool with `trap 'exit 1' TERM` was sent SIGTERM. Its bench was given status 1, and failed.

**Cause:** A tool counts as killed only if a signal ends it, if it exits with 137 or 143, or if its supervisor dies first. A signal to every process reaches the supervisor too, so then it is a race, which the tool can win only if it is signalled first.

**Fix:** None yet. Only tracing the tool would tell that it had handled a signal. To start it with the signal ignored does not stop it from setting a handler.

**Test:** `test_a_tool_that_exits_at_an_outside_signal_does_not_fail_its_test` in `tests/durability/test_stopped_as_it_ends.py` is expected to fail.

**Cost:** None.

**Breaks:** P99.

**Known issue:** If a tool handles a signal from outside by exiting with a status other than 137 or 143, its task takes that for the tool's own reply.
