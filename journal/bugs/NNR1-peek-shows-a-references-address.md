# NNR1: `peek` showed a reference's address as its value, and `blame` found no writer

**Status:** fixed

**Showed:** Each port of a Verilated model is a reference. `peek RUN --step 1 'top->result'` printed a number such as `0x400000302a0`, and `blame` listed no step, though a child had written the port. It is so at 04c87ab too.

**Cause:** A reference was followed only if a member or an index came after it.

**Fix:** The name of a reference means what it refers to. Within a larger value it is shown as `@ADDRESS`, as in gdb.

**Test:** `tests/debugging/test_peek.py::test_a_reference_means_what_it_refers_to`, which fails without the fix.

**Cost:** none.
