# NSH1: a node that was down when a job ended lacks its history

**Status:** fixed

**Found by:** [the real night on 16 machines](../night-at-scale.md).

**Showed:** after a first night with a fault every 20 s, nodes lacked up to 9 of 118 jobs' histories, and 2.4% on average. One such node led a list of 140 tests on the next night, and that list ended 71 s after all other jobs, of 515 s.

**Cause:** a lead sends the history once, to the nodes that it trusts just then. Nothing makes up for one that is missed. No answer is affected.

**Fix:** three nodes keep a job's history, and its next lead asks six for the youngest. See [one queue](../one-queue.md).

**Test:** `tests/progress/test_missed_history.py`, and `HistoryExchange.AnyLeadFindsTheLastHistoryWhicheverTwoNodesAreDownEachNight`.

**Cost:** twelve messages as a job begins, and three as it ends, in place of one to each node.
