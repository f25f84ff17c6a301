# K68: children that each call `xalloc` conflict

**Status:** partly fixed

**Showed:** two children that called `std::ios_base::xalloc`, or were the first to use a kind of facet, ended their job with a conflict. Rule 4 once said that the libraries' bookkeeping never does.

**Cause:** the counters were merged, since a child may keep its number. When they were private, one number was handed out twice, in silence: see [never-merged.md](../never-merged.md).

**Fix:** a child asks its parent for indices, by the call that asks for more heap, and the parent answers in the order of its joins (`guest/stream_indices.h`). Each kind of facet that
`tine c++` compiles gets its number as the program starts (`compiler/pass/facet_ids.h`).

`pthread_key_create` is left. Its table has only 1,024 keys, and children that each make a key and delete it do not conflict today. If each asked its parent, the 1,025th would get none, and all would wait for their joins.

Two ideas are untried: deriving a thread key from the task's name, so that no child need ask; and wrapping `locale::id::_M_id`, so that a prebuilt library's facets are numbered as `xalloc`'s indices are.

**Test:** `tests/programs/bookkeeping/siblings_get_different_numbers.cc`, which fails at cb8a028. `tests/test_open_holes.py::test_children_that_each_keep_a_thread_key_do_not_conflict` is expected to fail.

**Cost:** A child that calls `xalloc` waits for its turn to be joined, and may run again from its start, once for each doubling of the number that it has taken. One under `only(...)` does not. One that is never joined gets no index, except [under `debug`](NNK2-debug-stopped-at-xalloc.md).

**Known issue:** Two children that each call `pthread_key_create` and keep the key, or are the first to use a kind of facet from a prebuilt library, conflict even if they share nothing. Make the call once, before the fork.
