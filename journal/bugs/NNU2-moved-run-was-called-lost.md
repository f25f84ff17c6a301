# NNU2: a run that had only moved was called lost

**Status:** fixed

**Showed:** The test of [NK11](NK11-mended-from-an-old-copy.md) failed once under load, at cd33d1c. An acknowledged run was shown as not acknowledged, and a node logged "run the job again", though three nodes had it.

**Cause:** An old disk mended the run's entry while its true holders were down. Repair asked only the holders that the old copy named, and all of them had let go. That lasted until a true holder put its own copy back.

**Fix:** Every node that is not heard as an entry is mended goes into it as a place to look. So nothing is called lost until those have answered. Repair drops them once it has proved three copies.

**Test:** `tests/one_answer/test_denials.py::test_an_entry_that_an_old_disk_mends_does_not_lose_the_runs_holders[True]`, which fails at e3333e2.

**Cost:** Such an entry is larger until it is repaired. If its run really is lost, that is said only when those nodes are back, or removed.
