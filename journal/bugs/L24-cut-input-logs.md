# L24: a result contradicted text that had been shown

**Status:** fixed

**Showed:** With all three copies of an input log cut short, the next lead took new values (K9).

**Cause:** Nothing outside the copies said how long the log was.

**Fix:** Text is shown only once the entry in etcd counts the appends that it may rest on. A lead that adopts fewer aborts the job.

**Test:** `tests/progress/test_jobs_in_flight.py::test_logs_never_shows_text_that_the_result_contradicts`, which fails at 04c87ab.

**Cost:** a job that is watched, and both logs and prints, writes its entry up to once a second. Its text comes up to a second later, and stalls while etcd is away. The entry's format is 6.
