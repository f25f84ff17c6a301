# NOP5: `peek` still passed over an `operator[]` that was optimised away in another file

**Status:** fixed

**Found by:** a tester of the fixes.

**Showed:** As NOM5, with the variable defined in another file.

**Cause:** Nothing that was left in the file that used the class referred to it, so it was not described there.

**Fix:** [NOP4](NOP4-local-type-lost-its-members.md)'s note is always kept.

**Test:** `tests/debugging/test_peek.py::test_nor_is_one_that_left_no_code_in_another_file_than_the_variables`, which fails without the fix.

**Cost:** A class of the same name in another namespace is refused too.
