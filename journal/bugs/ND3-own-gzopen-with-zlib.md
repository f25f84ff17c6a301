# ND3: a program with its own `gzopen` does not link with `-lz`

**Status:** fixed

**Showed:** "duplicate symbol: gzopen", for a program that 04c87ab linked and ran. And a member of the program's own archive that nothing used was linked in, and its constructors
ran, if it defined any wrapped name.

**Cause:** lld draws a wrapped function out of its archive if `__real_` names it, even weakly. NW1 asked who defines each name in a link that had already done so.

**Fix:** `tine-ld` asks in a trial link without those wrappers, and then wraps only the names that are the library's (`compiler/namesakes.h`).

**Test:** `tests/semantics/test_plain_builds.py::test_a_function_may_have_the_name_of_one_of_zlibs_though_that_is_linked` and `::test_a_namesake_that_nothing_uses_stays_in_its_archive`, which fail at cb8a028.

**Cost:** Every program is linked twice. An empty one takes about 0.25 s more of processor time to build.
