# NNZ2: ticks changed an `asm` that was read or measured

**Status:** partly fixed

**Showed:** In an `asm`, a distance of 4 between two named labels was 58. A function that an `asm` defined had other bytes when C++ read it. The jobs were `ok`. It is so at e3333e2, but not at 04c87ab.

**Cause:** [NNC1](NNC1-ticks-moved-assembly.md)'s fix knew only of numbered labels, and of code that is not declared a function.

**Fix:** An `asm` gets no tick if it names a label of its code for more than to declare it or go there. Those outside functions get none if their C++ file takes the address of such a label.

The compiler cannot see what another file does with an exported function. To spare all of those would let each of their loops hang again.

**Test:** `tests/test_assembly_files.py::test_a_function_that_is_read_or_measured_keeps_its_bytes` and `::test_inline_assembly_that_measures_itself_keeps_its_length`, which fail without the fix. `::test_a_function_in_an_asm_that_only_another_file_reads_keeps_its_bytes` is expected to fail.

**Cost:** Loops in such assembly count no ticks.

**Known issue:** If an `asm` outside any C++ function defines a `@function` with a loop, and only another file reads its bytes or enters it at a distance, that file finds a tick's 54 bytes added. Put the code in a `.s` file.
