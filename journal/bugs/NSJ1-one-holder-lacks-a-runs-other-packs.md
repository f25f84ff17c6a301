# NSJ1: a run's named holder cannot serve it alone, if its packs are spread

**Status:** open

**Found by:** seed 15004 of [the outside recorder](../outside-checks.md#runs-on-release-050), at 0686e670.

**Showed:** a night of 80 tests, with under 1 MB of packs, was "acknowledged on n0 n3 n4". Cut off from all others, n4 gave its 108 files. n0 and n3 each gave 93, and exited with 4, blaming etcd.

**Cause:** the vaults' indexes showed each file whole on three nodes, but four of them on n1, n2 and n4. `PackLedger::ChooseGroup` gives a run's later packs to further sets of holders, as it did in 0.4.0,
while `replicas` names only the record's. Any two nodes can still be lost, but P39 promises that one holder will do. That begins at 16 MiB. So small a run most likely got there because a pack counts by an estimate before compression, and as 256 KiB at least.

**Test:** `tests/durability/test_holders_of_files.py::test_each_named_holder_serves_all_the_files_alone`, which is expected to fail.

**Known issue:** A run's tests' files may be spread over several sets of three nodes, and "acknowledged on" names only the first. With more than two nodes down, a named node may give the result but only some of the files, and the command exits with 4. Start the other nodes.
