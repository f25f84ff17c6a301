# NNR6: `blame` said that no step wrote a vector that children had filled

**Status:** fixed

**Showed:** `peek RUN --step K counts` showed a vector change at each step, and `blame RUN counts` said "no step wrote counts". So it was for a string. It is so at 04c87ab too.

**Cause:** `peek` shows the elements, and `blame` looked only at the three pointers.

**Fix:** The elements count too. If the place has further vectors or strings within it, `blame` says that writes to their elements are not listed.

**Test:** `tests/debugging/test_peek.py::test_blame_of_a_vector_or_a_string_counts_its_elements`, which fails without the fix.

**Cost:** Such a `blame` reads the task's memory after its last join, as one with an index does.
