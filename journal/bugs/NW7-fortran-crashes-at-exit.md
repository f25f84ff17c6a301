# NW7: a program with libgfortran crashed as it ended

**Status:** fixed

**Showed:** With Debian's LAPACK and libgfortran.a: a jump to 0 in `close_unit_1`.

**Cause:** That library refers weakly to the mutex functions, and calls them if it finds `__pthread_key_create`. A program had that, and not
them.

**Fix:** `pthread_mutex_init`, `_trylock` and `_destroy` are always linked.

**Test:** `tests/semantics/test_plain_builds.py::test_an_archive_that_refers_weakly_to_mutexes_finds_them`, which fails without the fix.

**Cost:** About 3 KiB in each program.
