# A25: `blame` missed writers

**Status:** fixed

**Found by:** a reading of the manual against the promises.

**Showed:** No line was listed for an assignment in a macro, by a hierarchical name or through an interface's port, and `pkg::x = 1` was listed for a module's own `x`. With `--time` or `--end`, an element of a vector that had grown was said to have changed when it was copied.

**Cause:** The scanner expanded no macro, and took the first name of a path. Pointers were followed once.

**Fix:** The lines come from Verilator's own tree: see [rtl-from-verilator.md](../rtl-from-verilator.md). `blame` follows the pointers again at the change that it has found, and refuses if they led elsewhere.
By steps, it names the nested containers and the moves that it has not followed, and exits with 2: see [incomplete-answers.md](../incomplete-answers.md), and [NOH11](NOH11-blame-of-a-vector-whose-block-changed.md) for why the record cannot tell a move from a block that was used again.

**Test:** `tests/debugging/test_lines_of_blame.py`, `test_blame_behind_macros.py` and `test_blame_and_ends.py`.

**Cost:** That of [W221](W221-bounds-of-another-command-line.md). `blame` through a pointer makes two more searches for a time.

**A tester of the first fix**, which had the scanner expand macros, found writers missed behind a macro that is a path, a default argument, `+define+`, `-f` and `$root`. Pointers were checked by the change's time, which a task may have twice, so `blame` refused falsely; they are now checked by its evaluations. See `tests/debugging/test_blame_when_time_repeats.py`.
