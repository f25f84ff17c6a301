# B192: under CMake, the link runs the Verilator that is on the PATH

**Status:** open

**Found by:** an independent tester of the clients.

**Showed:** with `-Dverilator_DIR=` naming a Verilator 5.052, and 5.006 on the PATH, the link warned, and the program had no bounds.

**Cause:** the record of that call has only the bare name `verilator_bin`.

**Fix:** none; there was no time to try one. The folder of `verilated.h`, which the program's debug information has, would lead to the right one.

**Test:** `test_the_link_finds_a_verilator_that_is_not_on_the_path` in `tests/debugging/test_verilators_command_line.py`, which is expected to fail. It edits the record, since it has only one Verilator.

**Cost:** none.

**Breaks:** P133.

**Known issue:** Under CMake, put the Verilator that builds the model first on the PATH. Otherwise the link may warn, and `tine peek` refuse indices.
