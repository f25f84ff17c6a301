# NOK1: a damaged retention could not be set again

**Status:** fixed

**Found by:** a tester of [NF2](NF2-two-changes-with-one-generation.md)'s fix.

**Showed:** with two wrong bytes in `/tine/retention`, no run expired, and `retain` failed with the advice to set it again. A weight with two counted as 1, though every node had it.

**Cause:** `retain` read the setting before it wrote it, and no node put its copy back over a damaged one.

**Fix:** a node puts its copy back over a value that the checksum cannot put right: at once for the retention, and for a weight when it next exchanges its settings. If it has none, only the configuration counts.

**Test:** `tests/one_answer/test_histories.py::test_a_retention_and_a_weight_that_are_damaged_beyond_their_checksums_are_put_back`, which fails at 1b4c857.

**Cost:** none.
