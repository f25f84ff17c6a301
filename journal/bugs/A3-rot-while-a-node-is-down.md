# A3: a copy that was spoilt while its node was down counts as whole

**Status:** a limit

**Found by:** an independent reader of the journal.

**Showed:** Bytes of a stopped node's pack were overwritten. After its start `runs_short_of_copies` was 0, until the scrubber came to that pack.

**Cause:** A start looked only at the index, and at the packs' sizes.

**Fix:** A node seals each pack that it writes, in the fraction of its time of modification. As it starts, and before any copy counts, it reads the packs that have lost their seal, the latest first, until 64 have proved sound.
That finds whatever went through the file system, with no clock and no new format.

Rot beneath the file system changes no time. To count no copy until all are read would find it. But then each restart would leave a terabyte's runs short for as long as that takes, and the same rot can come a moment later. That was not built.

**Test:** `tests/durability/test_harm_to_a_stopped_node.py::test_a_copy_that_was_spoilt_while_its_node_was_down_does_not_count`. Its case that hides the write was expected to fail.

**Cost:** a `stat` of each pack at a start; and a reading of up to 64 packs, or 512 MiB, while any from an earlier release are unsealed.

**Limits:** P41.

**Why it is a limit:** A disk can rot just after any reading. It is in [limits.md](../../docs/limits.md#what-tine-cannot-rule-out). `tests/durability/test_harm_to_a_stopped_node.py::test_a_copy_that_was_spoilt_while_its_node_was_down_does_not_count` asserts what happens, in place of the test that was expected to fail.
