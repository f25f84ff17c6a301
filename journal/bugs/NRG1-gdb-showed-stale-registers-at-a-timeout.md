# NRG1: At a timeout, gdb and the backtrace showed where the task had last faulted

**Status:** fixed

**Found by:** a test of going backwards, which could not find that place again

**Showed:** `tine debug` of a test that had timed out stopped in a function of the C library that it had left long before. So did any failure in a call to the node, but for a refused system call.

**Cause:** A call shows no registers. The debugger knew that a failure came of one only by its signal, `SIGSYS`; for any other it showed the registers of the last trap.

**Fix:** Each call marks the registers as stale, and such a failure is shown at the call.

**Test:** `tests/debugging/test_kept_checkpoints.py::test_a_cluster_keeps_those_of_a_test_that_timed_out_and_an_export_has_them`

**Cost:** none.
