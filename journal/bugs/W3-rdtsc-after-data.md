# W3: `rdtsc` after a few bytes of data ran natively

**Status:** fixed

**Showed:** one program and one input log gave two answers.

**Cause:** data put the scan's sweep out of step, and it took the instruction for part of another.

**Fix:** the scan follows jumps (see W2). The kernel also traps `rdtsc` and `rdtscp` in a sandbox, wherever they are.

**Test:** `tests/toolchain/test_code_and_data.py::test_an_instruction_that_follows_data_still_traps` and `test_the_clock_cannot_be_read_even_by_a_computed_jump_into_an_instruction`, which fail at 04c87ab.

**Cost:** the kernel changes a control register at each switch to or from a sandbox.
