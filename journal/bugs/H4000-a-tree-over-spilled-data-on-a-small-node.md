# H4000: a tree over spilled data is now and then aborted on a node of 64 MiB

**Status:** open

**Known issue:** On a node of 64 MiB, a tree of small forks that reads much more data than that may now and then be aborted; raise `--memory`.

**Breaks:** P64

**Found by:** an independent tester of the changes to fetching and to inline forks.

**Showed:** A job scans 192 MB, and then sums it by a binary tree with a reducer, on two slots. On a crowded host, 3 runs of 8 were aborted because "keeping track of the job" took too much.
None of 8 was before the changes, and none of 3 with inline forks off. With eight at once on a machine of 8 cores, 2 runs of 32 were aborted.

**Cause:** Not known. Such a tree has only just begun to run [inline](../inline-forks.md), and its logs, twins and kept results are charged to its run.

**Fix:** None yet.

**Test:** `tests/bounds/test_tree_over_spilled_data.py` may fail. Its mark is not strict, since most runs pass.

**Cost:** None.
