# NG7: a node that hardly runs keeps the tasks that it has lent to itself

**Status:** fixed

**Showed:** A lead whose sandbox ran 0.3% of the time kept its own long child, or its long root, beside idle nodes.

**Cause:** A backup was a loan that is taken back, and an owner would at once lend the child to itself again. The root can run only on the lead.

**Fix:** An owner that crawls, and has nothing else to lend, moves such a child's loan to the next node that pulls, once for each attempt. Its own attempt goes on, and the first result counts. The backup is the critical one, since readers are sent to it: without that, 2 simulated seeds of 350 hung.

A lead hands the run over once its root has crawled for 17 s, and for half of the time that it has led. That does not count towards the run's hand-overs, so it can never abort it. Only a run's first three leads do so, since every host may be overloaded.

**Test:** `tests/progress/test_waits.py::test_a_long_task_on_a_lead_that_hardly_runs_is_backed_up` and `::test_a_long_root_on_a_lead_that_hardly_runs_is_moved`, which was expected to fail until now; `CrawlingLead.*`; `BacksUpItsOwnLongChildIfItCrawlsAndStopsItWithItsFork`; and `RandomFaults.AJobFinishesThoughItsLeadAndOthersCrawl`.

**Cost:** On hosts that are all overloaded eightfold, an owner's long children may run twice, and a root may start again three times. From its fourth lead on, a root that crawls stays where it is.
