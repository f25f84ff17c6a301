# L15: an interrupted salvage emptied TINE_HOME

**Status:** fixed

**Showed:** After a kill or a failed rename in the last step of a salvage, every run was denied and the packs were deleted.

**Cause:** Only a node finished that step. A command made an empty index.

**Fix:** No vault is opened without its index while it has packs or `index.salvaged`. The command finishes the salvage first. The old index and its log now move together, and never over an earlier one.

**Test:** `tests/durability/test_damaged_home.py::test_a_salvage_that_is_killed_in_its_last_step_is_finished_by_the_next_command`, which fails at 04c87ab.

**Cost:** none.
