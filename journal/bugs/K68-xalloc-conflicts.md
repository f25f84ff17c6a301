# K68: children that each call `xalloc` conflict

**Status:** partly fixed

**Showed:** two children that called `std::ios_base::xalloc`, kept a thread key, or were the first to use a kind of facet, ended their job with a conflict. Rule 4 once said that the libraries' bookkeeping never does.

**Cause:** the counters were merged, since a child may keep its number. When they were private, one number was handed out twice, in silence: see [never-merged.md](../never-merged.md).

**Fix:** a child asks its parent for indices, by the call that asks for more heap, and the parent answers in the order of its joins (`guest/stream_indices.h`). Each kind of facet that
`tine c++` compiles gets its number as the program starts (`compiler/pass/facet_ids.h`). A child asks for a prebuilt one's in the same way, and the root alone numbers it (`guest/locales.h`).

A child's thread key is picked by its name, in a sparse table that is merged (`guest/thread_keys.h`). So no child waits, and two that keep the same key still conflict.
Siblings' keys lie side by side, and never meet. Cousins' can, since a key has 31 bits and there are more names than that. Only asking the parent could rule it out, and then each child that makes a `synchronized_pool_resource` would wait for its join.

**Test:** `tests/programs/bookkeeping/siblings_get_different_numbers.cc`, which fails at cb8a028. `children_keep_their_thread_keys.cc`, `tests/semantics/test_keys_and_facets.py::test_children_that_each_keep_a_thread_key_do_not_conflict` and
`::test_children_that_first_use_a_prebuilt_librarys_facets_do_not_conflict`, which fail at e3333e2. `::test_children_whose_names_pick_one_thread_key_do_not_conflict` fails at 17e3f3b. `::test_cousins_whose_names_pick_one_thread_key_do_not_conflict` is expected to fail.

**Cost:** A child that calls `xalloc` waits for its turn to be joined, and may run again from its start, once for each doubling of the number that it has taken. So may one that is the first to use a prebuilt facet, once for each kind.
One under `only(...)` does not. One that is never joined gets no index, except [under `debug`](NNK2-debug-stopped-at-xalloc.md). A child's thread key is no longer below 1,024, and each child that makes one writes a page for it.

**Breaks:** P15.

**Known issue:** Tasks with different parents that each call `pthread_key_create` can, rarely, conflict; call it once, before the fork.

**In full:** Two tasks with different parents that each call `pthread_key_create` and keep the key conflict if their names pick the same one: about one program in 4,000, if the children of 1,024 parents do so. Make the call once, before the fork.
