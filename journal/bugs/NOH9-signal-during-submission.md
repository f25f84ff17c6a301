# NOH9: A signal while `tine run` was submitting left the run going

**Status:** fixed

**Found by:** a tester of the clients

**Showed:** After SIGTERM between a submission's arrival and its reply, the command had died without showing an id, and the run went on.

**Cause:** The handler was installed only once the reply had come.

**Fix:** It is installed after the files are stored and before the request is sent. The run is then aborted and reported as usual. During the upload a signal still ends the command at once.

**Test:** `tests/durability/test_life_of_a_run.py::test_a_signal_at_any_point_of_a_submission_leaves_no_run_going`.

**Cost:** The first signal waits for the reply. A second one leaves at once, as ever, and may leave the run going.
