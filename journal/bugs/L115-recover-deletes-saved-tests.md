# L115: `cluster recover` throws away the saved tests of the jobs that it aborts

**Status:** fixed

**Found by:** an independent tester of the operator's tools

**Showed:** On five nodes, a list had two passed tests, one failed and one hung. All nodes were killed, four were started, `recover` was run, and the fifth was started. No disk was lost. The run was `aborted` with no files and no steps, and every test was `unfinished`. Under load, `logs` also lost text that it had shown. The saved packs were then deleted: 77 MiB fell to 5 within a minute.

**Cause:** `GiveUp`, in catalog/census.cc, drops the results and ends the run without any. Nothing salvages its progress, its packs or its input log. `Reconcile` drops outputs too.

**Fix:** A run in doubt that has saved any progress is left cancelled, in a far later epoch, and a lead ends it as it does any other. The holders of the progress keep its place, and the log's,
in their copy of the entry, and put the latest back. So it also works if etcd was restored from an older backup, or emptied.

**Test:** `tests/durability/test_recover_keeps_saved_tests.py`, for each of those three.

**Cost:** One added field. Such a run is listed as `running` for the moments that its abort takes. Speed was not measured.
