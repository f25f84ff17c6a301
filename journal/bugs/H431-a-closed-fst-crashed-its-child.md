# H431: a child crashed at a flush of an inherited FST that it had closed

**Status:** fixed

**Found by:** an independent tester, by running the tests of waveforms on Verilator 5.052.

**Showed:** A child under `only()` closed its parent's FST, and then flushed it. It failed, where a plain build does nothing.

**Cause:** The runtime skips such a `close`, but clears the object's handle, and then forgot the object. Verilator 5.052 holds back a time at which nothing has changed. The real `close` drops that; the next `flush` or `close` wrote it through the null handle.

**Fix:** The object counts as its ancestor's until it is opened again, so those calls go on doing nothing.

**Test:** `tests/semantics/test_writers_at_a_join.py`: the class that stands for 5.052's now flushes after the close. With `VERILATOR` set to that release, the case `closed` shows it too.

**Cost:** None.

**Also seen:** In 5.052 `VerilatedFstC::close` clears a flag of its own. So two siblings that keep everything and both close one waveform conflict there, as any two stores do.
