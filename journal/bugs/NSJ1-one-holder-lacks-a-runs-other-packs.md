# NSJ1: "acknowledged on" named nodes that lacked some of the run

**Status:** fixed

**Found by:** seed 15004 of [the outside recorder](../outside-checks.md#runs-on-release-050), at 0686e670.

**Showed:** a night of 80 tests, with under 1 MB of packs, was "acknowledged on n0 n3 n4". Cut off from all others, n4 gave its 108 files. n0 and n3 each gave 93, and exited with 4, blaming etcd.

**Cause:** the vaults' indexes showed each file whole on three nodes, but four of them on n1, n2 and n4. `PackLedger::ChooseGroup` gives a run's later packs to further sets of holders, as it did in 0.4.0,
while `replicas` names only the record's. Any two nodes can still be lost, but P39 promises that one holder will do. That begins at 16 MiB. So small a run most likely got there because a pack counts by an estimate before compression, and as 256 KiB at least.

**Fix:** `replicas` names every node that has part of the outputs, and `input_replicas` those of the program and inputs. More than three are "acknowledged in parts on". A fetch that fails names the holders that it lacks.
Within a run's first 16 MiB a pack counts as 8 KiB at least, so up to 2,048 long tests stay together, and not 64. That a large run needs several holders is [B123](B123-a-large-run-needs-several-holders.md).

**Test:** `test_the_named_nodes_are_those_that_keep_a_large_run` and `test_a_fetch_names_the_holders_that_it_lacks`, in `tests/durability/test_holders_of_files.py`; `PackLedgerTest.ASmallRunStaysTogetherThoughEachOfItsTestsHasAPack`.

**Cost:** `replicas` may have more than three names. The holders of a record pin more small packs; not measured.
