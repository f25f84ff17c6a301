# NK9: the bin's list left out a run whose entry was damaged

**Status:** fixed

**Showed:** `bin restore --all` succeeded without the run, which stayed to be purged. A shortened id could have named another run to `bin purge`.

**Cause:** that list skipped what it could not read.

**Fix:** it asks the nodes, as `ls` does, and exits with 4 until the entry has been mended.

**Test:** `tests/one_answer/test_denials.py::test_a_damaged_entry_is_not_left_out_of_the_bin`, which fails at cb8a028.

**Cost:** the bin's commands wait whenever `ls` does.
