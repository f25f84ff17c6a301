# NNZ2: ticks changed an `asm` that was read or measured

**Status:** fixed

**Found by:** a tester of the last fixes to the compiler.

**Showed:** In an `asm`, a distance of 4 between two named labels was 58. A function that an `asm` defined had other bytes when C++ read it. The jobs were `ok`. It is so at e3333e2, but not at 04c87ab.

**Cause:** [NNC1](NNC1-ticks-moved-assembly.md)'s fix knew only of numbered labels, and of code that is not declared a function.

**Fix:** An `asm` gets no tick if anything could see its bytes or its distances: if a label of its code is exported, or is named for more than to go there by any code or assembly of its file. The same holds for a naked function.
Nor does one that uses `.`, its own `%rip`, a pushed address, a macro or bytes of data. A first fix spared only what its own file took the address of, which left those who read from another.

**Test:** in `tests/toolchain/test_assembly_files.py`, `test_a_function_that_is_read_or_measured_keeps_its_bytes` and `test_inline_assembly_that_measures_itself_keeps_its_length` fail at e3333e2. Those from
`test_a_function_in_an_asm_that_only_another_file_reads_keeps_its_bytes` to `test_assembly_that_measures_itself_in_other_ways_keeps_its_length` fail at 17e3f3b.

**Cost:** Loops in such assembly count no ticks, as at 04c87ab. [H10](H10-hangs-past-max-ticks.md) lists them.
