# NZ5: large runs with adjacent ids inflate one page of a listing

**Status:** partly fixed

**Showed:** After 17 small runs and 48 of 480 KB under adjacent ids, `ls` took a node of 64 MiB over that. By reading, with hundreds the page would never come in time, and `ls`, the bin and
the repair of that shard would fail for good.

**Cause:** etcd limits a page only by its number of entries, which is guessed from the page before. A user chooses the ids.

**Fix:** A page that fails is read again 16 entries at a time, so the listing ends. Nothing in etcd's interface says beforehand how large a page will be; to bound it, large entries
would have to be kept apart, which is another format.

**Test:** `RunTable.LargeEntriesThatLieTogetherAmongSmallOnesDoNotEndAListing`. The rest is `tests/test_full_etcd.py::test_large_runs_with_adjacent_ids_do_not_swell_a_node_that_lists_them`, expected to fail.

**Cost:** a listing that loses etcd midway asks once more before it fails.

**Known issue:** A malicious user who writes requests by hand can store many large runs under adjacent ids. Listing them then takes a node and its etcd hundreds of MiB for a moment, which can abort a job there. Remove and purge those runs.
