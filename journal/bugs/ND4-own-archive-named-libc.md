# ND4: a program's own `libc.a` is taken for the system's

**Status:** open, not tried

**Showed:** a program whose own `quick_exit` was in an archive named `libc.a` ended at the call, with code 1. 04c87ab ran it rightly. A variable `on_exit` in such an archive
reads as a wrong value, as it did at 04c87ab. Both work if the archive has another name.

**Cause:** `Namesakes::IsThePrograms`, from [NW1](NW1-variable-with-a-wrapped-name.md), takes any file with `/libc.a(` in its name for the C library, so the name stays wrapped.

**Fix:** none yet. It should compare the whole path, as the linker script does.

**Test:** `tests/test_plain_builds.py::test_a_namesake_may_be_in_an_archive_with_the_name_of_the_c_library`, expected to fail. Its case of a function passes at 04c87ab.

**Cost:** none.

**Known issue:** If a program's own archive is named `libc.a`, and defines a function or variable with a name from the C library, such as `quick_exit` or `on_exit`, the program may end early, crash or read a wrong value. Rename the archive.
