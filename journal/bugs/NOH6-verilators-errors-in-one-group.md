# NOH6: every failed Verilog assertion was in one group

**Status:** fixed

**Found by:** a tester of the debugger and the reports.

**Showed:** Three runs that failed at three lines of a design were listed as "3 failed: abort was called".

**Cause:** A first error took only the task's last line on stderr. Verilator reports on stdout, and its last line there is always "Aborting...".

**Fix:** If an aborted task's stdout ends with that line, the `%Error` before it is added: the assertion's if there is one, or else that of the `$stop`.

**Test:** `tests/commands/test_morning_report.py::test_verilators_errors_are_grouped_by_their_assertions`.

**Cost:** Runs that were saved earlier keep their first error, and so group apart from new ones. It is in no hash.
