# W195: Options made before their container was sized lost results

**Status:** open

**Found by:** an independent tester of the runtime.

**Showed:** A vector was resized or assigned between `only(v)` or `sum(v)` and the fork. Results were lost, or children saw another vector zeroed, and the job was `ok`.

**Cause:** The range was that of when the options were made. W136 had mended only growth in place, and only for `only`.

**Fix:** Every use of a place takes its container's size at the fork, and all its elements if it had none. If it has exchanged them for others the fork throws: a swap may mean either buffer, and cannot be told from a reallocation. A swap of two that are named alike is sound: a place stays with its elements, and takes the size of the container that holds them. The first fix kept the old size there, and so refused a swap after a resize, or with an empty one. One that is now empty is taken to have handed its elements on, which is wrong if it freed them. Telling those apart needs a watch on frees from when the options are made, which was not tried.

**Test:** `tests/semantics/test_options_made_early.py`, where the case that names this bug is expected to fail.

**Cost:** A program that swaps a named container with an unnamed one must make its options again.

**Breaks:** P16, P17.

**Known issue:** If a vector frees its elements after `only(...)` or a reducer named it, and is empty at the fork, whatever has since got its block is taken for the place: a reducer's children see it zeroed, and the job is `ok`. Make the options again.
