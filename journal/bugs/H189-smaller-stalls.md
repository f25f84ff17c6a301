# H189: a stopped reader fails a save, and other stalls

**Status:** open

**Found by:** a reader of the journal's admitted holes (A47, A49)

**Showed:** another process kept a read of TINE_HOME's index open. `run` exited with 4 after 60 s, and said why.

NK2 did not show: on five nodes, with a run's entry overwritten and one holder killed, `ls` listed the run. Its other two holders were up.

Not staged, for lack of time: the cuts of [NOB2](NOB2-census-waits-where-every-member-is-cut.md) and of [health](../health.md), a node that fails as it gets a seat, the tombstone of [NNW2](NNW2-one-unreadable-tombstone-stops-the-cluster.md), the sandbox of [NNY1](NNY1-a-run-was-stopped-before-the-shed.md), and the fourth lead of [NG7](NG7-crawling-owner.md).

**Cause:** a save empties the index's log, and so waits for every reader: see [NX4](NX4-ruined-end-of-the-log.md).

**Tried:** no fix, for lack of time.

**Test:** `tests/progress/test_stopped_reader.py`, which is expected to fail.

**Breaks:** P68.

**Known issue:** A run cannot be saved in `TINE_HOME` while another `tine` is suspended in a read of it, and some cuts between many nodes stop a cluster; resume or end that command, or mend the network.

**In full:** A save in `TINE_HOME` fails if another command is stopped in a read for a minute. Some cuts between many nodes stop a cluster until they are mended.
