# W102: a test with a failed assertion passed

**Status:** fixed

**Found by:** An independent tester of Verilator benches.

**Showed:** Under `+verilator+error+limit`, `boot[45] %Error: ...` and `[45 nsec] %Error: ...` passed. So did a bare `$stop`, which then prints no `%Error` at all.

**Cause:** The verdict went by the text alone, and only by the start of a line, after a stamp in one of six units.

**Fix:** The compiler's pass reports each change to a context's `errorCount` and `gotError`. A test, or a child of one, that is about to succeed while either is set fails. Besides, for programs of rules 14, Verilator's and UVM's messages count anywhere in a line. See [the design](../evidence-for-a-pass.md).

**Test:** `tests/semantics/test_verdicts_of_tests.py::test_an_error_that_verilator_counted_fails_its_test_whatever_was_printed`, and `tests/semantics/test_generated_benches.py`.

**Found by a tester of the fix:** An indented `UVM_ERROR count: 0` failed a sound test, as did a `UVM_INFO` that spoke of a `UVM_ERROR [CRC]`. An indented count of none is now no message, and within a `UVM_INFO` or `UVM_WARNING` a message of UVM's must have its own `@`. See `tests/semantics/test_idioms_of_benches.py`.

**Cost:** A bench that prints `%Error:` in a sentence, or ends by a `$stop` that it has silenced, now fails. Each line is searched three times more; not measured.
