# L122: an abort in the second pass of `--verify` loses a first pass that had no packs

**Status:** fixed

**Found by:** an independent tester of the core.

**Showed:** With under 1 GiB free, or one node of three down, all tests of the first pass were `unfinished` after a cancel in the second.

**Cause:** A pack needed three holders with 1 GiB to spare. The first pass's results were freed whether or not they had been saved.

**Fix:** While a node is away, a pack makes do with two holders. Before a pass is freed it makes do with one, and spares only 64 MiB. Disks that lack even that are left to [A6](A6-shown-test-is-dropped.md).

**Test:** `tests/durability/test_aborts_after_faults.py::test_the_first_pass_is_kept_on_small_disks_too`.

**Cost:** A verified run's packs may take the room that its answer would have taken later.
