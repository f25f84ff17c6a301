# NZ5: large runs with adjacent ids inflate one page of a listing

**Status:** fixed

**Showed:** After 17 small runs and 48 of 480 KB under adjacent ids, `ls` took a node of 64 MiB over that. By reading, with hundreds the page would never come in time, and `ls`, the bin and
the repair of that shard would fail for good.

**Cause:** etcd limits a page only by its number of entries, which is guessed from the page before. A user chooses the ids.

**Fix:** No user can make an entry of more than about 18 KiB; see S5. A page has at most one entry for each MiB of `--memory`, from 250 to 1,000. One that fails is read again 16 entries at a time.

**Test:** `tests/progress/test_full_etcd.py::test_large_runs_with_adjacent_ids_do_not_swell_a_node_that_lists_them`, which fails at cb8a028; `RunTable.LargeEntriesThatLieTogetherAmongSmallOnesDoNotEndAListing`.

**Cost:** on a small node a listing takes up to four times as many reads of etcd. One that loses etcd midway asks once more before it fails.
