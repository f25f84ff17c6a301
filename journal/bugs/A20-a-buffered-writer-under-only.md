# A20: A buffered writer repeats its parent's bytes under `only`

**Status:** open

**Known issue:** A writer with a buffer of the program's own repeats its unflushed bytes in each child under `only(...)` that flushes it; flush it before the fork.

**Breaks:** P86.

**Found by:** reading what the manual admits.

**Showed:** Each child under `only(...)` wrote the unflushed bytes of its parent's `gzFile` or waveform again, or lost its own. The job was `ok`.

**Cause:** Such a buffer is ordinary memory, which the fork copies and the join drops.

**At first:** Verilator's waveforms are flushed before such a fork or join, and as such a child ends; but not by a child that keeps everything, since its siblings would conflict. A `gzFile` could be shared only by ending its
member, which changes the file. So writing one across such a fork fails by name, unless the program ends the members itself.

For a writer of the program's own, two signs were weighed: a `write` from inherited memory, and one whose first bytes are as they were at the fork. Sound programs show both, such as one that fills in a record which its parent prepared.

**Its test was:** `tests/semantics/test_own_buffers_under_only.py`, where the test that names A20 was expected to fail.

**Its cost was:** A flush for each such fork, join and child, if an output is open other than by a stream; not measured.

**The fix had three faults,** as its tester found. Below a child that kept everything, and so did not flush, idle children under `only` each flushed its bytes. Such a child now flushes if it opened every output that may be a waveform;
if it cannot, its children do not either (`test_waveform_below_a_plain_fork.py`). A transparent `gzFile` was refused though any flush leaves it whole, and a closed one came back with its descriptor's number (`test_sound_uses_of_inherited_state.py`).

**Fix:** The compiler reports each dump to a VCD, and zlib's writing functions are wrapped. Each that has been used is flushed at every boundary, whatever is kept. That descriptors follow an append is [a limit](../../docs/limits.md#where-a-task-differs-from-a-process). See [the rules at a join](../rules-at-a-join.md).

**Test:** `tests/semantics/test_own_buffers_under_only.py`, and `test_writers_like_a_plain_build.py`.

**What is left:** a buffer of the program's own. The two signs above were weighed, and neither was built. `test_a_writer_of_the_programs_own_repeats_no_bytes`, in `tests/semantics/test_own_buffers_under_only.py`, is expected to fail.
