# B904: a hierarchical build has no waveform

**Status:** open

**Known issue:** A hierarchical block's traced wires, and its forced or split signals, have no waveform; build without `--hierarchical` to see them.

**Breaks:** P133.

**Found by:** an independent tester, who used Tine as a verification lead would.

**Showed:** `wave` exited with 2, and no name reached a block that had two instances.

**Cause:** A block's model was named by its class.

**Fix:** See [blocks.md](../blocks.md).

**Test:** `tests/debugging/test_hierarchical_builds.py`, against a flat build.

**What is left:** the probe has one buffer of traced values, and each instance of a block would need its own. `test_a_blocks_traced_wire_has_a_waveform`, in that file, is expected to fail.
