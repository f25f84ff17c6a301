# L112: A failing test lost its logs

**Status:** fixed

**Found by:** independent testers of the core, of interrupted tests and of benches

**Showed:** All logs were empty after a logger aborted in its `sync`, or when a buffer held text for a tool that had exited. A waveform that a handler of `SIGABRT` closes was empty after a failed `assert`.

**Cause:** A second failure during the last flush skipped all the streams that were left, and replaced the reason. `assert` and `std::terminate` failed the task without raising the signal.

**Fix:** The first reason stands, signals are held, and a second failure gives up only the stream in which it came. A stream's function that itself ended the task is not called again. `assert`, `std::terminate` and the stack protector run the handler, and the task fails whatever that does.

**Test:** `tests/semantics/test_interruptions.py::test_a_failure_within_one_flush_loses_no_other_stream` and the two after it; `tests/semantics/test_beside_tools.py::test_a_test_ends_with_its_logs_and_its_true_reason`.

**Cost:** One call at the start of each `sync` of the program's.

**The first fix was wrong:** an independent tester of it found that a limit within `system()` still emptied the logs, and a handler or a flush that crashed hid the first failure. That one now stands. `test_first_failure_stands.py`.
