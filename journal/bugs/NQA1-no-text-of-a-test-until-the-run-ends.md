# NQA1: a listed test's text cannot be read until its run ends

**Status:** open

**Found by:** building `tine logs` for lists.

**Showed:** `tine tests` says that a test has failed, and why, but `tine logs --task` for it exits with 2 while any other test runs.

**Cause:** a test's text is among its files, and the record of an open run names no files.

**Test:** `tests/debugging/test_one_test_of_a_list.py::test_an_ended_tests_text_can_be_read_while_others_run` is expected to fail.

**Known issue:** The text and files of a list's tests can be read only once the run has ended or been cancelled. Until then `tine tests` gives the reasons of those that failed.
