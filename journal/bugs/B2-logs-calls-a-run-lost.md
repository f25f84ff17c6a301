# B2: `logs` said that a sound run was lost

**Status:** fixed

**Showed:** With its lead killed while `logs` was reading, it exited with 2, or said "lost on all its holders".

**Cause:** A running run's record names blocks that only that lead has made.

**Fix:** Only a settled record's blocks can be lost. `logs` and `steps` go on from the next lead's record if that has come as far, and otherwise exit with 4 and say to try again.

**Test:** `tests/progress/test_jobs_in_flight.py::test_logs_outlasts_the_lead_whose_text_it_is_reading`, which fails at 04c87ab.

**Cost:** None.
