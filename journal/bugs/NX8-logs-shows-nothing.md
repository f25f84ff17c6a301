# NX8: `logs` printed nothing, and succeeded, while etcd was slow

**Status:** fixed

**Showed:** If etcd took over 2 s to note how much text might be shown (L24), `logs` and `steps` gave nothing and exit code 0.

**Cause:** The client took the lead's error for a run that is between leads.

**Fix:** The lead says why it cannot show the run yet, and they exit with 4.

**Test:** `tests/progress/test_jobs_in_flight.py::test_logs_says_so_if_etcd_is_too_slow_for_its_text_to_be_shown`.

**Cost:** none.
