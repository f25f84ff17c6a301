# NP1: a table of numbers got an ordinary program refused

**Status:** fixed

**Showed:** a program with 100,000 `long`s between 4 and 6 million was refused: "the bytes at 0x48f13e may be data, or the instruction nop".

**Cause:** one of them was by chance the address of padding in a library, before a block that reads a flag. The scan took that for a way in, which would have had to trap. Another pointed into an instruction of an exception's handler.

**Fix:** padding that leads straight to known code is no way in, whatever seems to point at it. Nor is the middle of an instruction of a function, if only a word of data does.

**Test:** `tests/toolchain/test_code_and_data.py::test_numbers_that_look_like_addresses_of_code_get_no_program_refused`, which failed at cb8a028, but now passes without this fix. `::test_a_number_is_no_way_into_padding_or_an_instruction` has a case for each half, which fails without it.

**Cost:** none, now that the linker tells pointers from numbers: see [K24](K24-what-the-scan-cannot-see.md).
