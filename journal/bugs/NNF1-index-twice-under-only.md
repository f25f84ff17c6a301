# NNF1: a task under `only(...)` got its parent's `xalloc` index

**Status:** fixed

**Showed:** A child took an index, and forked with `only(...)`. Its child got the same one, so two `iword`s were one, in a job that was `ok`. [K68](K68-xalloc-conflicts.md)'s fix caused it.

**Cause:** Such a task uses the library's counter as its snapshot has it. That knows nothing of what the root granted after the first fork.

**Fix:** Each task inherits the end of its ancestors' grants, and counts past that first.

**Test:** `tests/programs/bookkeeping/index_under_only_is_no_ancestors.cc`, which fails without the fix.

**Cost:** none.
