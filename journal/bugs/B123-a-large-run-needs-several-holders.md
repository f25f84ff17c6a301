# B123: one surviving holder does not serve all of a large run

**Status:** open

**Found by:** the outside recorder, as [NSJ1](NSJ1-one-holder-lacks-a-runs-other-packs.md).

**Showed:** Of a run with 96 MiB of files on seven nodes, one holder gave the result and only some of the files. P39 promises all.

**Cause:** Beyond 16 MiB, packs go to [further sets of three nodes](../packs.md).

**Fix:** None. With one set, a night's terabyte would have to fit on each of three disks, and pass through three ports, one of them the lead's. Any two nodes can still be lost.

**Test:** `tests/durability/test_holders_of_files.py::test_each_named_holder_serves_all_the_files_alone`, which is expected to fail.

**Cost:** none.

**Breaks:** P39.

**Known issue:** With more than two nodes down, a run with over 16 MiB of files may deliver only some of them; start the nodes that it names.

**In full:** A run with over 16 MiB of files is "acknowledged in parts". With more than two nodes down, it may give its result but only some of its files. The command then exits with 4, and names the nodes to start.
