# A25: `blame` missed writers

**Status:** open

**Breaks:** P46.

**Known issue:** `blame` by steps does not list writes to the elements of a nested vector or string, or those before a move or a swap; it says so, and what to ask instead. It misses a line whose target is a macro that a `-f` file defines, or a path's macro built on another that has several definitions. For a program of rules 10, `peek` and gdb show a stream without its later stores.

**Found by:** a reading of the manual against the promises.

**Showed:** No line was listed for an assignment in a macro, by a hierarchical name or through an interface's port, and `pkg::x = 1` was listed for a module's own `x`. With `--time` or `--end`, an element of a vector that had grown was said to have changed when it was copied.

**Cause:** The scanner expanded no macro, and took the first name of a path. Pointers were followed once.

**Fix:** The link expands the macros that may assign, and follows paths. `blame` follows the pointers again at the change that it has found, and refuses if they led elsewhere. `peek` of a name without its path already offers the full names.
The rest was not tried: see [NOH11](NOH11-blame-of-a-vector-whose-block-changed.md) for why the record cannot tell a move from a block that was used again.

**Test:** `test_blame_lists_assignments_in_macros_and_by_hierarchical_names` and the test after it in `tests/debugging/test_blame_and_ends.py`, which fail without the fix. `test_blame_by_steps_lists_the_writer_of_a_nested_vector` is expected to fail.

**Cost:** The link reads the RTL twice. `blame` through a pointer makes two more searches for a time. Not measured.

**A tester of the fix** found writers missed behind a macro that is a path, a default argument, `+define+` and `$root`; those are now followed. Pointers were checked by the change's time, which a task may have twice, so `blame` refused falsely; they are now checked by its evaluations. `tests/debugging/test_blame_behind_macros.py`, one case of which is expected to fail, and `tests/debugging/test_blame_when_time_repeats.py`.
