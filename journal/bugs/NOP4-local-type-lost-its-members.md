# NOP4: gdb showed no members of a local type that had been used as an index

**Status:** fixed

**Found by:** a tester of the fixes.

**Showed:** At `-O2`, `print lane` gave `{<No data fields>}`. A file with 6,000 instances also took 17 s to compile, not 5.

**Cause:** [NOM5](NOM5-index-template-that-left-no-code.md)'s first fix listed each instance in its class, which had the local type described too early.

**Fix:** The class is left alone. The file keeps one type for it, which is only a name.

**Test:** `tests/debugging/test_debug_changes.py::test_a_local_type_that_indexes_keeps_its_members`, which fails without the fix.

**Cost:** None known.
