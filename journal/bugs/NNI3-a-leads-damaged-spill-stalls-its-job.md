# NNI3: a lead's damaged spill file stalls its job for 12 s

**Status:** fixed

**Showed:** While the two slow replays of [the outside check](../outside-checks.md) were traced, at 874e370. On five nodes of 64 MiB, a job of 11 s took 24 to 27 s in four of six tries when its lead's spill file was cut. In the two that were watched, all nodes were idle for 11 s. With the lead killed instead it took 11 to 18 s. The answers were right. It breaks P66, and is what [H5](H5-damaged-spill-file.md) left.

**Cause:** Once a root has begun to retire blobs, `Directory::AnswerForOwn` tells whoever asks for one that it lacks to wait, and runs the root again only after `kAsksThatShowNeed` asks: 60, at 200 ms each. That branch comes before the one that looks at `spill_faults`.

**Fix:** A fault of the spill file is looked at first, as for any other task. The root starts again at the first ask, once for each fault, and may go on retiring.

**Test:** `tests/progress/test_cut_spill_of_a_lead.py`, which failed four times of four without the fix; and `ARootThatRetiresBlobsStartsAgainAtOnceAfterAFaultOfTheSpillFile`.

**Cost:** A root may start again for a fault that took none of its blobs.
