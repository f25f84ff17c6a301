# NS3: `tine run` crashed at `ulimit -s 64`

**Status:** fixed

**Showed:** SIGSEGV.

**Cause:** threads get stacks of that size, and some keep a block of 64 KiB there.

**Fix:** under 256 KiB, every command says so and exits with 2.

**Test:** `tests/bounds/test_host.py::test_a_tiny_stack_is_an_error_and_no_crash`, which fails at 04c87ab.

**Cost:** none.
