# NOH3: a waveform that gdb switched on could not be FST

**Status:** fixed

**Found by:** a tester of the clients.

**Showed:** `tine debug --out` ended the task for asking the time, and advised to run it without `--input-log`.

**Cause:** FST's writer puts the date in its header, and the run had no such reading.

**Fix:** A changed task that read no clock in the run is told the time of the submission. One that did read it is still ended, as debugging.md says, now with a true reason: the writer would take the program's reading, and the later ones would all be false.

**Test:** `tests/debugging/test_debug_changes.py::test_a_waveform_that_gdb_switches_on_has_a_date_unless_it_would_take_the_programs`, which fails without the fix. The tester's Verilator bench now gives its FST.

**Cost:** None known.
