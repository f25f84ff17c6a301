# L3762: during an upgrade, a lead of 0.7.0 drops the middle of text that an upgraded one had shown

**Status:** open

**Found by:** an independent tester of the fix of L3003.

**Showed:** One node of four was upgraded, and showed 18.6 MB of a log. It was killed, and the cancelled run kept 8 MiB.

**Cause:** 0.7.0 has L3003, and applies its limits to the shown text that it loads.

**Fix:** None yet. An upgraded lead could refuse to show more than that below level 11, which would take from users what 0.7.0 gave them.

**Test:** `tests/durability/test_shown_text_during_an_upgrade.py` is expected to fail. It needs a build of the last release.

**Cost:** None.

**Breaks:** P157.

**Known issue:** Until every node is upgraded, a lead of 0.7.0 that takes a run over keeps only 8 MiB of what had been shown of a running test's logs.
