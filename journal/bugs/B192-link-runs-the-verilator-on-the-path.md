# B192: under CMake, the link runs the Verilator that is on the PATH

**Status:** fixed

**Found by:** an independent tester of the clients.

**Showed:** with `-Dverilator_DIR=` naming a Verilator 5.052, and 5.006 on the PATH, the link warned, and the program had no bounds.

**Cause:** the record of that call has only the bare name `verilator_bin`.

**Fix:** the link runs the Verilator that belongs to the `verilated.h` in the program's debug information.

**Test:** `test_the_link_finds_a_verilator_that_is_not_on_the_path` in `tests/debugging/test_verilators_command_line.py`, which was expected to fail. `test_newest_verilator.py` runs it with a Verilator that is not on the PATH at all.

**Cost:** none.
