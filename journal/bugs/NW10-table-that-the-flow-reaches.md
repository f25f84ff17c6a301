# NW10: the scan still overwrote a table that the flow seemed to reach

**Status:** partly fixed

**Showed:** Wrong bytes, and `ok`, for a table that follows a call inside a function, lies inside one and is found by arithmetic, or is
declared `@function`.

**Cause:** W2's fix takes each of those for code.

**Fix:** The burden of proof is turned round. Where the program has an address in a function, a byte is patched only if a sure way leads to it
([code-and-data.md](../code-and-data.md)); otherwise the program is refused, with the address and the remedy. So those three places no longer depend on what the table spells, but for a declared function that reads as a whole one and would trap only for a flag.
The linker's list of labels ([K24](K24-what-the-scan-cannot-see.md)) now also shows a function that takes an absolute address within itself. It cannot help with the rest: `lea` of a whole function with a `cpuid` is the same code, and the same relocation, whether it is then called or read.
Not patching at all is impossible. Of what must trap, Linux traps only `rdtsc` everywhere; `cpuid` only on some processors, and `rdrand`, `rcpps` or AVX-512 on none. A page that can be run can be read, without
protection keys. Refusing every patch in a function whose address is taken would refuse libc, and any `main` with a `cpuid`.

**Test:** `tests/toolchain/test_code_and_data.py::test_a_table_that_reads_as_a_function_keeps_its_bytes_or_is_refused`, which fails at cb8a028, and in the case `found_from_an_absolute_address` at e3333e2.
`::test_a_table_that_is_a_function_to_the_unwinder_too_keeps_its_bytes_or_is_refused` is expected to fail.

**Cost:** Such a program is refused even if it never reads the table. So is one with a function of assembly that has under 16 instructions, one of which must trap, no `.cfi_startproc`, and is
called only through a pointer. `-fno-asynchronous-unwind-tables` is ignored. None of 15 Debian archives was refused, whole, with or without symbols.

**Known issue:** In hand-written assembly, a table among the code can still have bytes changed if it reads as valid instructions, and either is declared a function, lies in a function
that jumps indirectly, or is found only by arithmetic on the address of a function. Put tables in `.rodata`, or outside functions with a `.type` of `@object`.
