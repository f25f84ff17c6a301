# W19: a grown vector lost stores, a capture got two owners, and `rand` changed

**Status:** partly fixed

**Showed:** Three programs ended `ok` with a value that no order of their children gives.

**Cause:** A free writes only its first byte. Only pointers in a closure were watched. `initstate`'s array was merged, and the
position in it was not.

**Fix:** A `vector`, a `string` or `realloc` that moves to another block stores zeros over all of the old one, so any other task's
store there conflicts. A move constructor or assignment of the program's that resets a number reports its source, and two children
that take one capture so fail their parent. `initstate`'s array is claimed like a stream
([W4](W4-stores-lost-where-a-stream-was.md)). We did not make every free write its whole block: rule 4 and its tests allow a store
beside a free, which loses nothing, and a copy made by hand cannot be told from one that is never made.

**Test:** `tests/programs/conflict/growing_a_buffer_writes_all_of_it.cc`, `fork/closure_whose_number_two_children_take_fails.cc`,
`fork/closure_that_owns_by_a_number.cc` and `bookkeeping/array_of_initstate_is_each_tasks_own.cc`, which fail at 04c87ab.
`tests/test_open_holes.py::test_a_store_to_a_buffer_that_a_sibling_moved_by_hand_conflicts` is expected to fail.

**Cost:** Growing an inherited buffer also zeroes the old one, which counts a tick for each 4 KiB of its capacity, used or not: `shrink_to_fit` of 1 GiB takes 262,144, and so can pass a `max_ticks` that it did not. Those move functions make a call.

**Known issue:** If one child moves an array to a new block by its own code, and not by `vector`, `string` or `realloc`, a
sibling's stores to the old block are lost with no conflict. Give it its full size before the fork. Likewise, two children can
both take a captured handle through a function of its own, such as `release()`, if it holds no pointer.
