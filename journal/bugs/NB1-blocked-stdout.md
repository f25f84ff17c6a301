# NB1: a job was aborted if its client's stdout was not being read

**Status:** fixed

**Showed:** `tine run … | less`, with a job that reads stdin or a live file, was aborted after 20 s since its `tine run` was "gone".

**Cause:** the thread that prints is the one that talks to the lead.

**Fix:** while it is held up, another thread tells the lead every 3 s that the client is there. The job waits, as a plain program would.

**Test:** `tests/commands/test_stopping.py::test_a_client_whose_stdout_is_not_being_read_has_not_gone`, which fails at 04c87ab.

**Cost:** one idle thread in each `tine run` on a cluster.
