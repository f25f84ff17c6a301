# NOM5: `peek` passed over an `operator[]` that was optimised away

**Status:** fixed

**Found by:** a tester of the fixes.

**Showed:** At `-O1`, [NOH1](NOH1-peek-passed-over-an-index-template.md) was still there if every index was a constant.

**Cause:** An instance that leaves no instruction is in no debug information.

**Fix:** Before optimising, the compiler notes each class that has such an instance. Our first way of doing so was [NOP4](NOP4-local-type-lost-its-members.md).

**Test:** `tests/debugging/test_peek.py::test_an_index_template_that_left_no_code_is_not_taken_for_the_librarys`, which fails without the fix.

**Cost:** None known. A program must be built again to have it.
