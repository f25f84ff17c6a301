# S2250: under Verilator 5.006, most of a large model did not skip

**Status:** fixed

**Found by:** building a generated chip with Verilator's own makefile. The tests compiled each model as one file.

**Showed:** no wrong result and no note. The chip was no faster than with `-fno-tine-skip`, and XuanTie E906 took 0.93 of the time of Verilator's default build, where it now takes 0.58.

**Cause:** that Verilator includes the table of modules only in the files that name it. In the others, the pass counted no signals, took the model for a small one, and cut nothing.

**Fix:** `tine-c++` includes the table in each file of logic, as later Verilators do.

**Test:** `test_a_file_that_is_compiled_alone_knows_the_size_of_its_model` in `tests/skipping/test_by_default.py`.
