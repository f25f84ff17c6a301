# ND3: a program with its own `gzopen` does not link with `-lz`

**Status:** open, not tried

**Showed:** "duplicate symbol: gzopen", for a program that 04c87ab linked and ran.

**Cause:** W17 wraps zlib's readers. lld draws a wrapped function out of its archive if `__real_` names it, even weakly, so all of `gzlib.o` and `gzread.o` come in.

**Fix:** none yet. NW1's second link comes too late, and takes `gz_error` for a sign that the names are zlib's. It would have to link first without those wrappers.

**Test:** `tests/test_plain_builds.py::test_a_function_may_have_the_name_of_one_of_zlibs_though_that_is_linked`, expected to fail. It passes at 04c87ab.

**Cost:** none.

**Known issue:** A program that defines a C function with the name of one of zlib's, such as `gzopen`, and is also linked with `-lz`, fails to link with "duplicate symbol". Rename the function, or leave out `-lz`.
