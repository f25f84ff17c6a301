# A20: A buffered writer repeats its parent's bytes under `only`

**Status:** open

**Found by:** reading what the manual admits.

**Showed:** Each child under `only(...)` wrote the unflushed bytes of its parent's `gzFile` or waveform again, or lost its own. The job was `ok`.

**Cause:** Such a buffer is ordinary memory, which the fork copies and the join drops.

**Fix:** Verilator's waveforms are flushed before such a fork or join, and as such a child ends; but not by a child that keeps everything, since its siblings would conflict. A `gzFile` could be shared only by ending its
member, which changes the file. So writing one across such a fork fails by name, unless the program ends the members itself.

For a writer of the program's own, two signs were weighed: a `write` from inherited memory, and one whose first bytes are as they were at the fork. Sound programs show both, such as one that fills in a record which its parent prepared.

**Test:** `tests/semantics/test_own_buffers_under_only.py`, where the test that names A20 is expected to fail.

**Cost:** A flush for each such fork, join and child, if an output is open other than by a stream; not measured.

**Known issue:** As after Linux's `fork`, a writer with a buffer of your own repeats its unflushed bytes in each child under `only(...)` that flushes it: flush it before the fork. After a child's append, all the parent's descriptors that were at that file's end follow it, where Linux moves only one.
