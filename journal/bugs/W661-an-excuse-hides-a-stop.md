# W661: an excused line made a test pass whatever else Verilator had counted

**Status:** fixed

**Found by:** trying waivers and `tine why` together with other features, from the manual.

**Showed:** under `+verilator+error+limit`, a bench that printed an excused `$error` or `UVM_ERROR`, and later reached a real `$stop`, passed. Without the excused line it failed.

**Cause:** below that limit a `$stop` prints no error, and only Verilator's count shows it. The runtime reported that there was a count, and any excused line was taken to explain it.

**Fix:** the runtime reports the number. It is excused only up to the number of Verilator's own lines that were.

**Test:** `test_an_excused_line_does_not_hide_a_stop_that_printed_no_error` in `tests/commands/test_waivers.py`.

**Cost:** The reason of a test that aborts or exits after several counted errors has a second line, with their number.
