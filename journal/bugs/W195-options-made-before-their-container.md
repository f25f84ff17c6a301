# W195: Options made before their container was sized lost results

**Status:** fixed

**Found by:** an independent tester of the runtime.

**Showed:** A vector was resized or assigned between `only(v)` or `sum(v)` and the fork. Results were lost, or children saw another vector zeroed, and the job was `ok`.

**Cause:** The range was that of when the options were made. W136 had mended only growth in place, and only for `only`.

**At first:** Every use of a place takes its container's size at the fork, and all its elements if it had none. If it has exchanged them for others the fork throws: a swap may mean either buffer, and cannot be told from a reallocation. A swap of two that are named alike is sound: a place stays with its elements, and takes the size of the container that holds them. The first fix kept the old size there, and so refused a swap after a resize, or with an empty one.
One that is now empty was taken to have handed its elements on. A second tester freed them, and a reducer zeroed the vector that got the block. So naming a container now starts a count of its block's frees, and a place whose block
was freed is empty. A pool's frees cannot be seen, so the fork throws if the elements of such a container have left all that are named alike.

**Its test was:** `tests/semantics/test_options_made_early.py`.

**Its cost was:** A program that swaps a named container with an unnamed one must make its options again, as must one that empties a named container with an allocator of its own. Each `free` tests a bit, and each address that was ever named takes about 50 bytes; not measured. Programs must be built again.

**What that fix left:** A tester of that fix found three rarer ways. A vector that is freed, gets its block back and is then moved loses its children's results, which is new: a place whose block was once freed stays so. The old fault remains for options that a child made, since its count of frees is private, and for a `valarray`, which is not watched.
The fix stays, since it ends the commonest way. `test_a_block_that_was_freed_and_got_back_is_still_the_place` was expected to fail.

**Fix:** A place is what its container holds at the fork. If the elements that it had are with no container that is named alike, the fork throws. No free is counted, and any contiguous range that owns its elements is a container. See [the rules at a join](../rules-at-a-join.md).

**Test:** `tests/semantics/test_options_made_early.py`.

**Cost:** Options must be made again after their container has freed its elements or handed them on. Programs must be built again.
