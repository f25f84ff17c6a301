# H27: three tests failed now and then

**Status:** fixed

**Showed:** `test_nor_can_it_from_another_node…[text]` was aborted once. In `test_one_node_keeps_to_its_budget…` a node's count once peaked at 128.2 MiB of 128. The third test was H12, and is fixed with it.

**Cause:** (1) Each small blob lay in the heap beside its entry, which stays when the blob is spilled. So evicting text freed no page: the node threw out its whole cache, and still had 89 MiB of holes. That took it to the limit in passing runs too; the run was then aborted if it held over 16 MiB, and it held 14.4.
(2) An ended run's frames leave the eviction order at once, and the kernel takes them back later. Meanwhile other runs found nothing to evict, and grew all the same. With that step held up, the test's peak rose from 118 MiB to 124, with 65 MiB of such frames; holding up the watcher or the spill file did not raise it. The very 128.2 was not seen again.

**Fix:** (1) Entries are kept side by side, in a pool for each shard. (2) A thread that is over the budget and can evict nothing waits for those frames, for 5 s at most.

**Test:** `tests/bounds/test_memory_bounds.py::test_text_that_has_been_spilled_leaves_no_holes_in_the_heap`, which fails at 04c87ab; `Cache.WaitsForTheMemoryOfARunThatHasEnded`. Neither of the two flaky tests was changed.

**Cost:** that wait. A pool keeps the room of its most entries until it is empty.
