# W667: a waiver hid errors that only UVM's summary showed

**Status:** fixed

**Found by:** an independent tester of waivers.

**Showed:** a test printed one waived `UVM_ERROR`, and a summary that counted two, since the other had gone to a file that the list does not search. It was waived.

**Cause:** the second search, for errors behind a known one, looked only at lines and not at the summary.

**Fix:** waived lines are counted as excused ones are, and a summary that counts more is the test's reason.

**Test:** `test_nor_may_it_count_more_than_the_waived_ones` in `tests/commands/test_waivers.py`.

**Cost:** None.
