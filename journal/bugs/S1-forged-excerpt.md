# S1: any user chose what gdb showed for another's run

**Status:** fixed

**Showed:** A job with other arguments, submitted as an excerpt of another user's run, changed the values in `tine debug`.

**Cause:** Neither the node nor the reader compared the excerpt with the run, and a trail is believed.

**Fix:** The node refuses an excerpt of another job. The reader compares its job and input log with the run's, and otherwise does without it. Any user may still make a true
excerpt, since any user may debug the run.

**Test:** `tests/isolation/test_chosen_ids.py::test_an_excerpt_of_another_job_or_log_is_not_believed`, which fails at 04c87ab.

**Cost:** none.
