# NL2: a child that was never joined could still abort its job, by holes in the heap

**Status:** fixed

**Showed:** `test_a_child_that_is_never_joined_cannot_abort_the_job[joins]` failed in 3 runs of 48 on a busy host, amid the other fixes; at 04c87ab in none of 24.

**Cause:** The hog was held back at a quarter of the node, not counting 24 MiB of small blobs, which can be evicted. But they lay among its bookkeeping, so evicting them freed no page, and what could not be freed came to 55 MiB of the 56 allowed.

**Fix:** A node with a quarter of its memory in small blobs counts as crowded, so such a child is held back sooner. The peak is now 24 to 31 MiB, in 24 runs.

**Test:** The same test, unchanged.

**Cost:** On such a node, a run that holds an eighth of it joins its children one by one.
