# L164: A child's part of an FST waveform vanished

**Status:** open

**Found by:** an independent tester of the runtime.

**Showed:** What a child under `only()` dumped was in no file, and the job was `ok`. Children that never dumped conflicted, if two met `$fatal`, or left a descriptor open.

**Cause:** Flushing an FST only sets a flag, so the changes stayed in dropped memory, and siblings both stored the flag. Verilator's exit callback closed the inherited file.

**Fix:** The compiler reports the FST library's calls. A child under `only(...)` that dumps to an inherited FST and leaves it open fails by name. One that only closes it leaves its parent's alone. Tine's own flush skips an FST. Carrying the child's part was not tried: the format's header and index depend on all that came before.
A second tester showed that none of this works under Verilator 5.052, which writes FST with another library, `fstcpp`: a job was `ok` with 200 of 300 times, and the false conflicts remain. The compiler knows only the old library's calls. Adding the new was not tried, and Debian's Verilator cannot show it, so it has no test.

**Test:** `tests/semantics/test_writers_at_a_join.py`, where the case that names this bug is expected to fail.

**Cost:** One look-up for each dump; not measured. A child whose dumps were not wanted must now close the waveform first. Verilator's library must be built again.

**Breaks:** P24.

**Known issue:** A child under `only(...)` cannot add to its parent's FST waveform, and fails; if a child of its own dumps there, those times are lost in silence. One that keeps everything and dumps there can fail its parent. Children that keep everything can conflict over an inherited waveform, at a `$fatal` or beside a fork with `only(...)`. Under Verilator 5.052 the first child's times are lost in silence too, and children that never dump can conflict. Open waveforms in the child.
