# H860: a node passes its `--memory` while private pages move to slabs

**Status:** fixed

**Found by:** a new test of [kept slabs](../kept-memory.md), which failed in its second run. The build before those failed it too.

**Showed:** two slots whose tasks each wrote much of 100 MiB took a node of 300 MiB to as much as 349, in about half of all runs. With kept slabs it was 387. The answers were right.

**Cause:** `PrivateBlocks::Remove` only queued the unmapping, but ended the charge at once. A task could move dozens of groups to slabs before its sandbox next ran, and meanwhile it and others took that memory again.

**Fix:** the sandbox unmaps them first. The peak was then 276 to 282 MiB, in 24 runs.

**Test:** `test_marks_and_hashes_are_the_same_on_a_node_that_takes_the_slabs_back`, in `tests/semantics/test_kept_slabs.py`.
