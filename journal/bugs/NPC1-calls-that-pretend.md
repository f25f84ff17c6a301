# NPC1: system calls that report success and do nothing

**Status:** fixed

**Found by:** trying other tools' public bug reports on Tine.

**Showed:** A coroutine ran over its guard page, and the run was `ok` with a wrong sum. A console that polled stdin got no input. `alarm` and `O_NONBLOCK` had no effect, and a model could not have a stack over 8 MiB.

**Cause:** The runtime returned 0 for what it did not model, and `ENOSYS` for what it did not know.

**Fix:** Rule 15. See [calls.md](../calls.md).

**Test:** `tests/semantics/test_no_call_pretends.py`, and `tests/programs/calls`.

**Cost:** Up to 3% on tight loops, for a tick trap that returns. A task with a timer has entries in the input log.
