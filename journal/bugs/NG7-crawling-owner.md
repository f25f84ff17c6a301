# NG7: a node that hardly runs keeps the tasks that it has lent to itself

**Status:** partly fixed

**Showed:** A lead whose sandbox ran 0.3% of the time kept its own long child, beside idle nodes.

**Cause:** A backup was a loan that is taken back, and an owner would at once lend the child to itself again. The root can run only on the lead.

**Fix:** An owner that crawls, and has nothing else to lend, moves such a child's loan to the next node that pulls, once for each attempt. Its own attempt goes on, and the first result counts. The backup is the critical one, since readers are sent to it: without that, 2 simulated seeds of 350 hung. The root has no fix: handing the run over would help, but on hosts that are merely overloaded it would use up the run's hand-overs and abort it.

**Test:** `tests/test_waits.py::test_a_long_task_on_a_lead_that_hardly_runs_is_backed_up`, which was expected to fail until now; `BacksUpItsOwnLongChildIfItCrawlsAndStopsItWithItsFork`; and `RandomFaults.AJobFinishesThoughItsLeadAndOthersCrawl`. `test_a_long_root_on_a_lead_that_hardly_runs_is_moved` is expected to fail.

**Cost:** On hosts that are overloaded eightfold, an owner's long children may run twice too.

**Known issue:** If a run's lead gets only a small share of a processor, but still answers in time, the root's own work goes at that speed. Stop or restart that node, and another takes over.
