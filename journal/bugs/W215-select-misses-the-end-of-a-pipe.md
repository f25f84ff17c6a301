# W215: `select` never reports the end of a pipe

**Status:** fixed

**Found by:** an independent tester of the runtime.

**Showed:** A bench that read z3 to its end under `select`, with a limit of 60 s, failed with a timeout after 0.1 s. With no limit it span for ever. And `sem_wait` failed with `EINTR` although the handler had `SA_RESTART`.

**Cause:** `select` woke for a hang-up, as `poll` does, but counted only `POLLIN`. A wait on a futex was never restarted.

**Fix:** Each of `select`'s sets has the events that Linux gives it, and no others wake it. A wait on a futex with no limit is restarted. The runtime is linked into a program, so saved runs replay as before.

**Test:** The cases `SelectEndedPipe` and `RestartedSemaphore` of `tests/semantics/test_no_call_pretends.py`.

**Cost:** None. A program gets the fix when it is built again.
