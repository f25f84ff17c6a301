# L182: the link overwrote a file of waivers

**Status:** fixed

**Found by:** an independent tester of the clients.

**Showed:** with `--waiver-output w.vlt`, what the user wrote in `w.vlt` between `verilator` and `make` was lost.

**Cause:** the link runs Verilator again for [its bounds](../rtl-shapes.md), and redirected only its output folder and its tree.

**Fix:** waivers go to the link's scratch folder, wherever the option was given. So does any other `--*-output` of the command line.

**Test:** `test_the_link_writes_none_of_verilators_files_again` in `tests/debugging/test_verilators_command_line.py`.

**Cost:** none.
