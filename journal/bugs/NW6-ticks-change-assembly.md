# NW6: counting ticks changed what inline assembly meant

**Status:** fixed

**Showed:** A table of short jumps led to the wrong case, a string got instructions in it, and a comment stopped the build.

**Cause:** H10's fix put a tick before whatever looked like a jump backwards.

**Fix:** Assembly with a computed jump, a distance from `.` or a string is left as it is, and so are comments.

**Test:** `tests/semantics/test_plain_builds.py::test_assembly_that_depends_on_its_own_text_is_left_alone`, which fails without the fix.

**Cost:** A loop in such assembly counts no ticks, as before H10.
