# NNC1: counting ticks changed assembly that is read, or found by arithmetic

**Status:** fixed

**Showed:** A program for a simulated processor, written as `asm` in `.rodata`, had 54 more bytes, and the job was `ok`. A table of stubs of 16 bytes each crashed.
Inside a function the first was so at cb8a028. Outside one, both came with H10's later fix.

**Cause:** A tick went before every jump backwards, wherever it lay. [NW6](NW6-ticks-change-assembly.md) looked only at what the assembly itself does with its text.

**Fix:** No tick goes in a section of data, in 16-bit or 32-bit code, or in assembly that takes the address of a numbered label. Outside any C++ function, a tick goes only between the label of a
declared function and the first way out of it.

**Test:** `tests/semantics/test_plain_builds.py::test_assembly_that_is_read_keeps_its_bytes` and `::test_stubs_of_assembly_keep_their_places`, which fail without the fix.

**Cost:** Other loops in assembly count no ticks. The bytes of a function are not promised to be a plain build's, in assembly or not.
