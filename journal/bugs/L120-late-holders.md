# L120: hosts that boot late cost an aborted run its saved tests

**Status:** fixed

**Found by:** an independent tester of the core.

**Showed:** A `--timeout` passed during a power cut. The three holders of the run's tests started 30 s after the other nodes, and every test was `unfinished`.

**Cause:** A lead tried to read the progress for 5 s, and then went on without it.

**Fix:** An abort waits for nodes that are down with the only copies of saved tasks, and says for which: after a timeout until they are back or removed, and otherwise for 4 minutes. Its reason then says that saved tasks could not be read. A run that goes on waits 45 s, and then makes them again.

**Test:** `tests/durability/test_aborts_after_faults.py::test_an_abort_waits_for_holders_that_boot_late`.

**Cost:** With all three holders down, a run waits that long.
