# B190: `peek` refused every index after two ordinary options of Verilator's

**Status:** fixed

**Found by:** an independent tester of the clients.

**Showed:** with `-MAKEFLAGS "OPT='-O2 -march=x86-64-v2'"`, or with `--l2-name v`, no word of a memory could be chosen by its index.

**Cause:** the rest of the quoted value was given to Verilator, as in [W221](W221-bounds-of-another-command-line.md). And a path's first part was taken for a module's name.

**Fix:** what is meant for `make` is read with a shell's quoting. The name that `--l2-name` gives, on the command line or in a file that it names, stands for the one module that no other uses.

**Test:** `tests/debugging/test_verilators_command_line.py`: the case `flags of make`, and `test_the_top_may_have_another_name`.

**Cost:** none.
