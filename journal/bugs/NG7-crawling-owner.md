# NG7: a node that hardly runs keeps the tasks that it has lent to itself

**Status:** open, not tried

**Showed:** A lead whose sandbox ran 0.3% of the time kept its own long child, beside idle nodes.

**Cause:** A backup is a loan that is taken back, and an owner would at once lend the child to itself again. The root can run only on the lead.

**Fix:** None. Handing the run over would help, but on hosts that are merely overloaded it would use up the run's hand-overs and abort it.

**Test:** `tests/test_waits.py::test_a_long_task_on_a_lead_that_hardly_runs_is_backed_up`, which is expected to fail.

**Cost:** None.

**Known issue:** If a run's lead gets only a small share of a processor, but still answers in time, the root and the children that it is running itself go at that speed. Stop or restart that node, and another takes over.
