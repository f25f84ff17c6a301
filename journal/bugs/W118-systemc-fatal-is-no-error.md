# W118: SystemC's `Fatal:` is not taken for an error

**Status:** fixed

**Found by:** an independent tester of real benches

**Showed:**

1. With `set_actions(SC_FATAL, SC_DISPLAY | SC_STOP)`, a test on SystemC 3.0.2 printed `Fatal: scoreboard: mismatch`, exited with 0, and passed. With `SC_REPORT_ERROR` it failed.
2. With SystemC's defaults, every `sc_assert` and `SC_REPORT_FATAL` had the end of SystemC's banner for its reason. So four different failures were one group, and a new one was not called new.

**Cause:** (from reading the code) `SimulatorErrorIn` knows SystemC's `Error:` but not its `Fatal:`, and so does rule 16 of the contract. `ExplainFailure` then takes the last line of stderr.

**Fix:** For programs of rules 14, a line of a test's text or logs that begins with `Fatal:` is a simulator's error. So it fails the test, and is in its reason.

**Test:** `tests/semantics/test_systemc_reports.py`, and the case `systemc-assert` of `test_verdicts_of_tests.py`. Both print SystemC's lines without its library.

**Cost:** A bench that begins a line with `Fatal:` on purpose now fails.
