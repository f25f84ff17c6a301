# NSH1: a node that was down when a job ended lacks its history

**Status:** open

**Found by:** [the real night on 16 machines](../night-at-scale.md).

**Showed:** after a first night with a fault every 20 s, nodes lacked up to 9 of 118 jobs' histories, and 2.4% on average. One such node led a list of 140 tests on the next night, and that list ended 71 s after all other jobs, of 515 s.

**Cause:** a lead sends the history once, to the nodes that it trusts just then. Nothing makes up for one that is missed. No answer is affected.

**Test:** `tests/progress/test_missed_history.py`, which is expected to fail.

**Breaks:** P101.

**Known issue:** A node that is down when a job ends misses how long its tests took. If it leads that job next time, it goes by an older run, or else by the listed order, so the job may end late.
