# B904: a hierarchical build has no waveform

**Status:** fixed

**Found by:** an independent tester, who used Tine as a verification lead would.

**Showed:** `wave` exited with 2, and no name reached a block that had two instances.

**Cause:** A block's model was named by its class.

**Fix:** See [blocks.md](../blocks.md).

**Test:** `tests/debugging/test_hierarchical_builds.py`, against a flat build.
