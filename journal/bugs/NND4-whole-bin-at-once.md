# NND4: a node held the whole bin at once, and all its damaged runs

**Status:** fixed

**Showed:** By reading. `tine bin` had every run of the bin in one reply, so with very many neither `purge` nor `restore` would have worked. One damaged chunk of a program made a node hold the entries of all its runs, several times.

**Cause:** NU1's fix left these out.

**Fix:** The bin is listed in parts, as `ls` is. Damaged runs are read and mended 128 at a time.

**Test:** `tests/progress/test_full_etcd.py::test_more_runs_than_a_node_can_hold_at_once_are_all_listed`, which fails if the bin is sent whole. `tests/durability/test_broken_vaults.py::test_a_node_mends_a_bounded_number_of_runs_at_once`, which fails if all are mended at once. It counts them, and does not measure the memory.

**Cost:** a damaged run's entry is read once more. A client of an earlier release cannot use a bin of more than one part, nor a new client an earlier node's bin.
