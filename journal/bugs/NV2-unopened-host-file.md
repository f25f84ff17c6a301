# NV2: a live run was called aborted if its host file could not be opened

**Status:** fixed

**Showed:** Suspected in reading, and then seen: `wait` and `ls` called a running job in TINE_HOME aborted.

**Cause:** Any error in opening the file counted as a dead host.

**Fix:** Only its absence does. Other errors are reported.

**Test:** `tests/durability/test_damaged_home.py::test_a_live_run_whose_host_file_cannot_be_opened_is_not_called_aborted`, which fails at 04c87ab.

**Cost:** none.
