# B178: three lost disks lose a run, or its statistics

**Status:** dismissed

**Found by:** a reader of the journal's admitted holes (A13, K8)

**Showed:** on 12 nodes, a run's three holders were emptied and restarted. `wait` exited with 4, and said that the run was lost on all its holders, which is true. For K8 only `Recovery.AReplacedLead*` was run, which passes; its case with every copy of the input log cut short was not staged.

**Cause:** a run has three copies.

**Fix:** none: the promise is for two disks.

**Test:** none of its own.

**Cost:** none.
