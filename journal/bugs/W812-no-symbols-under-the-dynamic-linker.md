# W812: a program that a wrapper gives to the dynamic linker has a false backtrace

**Status:** fixed

**Found by:** an independent tester of gdb on commands

**Showed:** after a crash of `ld-linux-x86-64.so.2 ./program`, gdb knew of no library, and the backtrace had a wrong name and a wild address. Bundles of tools that carry their own C library start their programs in this way.

**Cause:** the list of libraries was found only through the program's `DT_DEBUG`, and the dynamic linker has none.

**Fix:** for a program that names no interpreter, gdb looks up `_r_debug` as it connects. The first entry of the list counts as a library unless it is the program's own file.

**Test:** `tests/linux_commands/test_gdb_the_morning_after.py::test_a_program_that_a_wrapper_gave_to_the_dynamic_linker_has_its_symbols`.
