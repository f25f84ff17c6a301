# W19: a grown vector lost stores, a capture got two owners, and `rand` changed

**Status:** partly fixed

**Showed:** Three programs ended `ok` with a value that no order of their children gives. So did one whose child moved an array by hand, and one whose children each called a
capture's `release()`. If only one did, the closure's destructor closed the handle as well.

**Cause:** A free wrote only its first byte. Only pointers in a closure were watched. `initstate`'s array was merged, and the
position in it was not.

**Fix:** A `vector`, a `string` or `realloc` that moves to another block stores zeros over all of the old one, so any other task's
store there conflicts. Any other free does so over the bytes that its task has copied out of the block (`guest/copied_bytes.h`). The runtime hears of those from
`memcpy`, `memmove`, `strcpy`, `stpcpy`, `strncpy` and the wide `wmemcpy` and `wmemmove`, and from the loops of a function that, after inlining, both fills a new block from the old and frees the old (`compiler/pass/copies.h`).

A capture counts as taken if it was moved from. So does a member that its move resets and its destructor may read, if it was reset by `std::exchange` of a member with a constant, or by a member function that returns a
member and stores only constants (`compiler/pass/captures.h`). So does an `optional` that was full at the fork, and whose value a child destroyed, unless that is a `string`, a `vector` or has no destructor. Two children that take one fail their parent. `initstate`'s array is claimed like a stream
([W4](W4-stores-lost-where-a-stream-was.md)).

What is left is what the rules describe, and it cannot all be caught within them. Rule 4 lets a store lie beside a free: `conflict/freeing_writes_nothing_else.cc` demands it.
So a free may write more only if the block was read, and loads leave no trace. A child that gets each element from a function, and one that makes the same values up,
make the same stores and the same free. Likewise rule 3 lets every child change its closure, and `handle.number = -1` is the same store as `model.state = -1`.

**Test:** `tests/programs/conflict/growing_a_buffer_writes_all_of_it.cc`, `fork/closure_whose_number_two_children_take_fails.cc`,
`fork/closure_that_owns_by_a_number.cc` and `bookkeeping/array_of_initstate_is_each_tasks_own.cc`, which fail at 04c87ab. `conflict/moved_by_hand_*.cc`,
`fork/closure_whose_number_two_children_release_fails.cc` and `fork/closure_does_not_close_what_a_child_released.cc`, which fail at cb8a028.
`fork/closure_does_not_destroy_what_a_child_reset.cc` and `closure_whose_optional_two_children_reset_fails.cc`, which fail without the fix for `optional`.
`tests/test_open_holes.py::test_a_store_to_a_buffer_that_a_sibling_moved_through_calls_conflicts`, `::test_a_store_to_a_buffer_that_a_siblings_child_copied_conflicts` and `::test_two_children_that_reset_a_capture_from_outside_fail` are expected to fail.

**Cost:** Growing an inherited buffer also zeroes the old one, which counts a tick for each 4 KiB of its capacity, used or not: `shrink_to_fit` of 1 GiB takes 262,144, and so can pass a `max_ticks` that it did not.
Freeing a block that was copied counts as many ticks again as the copy. Each `memcpy` from a block that other tasks can see looks in a table, which takes up to a sixth of the memory that was copied from in pieces under 3 KiB. Those loops and move functions make a call, and so does emptying such an `optional`. Two children that both empty one fail their parent, even if its destructor releases nothing.

**Known issue:** If one child copies an array element by element through function calls, in a prebuilt library or in children of its own, and then frees it, a
sibling's stores to the old block are lost with no conflict. Give it its full size before the fork. Likewise, two children can
both take a captured handle that holds no pointer, if they reset it by a plain store from outside its class. If even one child of a `fork_each` does so, the parent's closure releases it again. Move it, or give each child its own.
