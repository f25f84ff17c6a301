# L115: `cluster recover` throws away the saved tests of the jobs that it aborts

**Status:** open

**Found by:** an independent tester of the operator's tools

**Showed:** On five nodes, a list had two passed tests, one failed and one hung. All nodes were killed, four were started, `recover` was run, and the fifth was started. No disk was lost. The run was `aborted` with no files and no steps, and every test was `unfinished`. Under load, `logs` also lost text that it had shown. The saved packs were then deleted: 77 MiB fell to 5 within a minute.

**Cause:** (from reading the code) `GiveUp`, in catalog/census.cc, drops the results and ends the run without any. Nothing salvages its progress, its packs or its input log. `Reconcile` drops outputs too.

**Test:** `tests/durability/test_recover_keeps_saved_tests.py`, which is expected to fail.

**Known issue:** `tine cluster recover` loses the finished tests, text and steps of the jobs that it aborts. If the missing nodes can come back, start them instead.
