# K68: children that each call `xalloc` conflict

**Status:** open, not tried

**Showed:** two children that call `std::ios_base::xalloc` and keep nothing end their job with a conflict. Rule 4 once said that the libraries' bookkeeping never does.

**Cause:** the counter is merged, since a child may keep its number. When it was private, one number was handed out twice, in silence: see [never-merged.md](../never-merged.md).

**Fix:** none. An index sizes an array, so children cannot each have a range of their own.

**Test:** `tests/test_open_holes.py::test_children_that_each_take_a_stream_index_and_keep_none_do_not_conflict`, expected to fail.

**Cost:** none.

**Known issue:** Two children that each call `xalloc` or `pthread_key_create`, or are the first to use a kind of facet, conflict even if they share nothing. Make the call once, before the fork.
