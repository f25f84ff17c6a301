# B140: `--flatten` lost all indices, and a port named like a C++ word was missing

**Status:** fixed

**Found by:** testers of the debugger, as leads.

**Showed:** With `--flatten`, `peek` refused nearly every indexed place. A port named `interrupt` was said to be optimised away.

**Cause:** A flattened tree has no hierarchy to look a name up in. Verilator gives such a port the prefix `__SYM__`.

**Fix:** The link elaborates without `--flatten`, and takes that prefix off.

**Test:** `tests/debugging/test_generated_designs.py`, which fails without either.

**Cost:** None.
