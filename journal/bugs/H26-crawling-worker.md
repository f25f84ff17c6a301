# H26: a worker that hardly ran blocked its job

**Status:** fixed

**Showed:** A worker that ran 5% of the time kept a long task, beside idle nodes.

**Cause:** It still reported in time, and had finished nothing from which its pace could be told.

**Fix:** A node whose sandbox has used under an eighth of 8 s of its turns says so in its reports. Owners treat it as slow, and back up its tasks once their fork has no others. The first result counts. For a slow owner, see NG7.

**Test:** `tests/progress/test_waits.py::test_a_long_task_on_a_node_that_hardly_runs_is_backed_up`, which fails at 04c87ab; and `BacksUpALongChildOfANodeThatSaysThatItCrawls`.

**Cost:** On hosts that are overloaded eightfold, long tasks may run twice.
