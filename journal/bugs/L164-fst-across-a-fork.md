# L164: A child's part of an FST waveform vanished

**Status:** fixed

**Found by:** an independent tester of the runtime.

**Showed:** What a child under `only()` dumped was in no file, and the job was `ok`. Children that never dumped conflicted, if two met `$fatal`, or left a descriptor open.

**Cause:** Flushing an FST only sets a flag, so the changes stayed in dropped memory, and siblings both stored the flag. Verilator's exit callback closed the inherited file.

**At first:** The compiler reports when an FST is opened, dumped to, flushed and closed. A task that dumps to one from beyond a fork with `only(...)`, at any depth, and leaves it open fails by name. One that only flushes or closes it leaves its ancestor's alone. Tine's own flush skips an FST.
The first fix knew only the calls of fstapi, which Verilator 5.052 no longer uses: a job was `ok` with 200 of 300 times. So the compiler now reports those of Verilator's own class too. The tests were run with 5.006 and 5.052.
Carrying the child's part was not tried: the format's header and index depend on all that came before.

**Its test was:** `tests/semantics/test_writers_at_a_join.py`, where the case that names this bug was expected to fail.

**Its cost was:** One look-up for each dump; not measured. A child whose dumps were not wanted must now close the waveform first. Verilator's library must be built again.

**Fix:** Any task but the opener fails at its first dump, whatever it keeps. Its flush and close leave the file alone, and Tine no longer runs Verilator's flush callbacks. See [the rules at a join](../rules-at-a-join.md).

**Test:** `tests/semantics/test_writers_at_a_join.py`.

**Cost:** A child must open an FST of its own.
