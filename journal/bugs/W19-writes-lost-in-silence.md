# W19: a grown vector lost stores, a capture got two owners, and `rand` changed

**Status:** partly fixed

**Found by:** reading the limits that the journal admitted, and then testers of each fix

**Showed:** Three programs ended `ok` with a value that no order of their children gives. So did one whose child moved an array by hand, and one whose children each called a
capture's `release()`. If only one did, the closure's destructor closed the handle as well.

**Cause:** A free wrote only its first byte. Only pointers in a closure were watched. `initstate`'s array was merged, and the
position in it was not.

**Fix:** A free stores zeros over the bytes that have been copied out of the block (`guest/copied_bytes.h`), so any other task's store there conflicts. The runtime hears of those from:

- a `vector`, a `string` or `realloc` that moves to another block ([NNN1](NNN1-emptied-vector-conflicted.md));
- `memcpy`, `memmove`, `strcpy`, `stpcpy`, `strncpy` and the wide `wmemcpy` and `wmemmove`. A prebuilt library's call of the first four counts if it fills a block of the task's own;
- the loops of a function that, after inlining, both fills a new block from the old and frees the old. If it leaves the copying to an optimised function of the same file, it calls a clone of that which reports too (`compiler/pass/copies.h`);
- the task's children, which each list their eight longest runs as they end. The root's do so only if it has another fork open, and one under `only(...)` lists just what it copied to a kept place. To list all was tried, and cost jobs ([NNR4](NNR4-lists-of-copies-ended-jobs.md)).

If a task copies an inherited block and its child frees it, the task writes those bytes as it ends.

A capture counts as taken if it was moved from. So does a member that its move resets and its destructor may read, if it was reset by `std::exchange` of a member with a constant, or by a member function that returns a
member and stores only constants (`compiler/pass/captures.h`). So does an `optional` that was full at the fork, and whose value a child destroyed, unless that is a `string`, a `vector` or has no destructor. So does a handle that is changed in any other way ([NNK3](NNK3-closed-capture-closed-again.md)). Two children that take one fail their parent. `initstate`'s array is claimed like a stream
([W4](W4-stores-lost-where-a-stream-was.md)).

What is left cannot be caught without breaking rule 4, or reporting every load. Rule 4 lets a store lie beside a free: `conflict/freeing_writes_nothing_else.cc` demands it.
So a free may write more only if the block was read, and loads leave no trace. A child that gets each element from a function in another file, and one that makes the same values up,
make the same calls, the same stores and the same free. Following calls was tried, and works as far as the compiler can see. A vector's pointer that holds no address is followed where the library relocates the elements, since their addresses are plain there. It does not relocate if a move or the pointer may throw, or in `shrink_to_fit` or an insertion of several. Those use the same code as any copy of a range, whose source must not be written.
A member that no destructor reads is no handle, since `handle.number = -1` is then the same store as `model.state = -1`, which [NNF5](NNF5-guessed-releases-failed-valid-programs.md) must allow.

**Test:** `tests/programs/conflict/growing_a_buffer_writes_all_of_it.cc`, `fork/closure_whose_number_two_children_take_fails.cc`,
`fork/closure_that_owns_by_a_number.cc` and `bookkeeping/array_of_initstate_is_each_tasks_own.cc`, which fail at 04c87ab. `conflict/moved_by_hand_*.cc`,
`fork/closure_whose_number_two_children_release_fails.cc` and `fork/closure_does_not_close_what_a_child_released.cc`, which fail at cb8a028.
`fork/closure_does_not_destroy_what_a_child_reset.cc` and `closure_whose_optional_two_children_reset_fails.cc`, which fail without the fix for `optional`.
`conflict/moved_by_a_helper.cc`, and the `shrink` case of `growing_writes_all_of_a_buffer_behind_an_offset.cc`, which fail at e3333e2.
In `tests/semantics/test_open_holes.py`, `test_a_store_to_a_buffer_that_a_siblings_child_copied_under_only_conflicts`, `test_a_block_that_a_task_copied_and_its_child_freed_is_written` and `test_a_vector_whose_pointers_cannot_throw_writes_just_what_it_moves` fail at 17e3f3b. `test_which_reads_count_as_copies_is_as_rule_4_says` holds the contract to the cost below.
`tests/semantics/test_open_holes.py::test_a_store_to_a_buffer_that_a_sibling_moved_through_another_file_conflicts`, `::test_a_store_to_a_vector_with_any_kind_of_pointer_that_a_sibling_grew_conflicts` and `::test_two_children_that_reset_a_capture_from_outside_fail` are expected to fail.

**Cost:** Rule 4 first said that a free writes only its first byte, and programs that were `ok` by that now conflict. In each, one task stores to bytes of a block that another both read and freed or moved. Of 19 ways to read a block and free it:

| The task that frees had | `-O2` | `-O0` |
|---|---|---|
| Called `realloc`, even to the same size; made a `string` of the bytes; or called `memcpy`, itself or in a child, to anywhere | Conflict | Conflict |
| Stored a value that it computed from them in a new block | Conflict | Conflict |
| Stored such a value in a local or a global; or made a `memcpy` that the optimiser can remove or inline | None | Conflict |
| Only tested them, given them to `memcmp`, `fwrite` or `output`, or copied them in a child that failed | None | None |

Without the optimiser each value goes through a local, so to spare those would lose real copies. It is a conflict even if nobody uses the copy.
A child of any task but the root that copies inherited bytes sends its parent up to 300 bytes.
Freeing a block that was copied counts as many ticks again as the copy. Each `memcpy` from a block that other tasks can see looks in a table, which takes up to a sixth of the memory that was copied from in pieces under 3 KiB. Those loops and move functions make a call, and so does emptying such an `optional`. Two children that both empty one fail their parent, even if its destructor releases nothing.

**Known issue:** If one child copies an array element by element, through a function in another file or unoptimised, by a prebuilt library's own loop, or in children of its own that copy scattered pieces or loop under `only(...)`, and then frees it, a
sibling's stores to the old block are lost with no conflict. So they are if a task copies a block of its own and has a child free it, and can be if one moves a `vector` whose allocator's pointers hold no address, other than Boost's. Give it its full size before the fork. Likewise, two children can
both take a captured handle that no destructor closes, or that is 0 when empty, if they reset it by a plain store. Move it, or give each child its own.
