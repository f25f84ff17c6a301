# W3120: a bench or a command with a shift between two registers of 16 bits cannot run

**Status:** fixed

**Found by:** an independent tester of other projects' suites.

**Showed:** For `hi <= {hi[11:0], lo[15:12]}`, Tine's own compiler chose `shld`, and Tine said to remove it. A command that clang built failed so too.

**Cause:** Both scans refused every `shld` and `shrd` of 16 bits, though the result is undefined only for a count above 16.

**Fix:** A constant count up to 16 runs as it is. For a count in `%cl`, a command's translator checks it each time, and fails the test by name only if it is too large.
In a bench the link allows it in a function that Tine compiled, since the compiler keeps the count below 16. The compiler tags a function whose `asm` has such a shift, and that still traps.
The scan of programs of rules 10 is unchanged, and a later program keeps its own list of traps, so saved runs replay as they were. A bench must be linked again to gain this.

**Test:** `test_arithmetic_of_every_width` and `test_a_benchs_own_assembly_cannot_shift_16_bits_out_of_range`, in `tests/linux_commands/test_generated_code.py`.

**Cost:** None for a bench. A command's page that has such a shift by `%cl` is translated. An object that an older compiler made has no tag, so a count above 16 in its own `asm` is no longer caught.
