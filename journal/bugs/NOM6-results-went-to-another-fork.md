# NOM6: in gdb, recorded results went to another fork

**Status:** fixed

**Found by:** a tester of the fixes.

**Showed:** After a `set var`, a loop with one more child got the result of the next fork's child. And through another caller with a frame of the same size, results landed in another local.

**Cause:** [NOF2](NOF2-fork-from-another-depth.md)'s hash had neither the number of children nor the callers.

**Fix:** It has the number. The debugger also compares the two stacks wherever both hold an address of code. A pointer that is itself changed in gdb still does not redirect the children, who do what they did, as debugging.md says.

**Test:** `tests/debugging/test_debug_changes.py::test_recorded_results_go_to_no_other_fork`, which fails without the fix.

**Cost:** A stale word on the stack can make children run anew needlessly.
