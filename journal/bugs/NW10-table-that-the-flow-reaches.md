# NW10: the scan still overwrote a table that the flow seemed to reach

**Status:** fixed

**Showed:** Wrong bytes, and `ok`, for a table that follows a call inside a function, lies inside one and is found by arithmetic, or is
declared `@function`.

**Cause:** W2's fix takes each of those for code. Asking for a *sure* way to each patched byte left three cases, since `lea` of a whole function with a `cpuid` is the same code, and the same
relocation, whether it is then called or read. Not patching at all is impossible: of what must trap, Linux traps only `rdtsc` everywhere.

**Fix:** Rule 11. Tine changes only functions that it compiled without data, and the system's archives. Anything else is refused at the link if it would need a change. See [code-and-data.md](../code-and-data.md).

**Test:** `tests/toolchain/test_code_and_data.py::test_a_table_that_spells_what_must_trap_is_refused`, which fails at 4659980.

**Cost:** Assembly with `cpuid` or AVX-512, and most tables among assembly, need `--tine-trust`. A file that is trusted is judged by the old evidence.
