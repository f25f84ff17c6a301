# ND4: a program's own `libc.a` is taken for the system's

**Status:** fixed

**Showed:** a program whose own `quick_exit` was in an archive named `libc.a` ended at the call, with code 1. 04c87ab ran it rightly. A variable `on_exit` in such an archive
read as a wrong value, as it did at 04c87ab. And a program's `gzread` was taken for zlib's if any file had a `gz_error`.

**Cause:** [NW1](NW1-variable-with-a-wrapped-name.md) took any file with `/libc.a(` in its name for the C library, and any `gz_error` for a sign that all such names were zlib's.

**Fix:** the whole path is compared, as the linker script does. A name is zlib's only if the very file that defines it also defines two more of zlib's.

**Test:** `tests/semantics/test_plain_builds.py::test_a_namesake_may_be_in_an_archive_with_the_name_of_the_c_library` and `::test_one_of_zlibs_names_does_not_make_another_zlibs`, which fail at cb8a028.

**Cost:** none.
