# NQA1: a listed test's text cannot be read until its run ends

**Status:** fixed

**Found by:** building `tine logs` for lists.

**Showed:** `tine tests` says that a test has failed, and why, but `tine logs --task` for it exits with 2 while any other test runs.

**Cause:** a test's text is among its files, and the record of an open run names no files.

**Fix:** the client asks the lead, or with no cluster the process that hosts the run. That finds the test's result, joined or not, and copies its two logs to its own vault.
A lead answers only once the run's entry covers the logged values that they rest on, as for any other text.

Two other ways were weighed, and not built. Reading the test's pack would spare the lead, but a run with no cluster has no packs yet, and a new lead does not know those of its
predecessor's last seconds. Naming every file in the open record would cost each save a list of 120,000 logs, of which nearly none is read.

**Test:** `test_an_ended_tests_text_can_be_read_while_others_run` and `test_the_text_that_was_shown_outlives_a_node`, in `tests/debugging/test_one_test_of_a_list.py`.

**Cost:** none until somebody asks. Then that text passes through the lead, and stays on its disk until the run ends.
