# W195: Options made before their container was sized lost results

**Status:** fixed

**Found by:** an independent tester of the runtime.

**Showed:** A vector was resized or assigned between `only(v)` or `sum(v)` and the fork. Results were lost, or children saw another vector zeroed, and the job was `ok`.

**Cause:** The range was that of when the options were made. W136 had mended only growth in place, and only for `only`.

**Fix:** Every use of a place takes its container's size at the fork, and all its elements if it had none. If it has exchanged them for others the fork throws: a swap may mean either buffer, and cannot be told from a reallocation. A swap of two that are named alike is sound. One that is now empty is taken to have handed its elements on.

**Test:** `tests/semantics/test_options_made_early.py`.

**Cost:** A program that swaps a named container with an unnamed one must make its options again.
