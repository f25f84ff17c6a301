# W19: a grown vector lost stores, a capture got two owners, and `rand` changed

**Status:** fixed

**Found by:** reading the limits that the journal admitted, and then testers of each fix

**Showed:** Three programs ended `ok` with a value that no order of their children gives. So did one whose child moved an array by hand, and one whose children each called a
capture's `release()`. If only one did, the closure's destructor closed the handle as well.

**Cause:** A free wrote only its first byte. Only pointers in a closure were watched. `initstate`'s array was merged, and the
position in it was not.

**Fix:** Rules 3 and 4 changed. A free writes all of its block, so it no longer matters how the block was copied ([frees.md](../frees.md), which has
what was tried before). A closure that children share is an ordinary object, so two that take one capture conflict ([closures.md](../closures.md)).
`initstate`'s array is each task's own.

A `vector` in an arena sees no free, so it still reports what it moves. If its allocator's pointers hold no address, each element is reported
where the library relocates it or takes it through a `move_iterator`. Elements whose moves may throw are copied instead, by the same code as any range,
and rule 4 calls that a read.

**Test:** In `tests/semantics/test_frees.py`, `test_a_store_to_a_buffer_that_a_sibling_moved_through_another_file_conflicts` and
`test_a_vector_with_any_kind_of_pointer_writes_just_what_it_moves`; and `tests/semantics/test_closures.py::test_two_children_that_reset_a_capture_from_outside_conflict`.
They fail at 4659980. `tests/programs/bookkeeping/array_of_initstate_is_each_tasks_own.cc` fails at 04c87ab.

**Cost:** A task that stores to a block, even as scratch, now conflicts with one that frees it.
