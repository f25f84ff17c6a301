# NNG3: `tine-slurm` forgets how long to keep runs

**Status:** fixed

**Showed:** under a real Slurm. One allocation set the bin to keep runs for ever. The next one had the default again, by which a run is purged after 7 days there. Runs no longer expired, either.

**Cause:** each allocation makes a new `cluster.toml`, and carried over only the cluster's id.

**Fix:** the script keeps the retention in its folder, and writes it into every node's file before any starts.

**Test:** `tests/administration/test_slurm.py::test_a_later_allocation_keeps_runs_for_as_long_as_an_earlier_one_was_told_to`, which fails at 5c6837c.

**Cost:** none.
