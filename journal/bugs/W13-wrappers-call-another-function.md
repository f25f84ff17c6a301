# W13: wrappers changed what a program computes

**Status:** fixed

**Showed:** `strtok` lost its place between marked and unmarked files. A program's own `snprintf` was passed over.

**Cause:** The wrapper had a position of its own, and many wrappers called a relative of the function that was named.

**Fix:** The wrapper calls the library's `strtok`. The linker puts the C library's code first, and each wrapper's entry jumps
straight to a function that lies after that. The wrappers of `printf`'s family call the library by names that no program defines.

**Test:** `tests/semantics/test_plain_builds.py::test_strtok_has_one_position_in_marked_and_prebuilt_code` and
`::test_a_function_of_the_programs_is_the_one_that_is_called`, which fail at 04c87ab.

**Cost:** A comparison and a jump in each marked call.
