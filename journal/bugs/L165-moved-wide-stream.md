# L165: A `wofstream` that had been moved was never flushed

**Status:** fixed

**Found by:** an independent tester of the runtime.

**Showed:** The lines of children under `only()` were lost.

**Cause:** Only the narrow move constructor was noted.

**Fix:** So is the wide one.

**Test:** `tests/semantics/test_writers_at_a_join.py`.

**Cost:** None.
