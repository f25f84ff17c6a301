# S9: one job stalled the repair of another user's run

**Status:** fixed

**Showed:** A job that named another's input under 255 other sizes kept that input on two nodes for minutes.

**Cause:** A batch of repairs, and the list of expected uploads, keyed files by root alone.

**Fix:** Both are keyed by root and size.

**Test:** `tests/isolation/test_chosen_ids.py::test_a_job_that_names_anothers_input_with_other_sizes_does_not_stall_its_repair`, which fails at 04c87ab.

**Cost:** none.
