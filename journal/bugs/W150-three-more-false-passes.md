# W150: a test passed with its boot's seed, a stamped `Fatal:`, or UVM's counts on one line

**Status:** fixed

**Found by:** An independent tester of the fixes to W102 and W103.

**Showed:** With a shared boot, a `main` that took its seed's argument as the value of an option kept the boot's seed in every test. `20 ns: Fatal: ...`, as in SystemC's log file, passed. So did
`UVM_ERROR : 2 UVM_FATAL : 0`. Outside a list, a failure's report left out an error in mid-line.

**Cause:** The pass took `getopt` for a look that cannot reach a seed, and forgot `optarg`. `Fatal:` was looked for only at a line's first byte, and only a line's last count was read. Reports had the older of two searches.

**Fix:** `optarg` is reported after each call, as any other argument that is read. `Fatal:` may follow a time stamp, and a count may be followed by others. Reports and verdicts use one search.

**Test:** The cases `optarg` and `in order` of `tests/semantics/test_shared_boot.py`; `systemc-log`, `stamped-fatal` and `uvm-counts` in `tests/semantics/test_verdicts_of_tests.py`; `SimulatorError.IsFoundHoweverTheTextIsCut`.

**Cost:** One more search for a fixed word in each line of a log; not measured.
