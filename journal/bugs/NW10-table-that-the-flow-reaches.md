# NW10: the scan still overwrote a table that the flow seemed to reach

**Status:** partly fixed

**Showed:** Wrong bytes, and `ok`, for a table that follows a call inside a function, lies inside one and is found by arithmetic, or is
declared `@function`.

**Cause:** W2's fix takes each of those for code.

**Fix:** An illegal instruction with more nonsense behind it shows that this was wrong, and the program is refused with the address and the
remedy. Of 100 random tables in those places, 96 were refused, 3 kept their bytes, and 1 was still changed. No complete fix exists: a table
that spells `cpuid; ret` at a function's label is, byte for byte, a function that must be patched.

**Test:** `tests/test_code_and_data.py::test_a_table_that_the_flow_seems_to_reach_keeps_its_bytes_or_is_refused`, which fails without the
fix. `::test_a_table_that_reads_as_a_function_keeps_its_bytes_or_is_refused` is expected to fail.

**Cost:** Such a program is refused even if it never reads the table.

**Known issue:** In hand-written assembly, a table among the code that is declared `@function`, follows a call, or lies inside a function
with no instruction naming it, is rarely taken for code and has bytes changed. Put tables in `.rodata`, or outside functions with a `.type`
of `@object`.
