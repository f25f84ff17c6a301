# L104: a cancel loses saved tests, appends or the input log

**Status:** fixed

**Found by:** independent testers of saved runs, of resuming and of the operator's tools.

**Showed:** after a lost lead, on a full lead, in the second pass of `--verify`, or after `replace`, saved tests were `unfinished`. Appends vanished, and after a power cut so did the log.

**Cause:** an abort was made from the lead's caches, on its own disk. The second pass forgot the first one's packs, and a drain counted no packs of an open run.

**Fix:** an abort reads answers from the packs, takes the longest copy of the log, and passes from a full lead to one with room. The second pass keeps the first one's packs, but uses
none of its answers. The entry names the nodes that packs rely on, and a drain waits for those. Every test, and every task that writes to a file, is saved.

**Test:** `tests/durability/test_aborts_after_faults.py`.

**Cost:** one added field, more packs for quick tasks that append, and a save before each planned change of lead. Speed was not measured.
